{{- include "varve.nodeDaemonSet" (list . "node") }}
{{- if dig "clientNodes" "nodeSelector" dict .Values.AsMap }}
---
{{ include "varve.nodeDaemonSet" (list . "client-node") }}
{{- end }}

{{- define "varve.nodeDaemonSet" -}}
{{- $component := last . }}
{{- $isClient := eq $component "client-node" }}
{{- with first . }}
{{- $settings := ternary .Values.clientNodes .Values.node $isClient -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "varve.metadata" (list . $component) | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "varve.selectorLabels" (list . $component) | nindent 6 }}
  minReadySeconds: {{ .Values.node.minReadySeconds }}
  {{- if $isClient }}
  updateStrategy: {type: RollingUpdate, rollingUpdate: {maxUnavailable: 10%}}
  {{- else if include "varve.hasGuard" . }}
  # The CSI controller deletes outdated pods when that is safe.
  updateStrategy: {type: OnDelete}
  {{- else }}
  updateStrategy: {type: RollingUpdate, rollingUpdate: {maxUnavailable: 1}}
  {{- end }}
  template:
    metadata:
      labels: {{- include "varve.selectorLabels" (list . $component) | nindent 8 }}
      annotations:
        checksum/credential: {{ sha256sum .Values.credentials.node.content }}
    spec:
      {{- include "varve.daemonPodSettings" (list . $component) | nindent 6 }}
      priorityClassName: system-node-critical
      serviceAccountName: {{ .Release.Name }}-node
      automountServiceAccountToken: false
      hostNetwork: true
      # A detach must find the pods that have a raw block device open.
      hostPID: true
      initContainers:
        - name: load-modules
          image: {{ required "set images.varve to the image that you built from the Dockerfile" .Values.images.varve | quote }}
          command: [sh, -c, "modprobe nbd || modprobe -a fuse loop || test -e /dev/fuse"]
          securityContext: {privileged: true}
          volumeMounts:
            - {name: modules, mountPath: /lib/modules, readOnly: true}
        {{- if .Values.node.zoneLabel }}
        - name: save-zone
          image: {{ quote .Values.images.varve }}
          args: [node, save-zone, $(NODE_NAME), {{ printf "--label=%s" .Values.node.zoneLabel | quote }}, --out=/var/lib/varve/zone]
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          # The data directory may belong to another user than root.
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL], add: [DAC_OVERRIDE]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/varve}
            - {name: service-account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
        {{- end }}
      containers:
        - name: node
          image: {{ quote .Values.images.varve }}
          args:
            - node
            - run
            - --join=/etc/varve/node.yaml
            - --data-dir=/var/lib/varve
            - --marker-dir=/var/lib/varve-marker
            - --name=$(NODE_NAME)
            - --advertise=[$(NODE_IP)]:{{ .Values.node.port }}
            - --metrics-address=[$(NODE_IP)]:{{ .Values.node.metricsPort }}
            - --log-level={{ .Values.logLevel }}
            {{- if not (regexMatch "^(0|[1-9][0-9]?)$" (toString .Values.node.keepFreePercent)) }}
            {{- fail (printf "node.keepFreePercent is %v, expected a whole number from 0 to 99" .Values.node.keepFreePercent) }}
            {{- end }}
            {{- if $isClient }}
            - --client-only
            {{- else }}
            - --keep-free-percent={{ .Values.node.keepFreePercent }}
            - --stay-removed
            {{- end }}
            {{- if .Values.node.zoneLabel }}
            - --zone-file=/var/lib/varve/zone
            {{- end }}
            {{- if .Values.deviceHolder.enabled }}
            - --device-holder=/run/varve-devices/holder.sock
            {{- end }}
            {{- range $index, $_ := $settings.extraDisks }}
            - --extra-disk=/disks/{{ $index }}
            {{- end }}
            {{- range $settings.extraArguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: varve, containerPort: {{ .Values.node.port }}}
            - {name: metrics, containerPort: {{ .Values.node.metricsPort }}}
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext: {privileged: true}
          resources: {{ toJson $settings.resources }}
          volumeMounts:
            - {name: credential, mountPath: /etc/varve, readOnly: true}
            - {name: data, mountPath: /var/lib/varve}
            - {name: marker, mountPath: /var/lib/varve-marker}
            - {name: devices, mountPath: /dev}
            - {name: device-state, mountPath: /run/varve-devices}
            {{- range $index, $_ := $settings.extraDisks }}
            - {name: disk-{{ $index }}, mountPath: /disks/{{ $index }}}
            {{- end }}
      volumes:
        {{- include "varve.credentialVolume" (list . "node") | nindent 8 }}
        - {name: data, hostPath: {path: {{ quote $settings.dataDirectory }}, type: DirectoryOrCreate}}
        - {name: marker, hostPath: {path: {{ quote .Values.node.markerDirectory }}, type: DirectoryOrCreate}}
        - {name: devices, hostPath: {path: /dev, type: Directory}}
        - {name: device-state, hostPath: {path: /run/varve-devices, type: DirectoryOrCreate}}
        - {name: modules, hostPath: {path: /lib/modules}}
        - name: service-account
          projected:
            sources: [{serviceAccountToken: {path: token}}, {configMap: {name: kube-root-ca.crt}}]
        {{- range $index, $path := $settings.extraDisks }}
        - {name: disk-{{ $index }}, hostPath: {path: {{ quote $path }}, type: Directory}}
        {{- end }}
{{- end }}
{{- end }}
