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
  {{- range $key := list "sectorSize" "standbyCluster" "maxWritesPerSecond" "maxWriteBytesPerSecond" }}
  {{- with get $class $key }}
  {{ $key }}: {{ toJson . | trimAll "\"" | quote }}
  {{- end }}
  {{- end }}
{{- end }}
{{- if .Capabilities.APIVersions.Has "groupsnapshot.storage.k8s.io/v1" }}
---
apiVersion: groupsnapshot.storage.k8s.io/v1
kind: VolumeGroupSnapshotClass
metadata:
  name: {{ quote .Values.snapshotClassName }}
driver: csi.varve.io
deletionPolicy: Delete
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
