apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.varve.io
spec:
  attachRequired: false
  fsGroupPolicy: File
  volumeLifecycleModes: [Persistent]
{{- range $name, $class := .Values.storageClasses }}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: {{ quote $name }}
  annotations:
    storageclass.kubernetes.io/is-default-class: {{ $class.isDefault | default false | quote }}
provisioner: csi.varve.io
allowVolumeExpansion: true
reclaimPolicy: {{ $class.reclaimPolicy | default "Delete" }}
mountOptions: {{ dig "mountOptions" (list "discard") $class | toJson }}
parameters:
  csi.storage.k8s.io/fstype: {{ $class.fsType | default "ext4" | quote }}
  retention: {{ $class.retention | default "7d" | quote }}
  {{- with $class.sectorSize }}
  sectorSize: {{ quote . }}
  {{- end }}
  {{- with $class.standbyCluster }}
  standbyCluster: {{ quote . }}
  {{- end }}
{{- end }}
{{- if include "varve.hasSnapshots" . }}
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: {{ quote .Values.snapshotClassName }}
driver: csi.varve.io
deletionPolicy: Delete
{{- end }}
