#!/usr/bin/env bash
# Builds the CSI sidecars and the snapshot controller into the user's cache directory, and prints the directories to add to PATH.
set -euo pipefail
export CGO_ENABLED=0
cache_directory=${XDG_CACHE_HOME:-$HOME/.cache}/varve-kubernetes
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
directories=

# Usage: build_sidecar PACKAGE VERSION.
build_sidecar() {
  local name=${1##*/}
  local output_directory=$cache_directory/$name-$2
  if [[ ! -x $output_directory/$name ]]; then
    # The sidecars' modules have replace directives, which `go install PACKAGE@VERSION` refuses.
    mkdir "$work_directory/$name"
    go -C "$work_directory/$name" mod init sidecar
    go -C "$work_directory/$name" get -tool "github.com/kubernetes-csi/$1@$2"
    GOBIN=$output_directory go -C "$work_directory/$name" install -ldflags='-s -w' tool
  fi
  directories+=:$output_directory
}

build_sidecar external-provisioner/v6/cmd/csi-provisioner v6.4.1
build_sidecar external-resizer/v2/cmd/csi-resizer v2.3.1
build_sidecar external-snapshotter/v8/cmd/csi-snapshotter v8.7.1
build_sidecar external-snapshotter/v8/cmd/snapshot-controller v8.7.1
# The path of this module has no major version, so Go cannot select its v2 tags.
build_sidecar node-driver-registrar/cmd/csi-node-driver-registrar v1.3.1-0.20261123145223-94d9281501c9
echo "${directories#:}"
