# The script of a guest. The test sets node_name and node_address.
PATH=/shared/usr/bin:/shared/usr/sbin:$PATH
hostname "$node_name"
modprobe -a crc32c_generic ext4 xfs
mount --make-rshared /
touch /etc/resolv.conf
mkdir -p /etc/cni/net.d /etc/containerd

# The first use of a cgroup controller patches the kernel's allocator and scheduler. QEMU 7.2 can
# keep a stale translation of code that another CPU runs meanwhile, and the kernel then panics.
set_other_cpus_online() {
  find /sys/devices/system/cpu -path '*/cpu[1-9]/online' | while read -r path; do echo "$1" >"$path"; done
}
set_other_cpus_online 0
echo '+cpu +cpuset +hugetlb +io +memory +pids' >/sys/fs/cgroup/cgroup.subtree_control
mkdir /sys/fs/cgroup/first-use
set_other_cpus_online 1

# Every pod uses the host network, but a node is not ready without a CNI configuration.
echo '{"cniVersion": "0.4.0", "name": "loopback", "plugins": [{"type": "loopback"}]}' >/etc/cni/net.d/loopback.conflist
cat >/etc/containerd/config.toml <<'END'
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/shell:test"
disable_apparmor = true
END
cat >/etc/kubelet.yaml <<'END'
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
cgroupDriver: cgroupfs
makeIPTablesUtilChains: false
localStorageCapacityIsolation: false
END

containerd &>"/shared/$node_name-containerd.log" &
until [[ -S /run/containerd/containerd.sock ]]; do sleep 1; done
printf '%s\n' /shared/images/*.tar | xargs --max-args=1 --max-procs=4 ctr --namespace k8s.io images import
kubelet --config /etc/kubelet.yaml --kubeconfig /shared/kubeconfig --node-ip "$node_address" &>"/shared/$node_name-kubelet.log"
