{{- $pods := include "leaseflow.members" . | fromJsonArray }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: leaseflow-restart
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: leaseflow-restart
rules:
  - { apiGroups: [apps], resources: [statefulsets], resourceNames: [leaseflow-store], verbs: [get, list, watch] }
  - { apiGroups: [""], resources: [pods], verbs: [list] }
  - { apiGroups: [""], resources: [pods], resourceNames: {{ toJson $pods }}, verbs: [get, delete] }
  - { apiGroups: [""], resources: [pods/eviction], resourceNames: {{ toJson $pods }}, verbs: [create] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: leaseflow-restart
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: leaseflow-restart }
subjects:
  - { kind: ServiceAccount, name: leaseflow-restart, namespace: {{ quote .Release.Namespace }} }
---
apiVersion: batch/v1
kind: Job
metadata:
  name: leaseflow-restart
  annotations:
    helm.sh/hook: post-install,post-upgrade,post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: leaseflow-restart
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: restart
          image: {{ quote .Values.restart.image }}
          command: [sh, -c, {{ .Files.Get "files/restart.sh" | toJson }}]
          env:
            - { name: PODS, value: {{ join " " $pods | quote }} }
            - { name: NAMESPACE, value: {{ quote .Release.Namespace }} }
            - { name: TIMEOUT, value: {{ quote .Values.restart.timeout }} }
            - { name: PAUSE_SECONDS, value: {{ quote .Values.restart.pauseSeconds }} }
          resources: {{ toJson .Values.restart.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
