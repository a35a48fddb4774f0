{{/* The pods of the store nodes that have not been replaced or removed, as JSON. */}}
{{- define "leaseflow.members" -}}
{{- $pods := list -}}
{{- range until (int .Values.store.replicas) -}}
{{- if not (has (toString .) (toStrings $.Values.store.removed)) -}}
{{- $pods = append $pods (printf "leaseflow-store-%d" .) -}}
{{- end -}}
{{- end -}}
{{ toJson $pods }}
{{- end }}

{{- define "leaseflow.image" -}}
{{- if not (kindIs "string" (.Values.image.tag | default "")) -}}
{{- fail "put image.tag in quotes, or use --set-string, since a number may be written as another" -}}
{{- end -}}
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
- { name: {{ $name }}, value: {{ ternary (toJson $value) $value (kindIs "float64" $value) | quote }} }
{{- end }}
{{- end }}

{{/* Shell that finds what only a running pod knows: its kind of address, and any zone. */}}
{{- define "leaseflow.surroundings" -}}
case $POD_IP in *:*) own="[$POD_IP]" any="[::]" ;; *) own=$POD_IP any=0.0.0.0 ;; esac
if [ -n "$POD_ZONE" ]; then export LEASEFLOW_ZONE="$POD_ZONE"; fi
{{- end }}
