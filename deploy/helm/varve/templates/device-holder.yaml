{{- if .Values.deviceHolder.enabled }}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "varve.metadata" (list . "device-holder") | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "varve.selectorLabels" (list . "device-holder") | nindent 6 }}
  # Loop devices fail if the holder and the node of one machine are down at the same time.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels: {{- include "varve.selectorLabels" (list . "device-holder") | nindent 8 }}
    spec:
      {{- include "varve.daemonPodSettings" (list . "all") | nindent 6 }}
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      hostNetwork: true
      containers:
        - name: holder
          image: {{ quote .Values.images.varve }}
          args: [device, hold, --socket=/run/varve-devices/holder.sock]
          {{- include "varve.unprivilegedContainer" . | nindent 10 }}
          volumeMounts:
            - {name: device-state, mountPath: /run/varve-devices}
      volumes:
        - {name: device-state, hostPath: {path: /run/varve-devices, type: DirectoryOrCreate}}
{{- end }}
