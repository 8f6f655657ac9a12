{{- $sidecars := dict "provisioner" (list "--extra-create-metadata" "--default-fstype=ext4") "resizer" (list "--handle-volume-inuse-error=false") }}
{{- if include "varve.hasSnapshots" . }}
{{- $_ := set $sidecars "snapshotter" list }}
{{- end -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "varve.metadata" (list . "csi-controller") | nindent 2 }}
spec:
  replicas: {{ .Values.controller.replicas }}
  selector:
    matchLabels: {{- include "varve.selectorLabels" (list . "csi-controller") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "varve.selectorLabels" (list . "csi-controller") | nindent 8 }}
    spec:
      nodeSelector: {{ toJson .Values.nodeSelector }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: system-cluster-critical
      serviceAccountName: {{ .Release.Name }}-csi-controller
      hostNetwork: {{ .Values.controller.hostNetwork }}
      securityContext: {runAsNonRoot: true, runAsUser: 65534, runAsGroup: 65534, fsGroup: 65534}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "varve.selectorLabels" (list . "csi-controller") | nindent 14 }}
      containers:
        - name: driver
          image: {{ quote .Values.images.varve }}
          args:
            - csi
            - --config=/etc/varve/csi.yaml
            - --endpoint=unix:///csi/csi.sock
            - --takeover-delay={{ .Values.driver.takeoverDelay }}
            - --restart-timeout={{ .Values.driver.restartTimeout }}
            - --daemon-namespace={{ .Release.Namespace }}
            - --daemon-selector=app.kubernetes.io/name=varve,app.kubernetes.io/instance={{ .Release.Name }},app.kubernetes.io/component in (node,client-node,csi-node)
            {{- if include "varve.hasGuard" . }}
            - --guard-daemonset={{ .Release.Name }}-node
            {{- end }}
            - --log-level={{ .Values.logLevel }}
          {{- include "varve.unprivilegedContainer" . | nindent 10 }}
          volumeMounts:
            - {name: credential, mountPath: /etc/varve, readOnly: true}
            - {name: socket, mountPath: /csi}
        {{- range $name, $arguments := $sidecars }}
        - name: {{ $name }}
          image: {{ get $.Values.images $name | quote }}
          args: {{ concat (list "--csi-address=/csi/csi.sock" "--leader-election" "--timeout=60s" "--retry-interval-max=15s") $arguments | toJson }}
          {{- include "varve.unprivilegedContainer" $ | nindent 10 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
        {{- end }}
      volumes:
        {{- include "varve.credentialVolume" (list . "csi") | nindent 8 }}
        - {name: socket, emptyDir: {}}
