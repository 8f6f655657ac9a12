#!/usr/bin/env bash
# Installs etcd, helm and the Kubernetes programs from conda-forge into the user's cache
# directory, and prints the directory to add to PATH. Needs micromamba.
set -euo pipefail
version=1.34.3
prefix=${XDG_CACHE_HOME:-$HOME/.cache}/varve-kubernetes/programs-$version
if [[ ! -x $prefix/bin/kube-apiserver ]]; then
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge \
    "kubernetes-server=$version" "kubernetes-client=$version" kubernetes-helm=4.2.0 etcd >&2
fi
echo "$prefix/bin"
