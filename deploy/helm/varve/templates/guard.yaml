{{- if include "varve.hasGuard" . }}
{{- $controller := printf "%s-csi-controller" .Release.Name -}}
# A drain ignores the pods of a DaemonSet. The CSI controller therefore runs this idle pod beside each
# node, and maintains a PodDisruptionBudget for them. This template owns both.
apiVersion: v1
kind: PodTemplate
metadata: {{- include "varve.metadata" (list . "node-guard") | nindent 2 }}
template:
  metadata:
    labels: {{- include "varve.selectorLabels" (list . "node-guard") | nindent 6 }}
  spec:
    {{- include "varve.daemonPodSettings" (list . "node") | nindent 4 }}
    priorityClassName: system-node-critical
    automountServiceAccountToken: false
    enableServiceLinks: false
    hostNetwork: true
    terminationGracePeriodSeconds: 1
    containers:
      - name: guard
        image: {{ quote .Values.images.varve }}
        command: [sleep, infinity]
        securityContext: {runAsUser: 65534, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
        resources:
          requests: {cpu: 1m, memory: 8Mi}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "varve.metadata" (list . "node-guard") | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create]}
  - {apiGroups: [""], resources: [podtemplates], verbs: [get]}
  - {apiGroups: [apps], resources: [daemonsets], verbs: [get]}
  - {apiGroups: [apps], resources: [controllerrevisions], verbs: [list]}
  - {apiGroups: [policy], resources: [poddisruptionbudgets], verbs: [get, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "varve.metadata" (list . "node-guard") | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .Release.Name }}-node-guard}
subjects:
  - {kind: ServiceAccount, name: {{ $controller }}, namespace: {{ .Release.Namespace }}}
---
# The namespace admits privileged pods and has the nodes' credential, so the controller may create only idle pods.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ .Release.Name }}-node-guard
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
    - name: created-by-controller
      expression: request.userInfo.username == 'system:serviceaccount:{{ .Release.Namespace }}:{{ $controller }}'
  validations:
    - message: the CSI controller may create only the pods of its guard template
      expression: >-
        !has(object.spec.volumes) && !has(object.spec.initContainers) && !has(object.spec.hostPID) && !has(object.spec.hostIPC) &&
        object.spec.containers.all(c, c.command == ['sleep', 'infinity'] && !has(c.env) && !has(c.envFrom) && !has(c.lifecycle) &&
        !has(c.livenessProbe) && !has(c.readinessProbe) && !has(c.startupProbe) &&
        c.securityContext.runAsUser == 65534 && !c.securityContext.allowPrivilegeEscalation && !has(c.securityContext.capabilities.add))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ .Release.Name }}-node-guard
spec:
  policyName: {{ .Release.Name }}-node-guard
  validationActions: [Deny]
{{- end }}
