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
  # A node that has been replaced stays in the StatefulSet, and must not use the budget up.
  {{- $members := include "leaseflow.members" . | fromJsonArray }}
  minAvailable: {{ sub (len $members) 1 }}
  selector:
    matchLabels: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: store }
    matchExpressions:
      - { key: statefulset.kubernetes.io/pod-name, operator: In, values: {{ toJson $members }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: leaseflow-store
spec:
  replicas: {{ .Values.store.replicas }}
  serviceName: leaseflow-store
  # After a full restart no node is ready until all have started.
  podManagementPolicy: Parallel
  # A rolling update would delete the last pod even while another is down, and stop the store.
  # So the job in restart.yaml restarts them instead.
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
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: *store }
      initContainers:
        # An empty volume is either a new cluster or a lost disk, and only an operator knows which.
        # Their word runs out, so it does no harm if it is left behind.
        - name: create
          image: {{ include "leaseflow.image" . | quote }}
          command: [sh, -c]
          args:
            - |
              {{- include "leaseflow.surroundings" . | nindent 14 }}
              if [ "$(date +%s)" -lt "${CREATE_UNTIL:-0}" ] && [ ! -e "$LEASEFLOW_DIR/data" ]; then
                exec leaseflow store --create
              fi
          envFrom:
            - configMapRef: { name: leaseflow-create, optional: true }
          env: &env
            {{- include "leaseflow.env" (list . .Values.store) | nindent 12 }}
            - name: LEASEFLOW_INDEX
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - { name: LEASEFLOW_FOUNDERS, value: {{ quote .Values.store.founders }} }
            - { name: LEASEFLOW_DIR, value: /var/lib/leaseflow }
            - { name: LEASEFLOW_MARKER_DIR, value: /run/leaseflow }
          volumeMounts: &mounts
            - { name: data, mountPath: /var/lib/leaseflow }
            - { name: marker, mountPath: /run/leaseflow }
            - { name: tls, mountPath: /etc/leaseflow/tls, readOnly: true }
          resources: {{ toJson .Values.store.resources }}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
      containers:
        - name: store
          image: {{ include "leaseflow.image" . | quote }}
          command: [sh, -c]
          args:
            - |
              {{- include "leaseflow.surroundings" . | nindent 14 }}
              exec leaseflow store --listen "$any:7500" --peer-listen "$any:7501"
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
          resources: {{ toJson .Values.store.resources }}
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
        {{- with .Values.store.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ quote .Values.store.storage }} }
