# A secured cluster of three store nodes and three workers.
# Read ../../docs/operations/containers.md first: a new cluster needs three more objects.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [store.yaml, worker.yaml]

images:
  - name: leaseflow
    newName: registry.example.com/leaseflow
    # To change it on a running cluster, see ../../docs/operations/upgrading.md.
    newTag: 0.1.0

configMapGenerator:
  - name: leaseflow-settings
    literals:
      # Make up your own, once: openssl rand -hex 8
      - LEASEFLOW_CLUSTER_ID=replace-me
      - LEASEFLOW_STORES=leaseflow-store-0.leaseflow-store:7501,leaseflow-store-1.leaseflow-store:7501,leaseflow-store-2.leaseflow-store:7501
      - LEASEFLOW_TLS_DIR=/etc/leaseflow/tls
      - LEASEFLOW_LOG_FORMAT=json
