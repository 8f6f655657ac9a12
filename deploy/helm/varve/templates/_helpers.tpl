{{/* The templates that take a list expect the root context and a component name. */}}

{{- define "varve.selectorLabels" -}}
app.kubernetes.io/name: varve
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "varve.metadata" -}}
name: {{ (first .).Release.Name }}-{{ last . }}
namespace: {{ (first .).Release.Namespace }}
labels: {{- include "varve.selectorLabels" . | nindent 2 }}
{{- end }}

{{/* The result is a node selector term that requires all labels of a map. */}}
{{- define "varve.requireLabels" -}}
{matchExpressions: [{{ range $key, $value := . }}{key: {{ quote $key }}, operator: In, values: [{{ quote $value }}]}, {{ end }}]}
{{- end }}

{{/* The second element selects the machines: "node" for storage nodes, "client-node" for client-only ones, or "all". */}}
{{- define "varve.daemonPodSettings" -}}
{{- $values := (first .).Values }}
{{- $clientLabels := dig "clientNodes" "nodeSelector" dict $values.AsMap }}
{{- $affinity := "affinity: {nodeAffinity: {requiredDuringSchedulingIgnoredDuringExecution: {nodeSelectorTerms: [%s]}}}" -}}
{{- if not $clientLabels -}}
nodeSelector: {{ toJson $values.nodeSelector }}
{{- else if eq (last .) "client-node" -}}
nodeSelector: {{ toJson $clientLabels }}
{{- else if eq (last .) "node" -}}
{{- $terms := list }}
{{- range $key, $value := $clientLabels }}
{{- $terms = append $terms (printf "{matchExpressions: [{key: %s, operator: NotIn, values: [%s]}]}" (quote $key) (quote $value)) }}
{{- end -}}
nodeSelector: {{ toJson $values.nodeSelector }}
{{ printf $affinity (join ", " $terms) }}
{{- else if $values.nodeSelector -}}
{{ printf $affinity (printf "%s, %s" (include "varve.requireLabels" $values.nodeSelector) (include "varve.requireLabels" $clientLabels)) }}
{{- end }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
{{- /* An evicted pod needs the node, the holder and the driver of its machine until it has unmounted its volumes. */}}
tolerations: {{ append ($values.tolerations | default list) (dict "operator" "Exists" "effect" "NoExecute") | toJson }}
{{- end }}

{{- define "varve.credentialVolume" -}}
{{- $credential := get (first .).Values.credentials (last .) -}}
- name: credential
  secret:
    secretName: {{ $credential.existingSecret | default (printf "%s-%s" (first .).Release.Name (last .)) | quote }}
    defaultMode: 0440
{{- end }}

{{- define "varve.unprivilegedContainer" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources: {{ toJson .Values.driver.resources }}
{{- end }}

{{- define "varve.hasSnapshots" -}}
{{- if .Capabilities.APIVersions.Has "snapshot.storage.k8s.io/v1" }}true{{ end }}
{{- end }}

{{/* The values of an earlier release, kept by --reuse-values, have no guard. */}}
{{- define "varve.hasGuard" -}}
{{- if dig "guard" "enabled" true .Values.AsMap }}true{{ end }}
{{- end }}
