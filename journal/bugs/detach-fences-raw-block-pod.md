# A detach fenced a raw block pod

Found by a model testing raw block pods on a real kubelet. `volume detach` succeeded while the pod had its device open, and the pod's next write failed.

**Cause.** The node searches the processes of its PID namespace, and the chart gave it one of its own.

**Fix.** The node's pod has `hostPID`.

**Cost.** That pod, which is privileged, sees the machine's processes. A detach reads their open files, as under systemd.

**Test.** `TestAPIServerAcceptsChart`.
