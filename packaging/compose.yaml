# Three store nodes and two workers, to try on one machine. There is no TLS and no token,
# so only loopback is published. ../docs/operations/containers.md has the steps.

x-node: &node
  image: leaseflow
  restart: unless-stopped
  # A node that is asked to stop first hands its work to the others.
  stop_grace_period: 30s
  read_only: true
  ulimits: { nofile: 65536 }

x-cluster: &cluster
  LEASEFLOW_CLUSTER_ID: "c0de"
  LEASEFLOW_STORES: store-0:7501,store-1:7501,store-2:7501
  LEASEFLOW_INSECURE: "true"

# The marker is in the container's own /dev/shm, which is memory, as it must be.
x-store: &store
  <<: *cluster
  LEASEFLOW_DIR: /var/lib/leaseflow
  LEASEFLOW_LISTEN: 0.0.0.0:7500
  LEASEFLOW_PEER_LISTEN: 0.0.0.0:7501
  # By default each would take the whole machine for its own.
  LEASEFLOW_THREADS: "2"
  LEASEFLOW_CACHE_MIB: "512"

x-worker: &worker
  <<: *cluster
  LEASEFLOW_LISTEN: 0.0.0.0:7400
  LEASEFLOW_PEER_LISTEN: 0.0.0.0:7401

services:
  store-0:
    <<: *node
    command: store
    environment: { <<: *store, LEASEFLOW_INDEX: "0" }
    volumes: ["store-0:/var/lib/leaseflow"]
  store-1:
    <<: *node
    command: store
    environment: { <<: *store, LEASEFLOW_INDEX: "1" }
    volumes: ["store-1:/var/lib/leaseflow"]
  store-2:
    <<: *node
    command: store
    environment: { <<: *store, LEASEFLOW_INDEX: "2" }
    volumes: ["store-2:/var/lib/leaseflow"]
  worker-0:
    <<: *node
    command: worker --name worker-0 --peer-advertise worker-0:7401 --advertise http://127.0.0.1:7400
    environment: *worker
    ports: ["127.0.0.1:7400:7400"]
    # So that it stops while it still has a store.
    depends_on: [store-0, store-1, store-2]
  worker-1:
    <<: *node
    command: worker --name worker-1 --peer-advertise worker-1:7401 --advertise http://127.0.0.1:7401
    environment: *worker
    ports: ["127.0.0.1:7401:7400"]
    # So that it stops while it still has a store.
    depends_on: [store-0, store-1, store-2]

volumes:
  store-0:
  store-1:
  store-2:
