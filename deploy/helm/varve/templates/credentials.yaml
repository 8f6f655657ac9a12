{{- range $name, $credential := .Values.credentials }}
{{- if not $credential.existingSecret }}
{{- $content := required (printf "set credentials.%s.content with --set-file, or credentials.%s.existingSecret" $name $name) $credential.content }}
{{- range (fromYaml $content).clusters }}
{{- if or .authority (contains "# Role \"administrator\"" $content) }}
{{- fail (printf "credentials.%s.content has the key of the certificate authority or an administrator's credential; use the file of `varve credential issue --role csi`" $name) }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Secret
metadata: {{- include "varve.metadata" (list $ $name) | nindent 2 }}
data:
  {{ $name }}.yaml: {{ b64enc $content }}
{{- end }}
{{- end }}
