apiVersion: v1
kind: Service
metadata:
  name: leaseflow-store
spec:
  clusterIP: None
  # No node is ready until it has reached its peers, by these names.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: store }
  ports:
    - { name: https, port: 7500 }
    - { name: peer, port: 7501 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leaseflow-store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: store }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leaseflow-store
spec:
  # Never lower this before `leaseflow stores remove` has emptied the last node.
  replicas: 3
  serviceName: leaseflow-store
  # After a full restart no node is ready until all have started.
  podManagementPolicy: Parallel
  # A rolling update would delete the last pod even while another is down, and stop the store.
  # So an apply restarts no store node: docs/operations/containers.md has the steps that do.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: &store { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: store }
  template:
    metadata:
      labels: *store
    spec:
      automountServiceAccountToken: false
      # Their variables would begin with LEASEFLOW_, as settings do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: *store } }
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                { topologyKey: topology.kubernetes.io/zone, labelSelector: { matchLabels: *store } }
      initContainers:
        # An empty volume is either a new cluster or a lost disk, and only an operator knows which.
        # Their word runs out, so it does no harm if it is left behind.
        - name: create
          image: leaseflow
          command: [sh, -c]
          args:
            - |
              if [ "$(date +%s)" -lt "${CREATE_UNTIL:-0}" ] && [ ! -e "$LEASEFLOW_DIR/data" ]; then
                exec leaseflow store --create
              fi
          envFrom: &settings
            - configMapRef: { name: leaseflow-settings }
            - configMapRef: { name: leaseflow-create, optional: true }
          env: &env
            - name: LEASEFLOW_INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            # It stays at 3 when nodes are added.
            - { name: LEASEFLOW_FOUNDERS, value: "3" }
            - { name: LEASEFLOW_DIR, value: /var/lib/leaseflow }
            - { name: LEASEFLOW_MARKER_DIR, value: /run/leaseflow }
            - { name: LEASEFLOW_LISTEN, value: "0.0.0.0:7500" }
            - { name: LEASEFLOW_PEER_LISTEN, value: "0.0.0.0:7501" }
            - { name: LEASEFLOW_THREADS, value: "2" }
            - { name: LEASEFLOW_CACHE_MIB, value: "1024" }
          volumeMounts: &mounts
            - { name: data, mountPath: /var/lib/leaseflow }
            - { name: marker, mountPath: /run/leaseflow }
            - { name: tls, mountPath: /etc/leaseflow/tls, readOnly: true }
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      containers:
        - name: store
          image: leaseflow
          args: [store]
          envFrom: *settings
          env: *env
          volumeMounts: *mounts
          securityContext: *confined
          ports:
            - { name: https, containerPort: 7500 }
            - { name: peer, containerPort: 7501 }
          # Ready means that every replica here votes, so the next node may stop. There is no
          # liveness probe: peers replace a stalled leader, and a kill would only undo a catch-up.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          # No limit on CPU, since a throttled leader delays every commit.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
      volumes:
        # The marker proves that the disk is current. It must be in memory, and must not outlive
        # the pod: one left on a host could later vouch for an old copy of the volume.
        - name: marker
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
        - name: tls
          secret: { secretName: leaseflow-store-tls, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Name a class of fast disks that honour fsync, with volumeBindingMode: WaitForFirstConsumer.
        # storageClassName: local-nvme
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
