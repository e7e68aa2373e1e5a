apiVersion: v1
kind: Service
metadata: { name: front, namespace: ledgerlog }
spec:
  clusterIP: None
  publishNotReadyAddresses: true # clients fail over by themselves, and a name that is missing would be cached
  selector: { app: front }
  ports: [{ name: client, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: front, namespace: ledgerlog }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: front } }
---
# A front has no state, but its certificate needs a name that lasts.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: front, namespace: ledgerlog }
spec:
  serviceName: front
  replicas: 3
  podManagementPolicy: Parallel
  selector: { matchLabels: { app: front } }
  template:
    metadata: { labels: { app: front } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a service could otherwise set variables that begin with LEDGERLOG_
      securityContext: { runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: { type: RuntimeDefault } }
      terminationGracePeriodSeconds: 30
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: front } } }
      containers:
        - name: ledgerlog
          image: ledgerlog
          args: [front, --listen, ":7400"]
          env:
            - { name: LEDGERLOG_FRONT, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          ports: [{ name: client, containerPort: 7400 }]
          livenessProbe: { httpGet: { scheme: HTTPS, port: client, path: /livez }, periodSeconds: 10, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { scheme: HTTPS, port: client, path: /readyz }, periodSeconds: 2, timeoutSeconds: 2 }
          resources:
            requests: { cpu: "2", memory: 1Gi }
            limits: { memory: 1Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerlog/cluster.toml, subPath: cluster.toml, readOnly: true }
            - { name: certs, mountPath: /etc/ledgerlog/certs, subPathExpr: $(LEDGERLOG_FRONT), readOnly: true }
      volumes:
        - { name: config, configMap: { name: cluster } }
        - name: certs
          secret:
            secretName: front-certs
            defaultMode: 0440
            items:
              - { key: ca.crt, path: front-0/ca.crt }
              - { key: front-0.crt, path: front-0/front-0.crt }
              - { key: front-0.key, path: front-0/front-0.key }
              - { key: ca.crt, path: front-1/ca.crt }
              - { key: front-1.crt, path: front-1/front-1.crt }
              - { key: front-1.key, path: front-1/front-1.key }
              - { key: ca.crt, path: front-2/ca.crt }
              - { key: front-2.crt, path: front-2/front-2.crt }
              - { key: front-2.key, path: front-2/front-2.key }
