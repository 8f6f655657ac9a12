#!/usr/bin/env bash
# Builds a release archive, a Debian package and their checksums. Needs Go and dpkg-deb.
# GOARCH selects amd64 or arm64. SOURCE_DATE_EPOCH sets the time of the packed files.
set -euo pipefail
umask 022

version=${1:-}
if [[ ! $version =~ ^[0-9]+\.[0-9]+\.[0-9]+(-[0-9a-z.]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as 1.2.0 or 1.2.0-rc.1" >&2
  exit 2
fi
repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${2:-$repository/dist}")
cd "$repository"
architecture=$(go env GOARCH)
export CGO_ENABLED=0 SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(date +%s)}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
archive_name=varve-$version-linux-$architecture
archive_root=$staging_directory/$archive_name
package_name=varve_${version}_$architecture.deb

build_archive() {
  mkdir -p "$archive_root/deploy"
  GOOS=linux go build -trimpath -buildvcs=false -o "$archive_root/varve" \
    -ldflags "-s -w -X $(go list -m)/internal/base/version.release=$version" ./cmd/varve
  cp -r --no-preserve=mode README.md CHANGELOG.md docs "$archive_root"
  cp -r --no-preserve=mode deploy/systemd deploy/prometheus "$archive_root/deploy"
  tar --sort=name --mtime="@$SOURCE_DATE_EPOCH" --owner=0 --group=0 --numeric-owner \
    -czf "$output_directory/$archive_name.tar.gz" -C "$staging_directory" "$archive_name"
}

build_debian_package() {
  local root=$staging_directory/package
  install -D "$archive_root/varve" "$root/usr/bin/varve"
  install -D -m 644 -t "$root/lib/systemd/system" deploy/systemd/varve.service
  install -D -t "$root/usr/lib/varve" deploy/systemd/unmount-devices
  install -D -m 644 -t "$root/etc/varve" deploy/systemd/node.env
  install -D -m 644 -t "$root/usr/share/varve" deploy/prometheus/alerts.yaml deploy/grafana/dashboard.json
  install -D -m 644 -t "$root/usr/share/doc/varve" README.md CHANGELOG.md
  cp -r "$archive_root/docs" "$root/usr/share/doc/varve"
  install -D -t "$root/DEBIAN" deploy/debian/prerm
  install deploy/debian/reload-systemd "$root/DEBIAN/postinst"
  install deploy/debian/reload-systemd "$root/DEBIAN/postrm"
  echo /etc/varve/node.env >"$root/DEBIAN/conffiles"
  # In a Debian version, "~" sorts before the final release.
  sed "s/@VERSION@/${version/-/\~}/; s/@ARCHITECTURE@/$architecture/" deploy/debian/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$output_directory/$package_name" >/dev/null
}

mkdir -p "$output_directory"
build_archive
build_debian_package
cd "$output_directory"
sha256sum "$archive_name.tar.gz" "$package_name" | tee "$archive_name.sha256"
