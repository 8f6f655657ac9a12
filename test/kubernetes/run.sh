#!/usr/bin/env bash
# Runs the Helm chart in a real Kubernetes whose two kubelets are in QEMU guests.
# Needs root on Debian, micromamba, and the packages of .ci/debian-packages.txt. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")"
export CGO_ENABLED=0
PATH=$(./install-programs.sh):$(./install-sidecars.sh):$PATH
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
guest_directory=$work_directory/guest
mkdir -p "$guest_directory/images"

# Usage: build_image NAME ENTRYPOINT_JSON PROGRAM... Writes localhost/NAME:test in the format of `docker save`.
build_image() {
  local name=$1 entrypoint=$2 directory=$work_directory/image-$1 program
  shift 2
  mkdir -p "$directory"/root/{bin,etc,tmp}
  ln -s /proc/self/mounts "$directory/root/etc/mtab"
  for program in "$@"; do
    program=$(type -P "$program")
    cp "$program" "$directory/root/bin/"
    # ldd fails for a static program.
    { ldd "$program" 2>/dev/null | grep -o '/[^ ]*' || true; } |
      xargs --no-run-if-empty cp --parents --target-directory "$directory/root"
  done
  tar -C "$directory/root" -cf "$directory/layer.tar" .
  printf '{"architecture":"amd64","os":"linux","config":{"Entrypoint":%s,"Env":["PATH=/bin"]},"rootfs":{"type":"layers","diff_ids":["sha256:%.64s"]}}' \
    "$entrypoint" "$(sha256sum <"$directory/layer.tar")" >"$directory/config.json"
  printf '[{"Config":"config.json","RepoTags":["localhost/%s:test"],"Layers":["layer.tar"]}]' "$name" >"$directory/manifest.json"
  tar -C "$directory" -cf "$guest_directory/images/$name.tar" manifest.json config.json layer.tar
  rm -r "$directory"
}

go build -ldflags='-s -w' -o "$work_directory/varve" ../../cmd/varve

build_image varve '["varve"]' "$work_directory/varve" sh sleep modprobe mount umount mkfs.ext4 e2fsck resize2fs mkfs.xfs xfs_growfs
build_image provisioner '["csi-provisioner"]' csi-provisioner
build_image resizer '["csi-resizer"]' csi-resizer
build_image snapshotter '["csi-snapshotter"]' csi-snapshotter
build_image registrar '["csi-node-driver-registrar"]' csi-node-driver-registrar
build_image shell '["sleep","infinity"]' sh sleep cat sync df

(cd "$work_directory" && apt-get download -qq containerd runc)
for archive in "$work_directory"/*.deb; do dpkg --extract "$archive" "$guest_directory"; done
cp "$(type -P kubelet)" "$guest_directory/usr/bin/"

go test ../guest -count=1 -guest # Downloads the kernel, which the test's network namespace cannot.
VARVE_TEST_BINARY=$work_directory/varve go test . -v -count=1 -timeout=90m -run TestWorkloads -guest-directory="$guest_directory" "$@"
