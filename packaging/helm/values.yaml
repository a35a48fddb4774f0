# Make up your own, once: openssl rand -hex 8
clusterId: ""

image:
  # Where you have pushed packaging/Dockerfile's image.
  repository: ""
  # The default is the chart's version. To change it, see docs/operations/upgrading.md.
  tag: ""

store:
  # Never lower this before `leaseflow stores remove` has emptied the last node.
  replicas: 3
  # How many nodes the store was created on. It stays as it is when nodes are added.
  founders: 3
  # The indexes of nodes that `leaseflow stores` has replaced or removed. No restart or drain waits for those.
  removed: []
  # Fast disks that honour fsync, with volumeBindingMode: WaitForFirstConsumer.
  # No upgrade can change these two. See docs/operations/containers.md for how volumes grow.
  storageClassName: ""
  storage: 100Gi
  # No limit on CPU, since a throttled leader delays every commit.
  resources:
    requests: { cpu: "2", memory: 4Gi }
    limits: { memory: 4Gi }
  # Each flag of `leaseflow store` has a variable.
  env:
    # With no limit on CPU, the default would go by all of the host's cores.
    LEASEFLOW_THREADS: "2"
    # Without this, it is two fifths of the limit on memory.
    LEASEFLOW_CACHE_MIB: "1024"

worker:
  replicas: 3
  # No limit on CPU, since a throttled worker holds up every key that it has.
  resources:
    requests: { cpu: "2", memory: 3Gi }
    limits: { memory: 3Gi }
  # Each flag of `leaseflow worker` has a variable.
  env:
    LEASEFLOW_THREADS: "2"
    LEASEFLOW_CACHE_MIB: "1024"

# How the workers reach the bucket that you give `leaseflow archive start`.
archive:
  # A secret with AWS_* variables.
  secretName: ""
  # For the workers' service account, such as eks.amazonaws.com/role-arn.
  serviceAccountAnnotations: {}

# The job that restarts store nodes after a change.
restart:
  # It needs sh, and a kubectl within one minor version of your cluster.
  image: docker.io/alpine/kubectl:1.35.0
  # How long it waits for the nodes to be ready, each time, in whole h, m and s.
  timeout: 10m
  # A new pod has a new address, and cached names must expire.
  pauseSeconds: 30
  resources:
    requests: { cpu: 50m, memory: 256Mi }
    limits: { memory: 256Mi }

# For the Prometheus Operator, and for Grafana's sidecar.
monitoring:
  enabled: false
  # A secret whose key `token` has a token with the `monitor` scope.
  tokenSecretName: leaseflow-monitor
  # Those by which your Prometheus selects monitors and rules.
  labels: {}
