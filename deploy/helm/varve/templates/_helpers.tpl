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

{{- define "varve.podSettings" -}}
nodeSelector: {{ toJson .Values.nodeSelector }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
{{- end }}

{{/* An evicted pod needs the node, the holder and the driver of its machine until it has unmounted its volumes. */}}
{{- define "varve.daemonPodSettings" -}}
{{ include "varve.podSettings" . }}
tolerations: {{ append (.Values.tolerations | default list) (dict "operator" "Exists" "effect" "NoExecute") | toJson }}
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
