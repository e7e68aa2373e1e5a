# docs/kubernetes.md says how to use this directory. Run `ledgerlog certs` here first.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ledgerlog
resources: [namespace.yaml, replicas.yaml, fronts.yaml, operator.yaml]
images:
  - { name: ledgerlog, newName: registry.example.com/ledgerlog, newTag: "1" } # as built from deploy/Dockerfile

# The generated names end in a hash of the contents. So a new file or certificate restarts the pods that use it, one at a time.
configMapGenerator:
  - { name: cluster, files: [cluster.toml] }
secretGenerator:
  - name: replica-certs
    files: [certs/ca.crt, certs/replica-0.crt, certs/replica-0.key, certs/replica-1.crt, certs/replica-1.key, certs/replica-2.crt, certs/replica-2.key,
      certs/replica-3.crt, certs/replica-3.key, certs/replica-4.crt, certs/replica-4.key]
  - name: front-certs
    files: [certs/ca.crt, certs/front-0.crt, certs/front-0.key, certs/front-1.crt, certs/front-1.key, certs/front-2.crt, certs/front-2.key]
  - name: admin-certs
    files: [certs/ca.crt, certs/admin.crt, certs/admin.key]
