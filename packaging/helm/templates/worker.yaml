apiVersion: v1
kind: Service
metadata:
  name: leaseflow
spec:
  selector: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: worker }
  ports:
    - { name: https, port: 7400 }
---
# This name has the address of each worker that is ready, and clients use them all.
apiVersion: v1
kind: Service
metadata:
  name: leaseflow-workers
spec:
  clusterIP: None
  selector: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: worker }
  ports:
    - { name: https, port: 7400 }
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leaseflow-worker
  annotations: {{ toJson .Values.archive.serviceAccountAnnotations }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: leaseflow-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: worker }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: leaseflow-worker
spec:
  replicas: {{ .Values.worker.replicas }}
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  # A new worker's cache is empty, so they are replaced at intervals.
  minReadySeconds: 10
  selector:
    matchLabels: &worker { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: worker }
  template:
    metadata:
      labels: *worker
    spec:
      # It stops within seconds, unless it has a backlog for the archive.
      terminationGracePeriodSeconds: 1200
      serviceAccountName: leaseflow-worker
      automountServiceAccountToken: false
      # Their variables would begin with LEASEFLOW_, as settings do.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: *worker }
      containers:
        - name: worker
          image: {{ include "leaseflow.image" . | quote }}
          command: [sh, -c]
          args:
            - |
              {{- include "leaseflow.surroundings" . | nindent 14 }}
              exec leaseflow worker --listen "$any:7400" --advertise "https://$own:7400" --peer-listen "$own:7401"
          {{- with .Values.archive.secretName }}
          envFrom:
            - secretRef: { name: {{ quote . }} }
          {{- end }}
          env:
            {{- include "leaseflow.env" (list . .Values.worker) | nindent 12 }}
            - { name: LEASEFLOW_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          volumeMounts:
            - { name: tls, mountPath: /etc/leaseflow/tls, readOnly: true }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          ports:
            - { name: https, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          # Not /readyz, or an outage of the store would restart every worker.
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # A worker turns requests away from SIGTERM on, so it first leaves the service.
          lifecycle:
            preStop:
              exec: { command: [sleep, "5"] }
          resources: {{ toJson .Values.worker.resources }}
      volumes:
        - name: tls
          secret: { secretName: leaseflow-worker-tls, defaultMode: 0440 }
