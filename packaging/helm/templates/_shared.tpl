{{- define "leaseflow.image" -}}
{{ required "set image.repository to where you pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{/* The variables that both kinds of node have. It takes the chart, and then that kind's values. */}}
{{- define "leaseflow.env" -}}
{{- $values := (first .).Values -}}
{{- if not (and (kindIs "string" $values.clusterId) (regexMatch "^[0-9a-fA-F]{1,16}$" (toString $values.clusterId))) -}}
{{- fail "set clusterId to up to 16 hexadecimal digits, in quotes or with --set-string; make it up once, with: openssl rand -hex 8" -}}
{{- end -}}
{{- $stores := list -}}
{{- range until (int $values.store.replicas) -}}
{{- $stores = append $stores (printf "leaseflow-store-%d.leaseflow-store:7501" .) -}}
{{- end -}}
- { name: LEASEFLOW_CLUSTER_ID, value: {{ quote $values.clusterId }} }
- { name: LEASEFLOW_STORES, value: {{ join "," $stores | quote }} }
- { name: LEASEFLOW_TLS_DIR, value: /etc/leaseflow/tls }
- { name: LEASEFLOW_LOG_FORMAT, value: json }
- { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
- name: POD_ZONE
  valueFrom:
    fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
{{- range $name, $value := (last .).env }}
- { name: {{ $name }}, value: {{ quote $value }} }
{{- end }}
{{- end }}

{{/* Shell that finds what only a running pod knows: its kind of address, and any zone. */}}
{{- define "leaseflow.surroundings" -}}
case $POD_IP in *:*) own="[$POD_IP]" any="[::]" ;; *) own=$POD_IP any=0.0.0.0 ;; esac
if [ -n "$POD_ZONE" ]; then export LEASEFLOW_ZONE="$POD_ZONE"; fi
{{- end }}
