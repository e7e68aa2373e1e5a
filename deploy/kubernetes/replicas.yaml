apiVersion: v1
kind: Service
metadata: { name: replica, namespace: ledgerlog }
spec:
  clusterIP: None
  publishNotReadyAddresses: true # replicas become ready only once they have found each other
  selector: { app: replica }
  ports: [{ name: client, port: 7400 }, { name: peer, port: 7401 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: replica, namespace: ledgerlog }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: replica } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: replica, namespace: ledgerlog }
spec:
  serviceName: replica
  replicas: 5 # do not scale this: see docs/membership.md
  podManagementPolicy: Parallel # no replica is ready until a quorum runs
  selector: { matchLabels: { app: replica } }
  template:
    metadata: { labels: { app: replica } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a service could otherwise set variables that begin with LEDGERLOG_
      securityContext: { runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: { type: RuntimeDefault } }
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: replica } } }
      topologySpreadConstraints: # at most two replicas in a zone
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, minDomains: 3, whenUnsatisfiable: DoNotSchedule, labelSelector: { matchLabels: { app: replica } } }
      containers:
        - name: ledgerlog
          image: ledgerlog
          args: [start, --listen-client, ":7400", --listen-peer, ":7401"]
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: LEDGERLOG_SLOT, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: LEDGERLOG_DIR, value: /data/replica } # the volume's root has lost+found
            - { name: LEDGERLOG_WATERMARK, value: /watermark/replica }
          envFrom:
            - secretRef: { name: bucket, optional: true } # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, for the archive
          ports: [{ name: client, containerPort: 7400 }, { name: peer, containerPort: 7401 }]
          # A long restart must not count as a failure, and a rebuild is alive but not ready.
          startupProbe: { httpGet: { scheme: HTTPS, port: client, path: /livez }, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 900 }
          livenessProbe: { httpGet: { scheme: HTTPS, port: client, path: /livez }, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { scheme: HTTPS, port: client, path: /readyz }, periodSeconds: 2, timeoutSeconds: 2 }
          resources: # a limit on processors would throttle commits
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerlog/cluster.toml, subPath: cluster.toml, readOnly: true }
            - { name: certs, mountPath: /etc/ledgerlog/certs, subPathExpr: $(POD), readOnly: true } # only its own key
            - { name: data, mountPath: /data }
            - { name: watermark, mountPath: /watermark }
      volumes:
        - { name: config, configMap: { name: cluster } }
        - name: certs
          secret:
            secretName: replica-certs
            defaultMode: 0440
            items:
              - { key: ca.crt, path: replica-0/ca.crt }
              - { key: replica-0.crt, path: replica-0/replica-0.crt }
              - { key: replica-0.key, path: replica-0/replica-0.key }
              - { key: ca.crt, path: replica-1/ca.crt }
              - { key: replica-1.crt, path: replica-1/replica-1.crt }
              - { key: replica-1.key, path: replica-1/replica-1.key }
              - { key: ca.crt, path: replica-2/ca.crt }
              - { key: replica-2.crt, path: replica-2/replica-2.crt }
              - { key: replica-2.key, path: replica-2/replica-2.key }
              - { key: ca.crt, path: replica-3/ca.crt }
              - { key: replica-3.crt, path: replica-3/replica-3.crt }
              - { key: replica-3.key, path: replica-3/replica-3.key }
              - { key: ca.crt, path: replica-4/ca.crt }
              - { key: replica-4.crt, path: replica-4/replica-4.crt }
              - { key: replica-4.key, path: replica-4/replica-4.key }
  # These must be two block devices. Leave both out of snapshots and of backup tools.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 500Gi } } }
    - metadata: { name: watermark }
      spec: { accessModes: [ReadWriteOncePod], resources: { requests: { storage: 1Gi } } }
