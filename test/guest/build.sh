#!/bin/sh
# Usage: build.sh OUTPUT_DIRECTORY INIT_SCRIPT_TEXT
# Writes vmlinuz, initramfs and modules/ from Debian's packages. It installs nothing on this machine.
set -eu
cd "$1"

# Debian 12 has Linux 6.12 beside its default kernel, whose NBD driver lacks write-zeroes.
for metapackage in linux-image-6.12-amd64 linux-image-amd64; do
  kernel_package=$(apt-cache depends "$metapackage" 2>/dev/null | sed -n 's/^ *Depends: \(linux-image-.*\)/\1/p')
  [ -z "$kernel_package" ] || break
done
apt-get download -qq "${kernel_package:?no kernel package was found; run apt-get update}" busybox-static
for archive in *.deb; do dpkg --extract "$archive" packages; done

mkdir -p lib root/bin root/modules
mv packages/boot/vmlinuz-* vmlinuz
mv "$(find packages -type d -path '*/lib/modules')" lib/modules
version=$(ls lib/modules)
depmod --basedir . "$version"

cp "$(find packages -type f -path '*/bin/busybox')" root/bin/busybox
modprobe --dirname . --set-version "$version" --show-depends --all virtio_pci 9pnet_virtio 9p overlay |
  awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do
  name=$(basename "$module" .xz)
  xz --decompress --stdout --force "$module" >"root/modules/$name"
  echo "$name" >>root/modules/order
done
printf '%s' "$2" >root/init
chmod +x root/init
(cd root && find . | bin/busybox cpio -o -H newc) >initramfs

mv lib/modules modules
rm -r lib root packages ./*.deb
