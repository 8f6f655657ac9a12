#!/usr/bin/env bash
# Installs, upgrades, reboots and removes the Debian package under systemd, in QEMU guests.
# Needs root on Debian, qemu-system-x86, kmod, jq, and the packages of .ci/debian-packages.txt. Arguments go to `go test`.
set -euo pipefail
cd "$(dirname "$0")"
package_directory=$(mktemp --directory)
trap 'rm -rf "$package_directory"' EXIT

for version in 1.0.0 1.0.1; do ../../../deploy/build-release.sh "$version" "$package_directory"; done
(cd "$package_directory" && apt-get download -qq udev)
go test ../../guest -count=1 -guest # Downloads the kernel, which the test's network namespace cannot.
go test . -v -count=1 -timeout=40m -package-directory="$package_directory" "$@"
