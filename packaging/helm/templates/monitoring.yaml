{{- if .Values.monitoring.enabled }}
{{- range $component, $name := dict "worker" "leaseflow" "store" "leaseflow-store" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: leaseflow-{{ $component }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: leaseflow, app.kubernetes.io/component: {{ $component }} }
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization:
        credentials: { name: {{ quote $.Values.monitoring.tokenSecretName }}, key: token }
      tlsConfig:
        serverName: {{ $name }}
        ca: { secret: { name: leaseflow-{{ $component }}-tls, key: ca.pem } }
      # The alerts go by these names.
      relabelings:
        - { targetLabel: job, replacement: leaseflow-{{ $component }}s }
        - { targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name] }
---
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: leaseflow
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: leaseflow-grafana
  labels: { grafana_dashboard: "1" }
data:
  leaseflow.json: {{ .Files.Get "files/grafana.json" | toJson }}
{{- end }}
