{{- $pluginDirectory := printf "%s/plugins/csi.varve.io" .Values.kubeletDirectory -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "varve.metadata" (list . "csi-node") | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "varve.selectorLabels" (list . "csi-node") | nindent 6 }}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 10%}
  template:
    metadata:
      labels: {{- include "varve.selectorLabels" (list . "csi-node") | nindent 8 }}
    spec:
      {{- include "varve.daemonPodSettings" (list . "all") | nindent 6 }}
      priorityClassName: system-node-critical
      serviceAccountName: {{ .Release.Name }}-csi-node
      hostNetwork: true
      containers:
        - name: driver
          image: {{ quote .Values.images.varve }}
          args:
            - csi
            - --config=/etc/varve/csi.yaml
            - --endpoint=unix:///csi/csi.sock
            - --node=$(NODE_NAME)
            - --controller=false
            - --takeover-delay={{ .Values.driver.takeoverDelay }}
            - --restart-timeout={{ .Values.driver.restartTimeout }}
            - --log-level={{ .Values.logLevel }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          securityContext: {privileged: true}
          resources: {{ toJson .Values.driver.resources }}
          volumeMounts:
            - {name: credential, mountPath: /etc/varve, readOnly: true}
            - {name: socket, mountPath: /csi}
            - {name: devices, mountPath: /dev}
            # The kubelet sends paths of the machine, so the two paths must be equal.
            - {name: kubelet, mountPath: {{ quote .Values.kubeletDirectory }}, mountPropagation: Bidirectional}
        - name: registrar
          image: {{ quote .Values.images.registrar }}
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path={{ $pluginDirectory }}/csi.sock
            - --timeout=30s
          {{- include "varve.unprivilegedContainer" . | nindent 10 }}
          volumeMounts:
            - {name: socket, mountPath: /csi}
            - {name: registration, mountPath: /registration}
      volumes:
        {{- include "varve.credentialVolume" (list . "csi") | nindent 8 }}
        - {name: socket, hostPath: {path: {{ quote $pluginDirectory }}, type: DirectoryOrCreate}}
        - {name: registration, hostPath: {path: "{{ .Values.kubeletDirectory }}/plugins_registry", type: Directory}}
        - {name: kubelet, hostPath: {path: {{ quote .Values.kubeletDirectory }}, type: Directory}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
