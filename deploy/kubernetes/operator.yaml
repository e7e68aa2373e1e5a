# A pod in which to run commands: kubectl exec -n ledgerlog operator-0 -- /ledgerlog status
# Whoever may exec here is an admin. Never run init from a Job or a hook: it could found an empty ledger over a lost one.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: operator, namespace: ledgerlog }
spec:
  serviceName: operator
  replicas: 1
  selector: { matchLabels: { app: operator } }
  template:
    metadata: { labels: { app: operator } }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false # a service could otherwise set variables that begin with LEDGERLOG_
      securityContext: { runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: { type: RuntimeDefault } }
      containers:
        - name: ledgerlog
          image: ledgerlog
          args: [status, --serve, "127.0.0.1:7400"] # for the status page: kubectl port-forward -n ledgerlog operator-0 7400
          envFrom:
            - secretRef: { name: bucket, optional: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerlog/cluster.toml, subPath: cluster.toml, readOnly: true }
            - { name: certs, mountPath: /etc/ledgerlog/certs, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: cluster } }
        - { name: certs, secret: { secretName: admin-certs, defaultMode: 0440 } }
        - { name: tmp, emptyDir: {} }
