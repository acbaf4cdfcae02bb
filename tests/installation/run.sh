#!/usr/bin/env bash
# Usage: run.sh PACKAGE WORK_DIRECTORY
# Boots a minimal Debian 12 without a network in QEMU, installs PACKAGE there and runs guest.py,
# before and after a reboot. Needs root. The base system in WORK_DIRECTORY is reused.
set -euo pipefail

readonly TEST_PACKAGES="--no-install-recommends \
  curl iputils-ping nftables python3-cryptography python3-msgpack python3-pytest-timeout sudo"
package=$(realpath "$1")
repository=$(realpath "$(dirname "$0")/../..")
mkdir -p "$2"
cd "$2"

[ -d base ] || debootstrap --variant=minbase --include=systemd-sysv,linux-image-amd64,udev,dbus \
  bookworm base "${DEBIAN_MIRROR:-http://deb.debian.org/debian}"
rm -rf root disk.img
cp -a base root
cp "$package" root/opt/zanmere.deb
cp -r "$repository"/{docs,tests,setup.cfg} root/opt
echo localhost > root/etc/hostname
echo 127.0.0.1 localhost > root/etc/hosts
for packages in /opt/zanmere.deb "$TEST_PACKAGES"; do
  chroot root apt-get install -qq --download-only $packages
done

cat > root/opt/boot.sh <<END
set -e
exec > /dev/ttyS0 2>&1
cd /opt
export DEBIAN_FRONTEND=noninteractive
if [ -x /usr/bin/zanmere ]; then
  selection=after_reboot
else
  selection="not after_reboot"
  apt-get install -qq ./zanmere.deb
  # The main job runs before the test tools can supply a missing dependency.
  zanmere lab up /root/lab --shape 2x1x1 --borders 1
  zanmere lab load /root/lab --rate 200 --flood 200
  zanmere lab down /root/lab
  apt-get install -qq $TEST_PACKAGES > /dev/null
  # These depend on details of the kernel.
  ZANMERE_BINARY=/usr/bin/zanmere ZANMERE_GATEWAY_COMMAND=/usr/sbin/zanmere-gateway \\
    python3 -m pytest -xv --tb=short --color=no tests/tun -k "filter or subscribers"
fi
python3 -m pytest --noconftest -xv --tb=short --color=no tests/installation/guest.py -k "\$selection"
echo GUEST PASSED
END
mkfs.ext4 -q -d root disk.img 3G

for boot in first second; do
  qemu-system-x86_64 -cpu Westmere -smp 4 -m 4G -nic none -nographic -no-reboot \
    -drive file=disk.img,format=raw,if=virtio,cache=unsafe \
    -kernel base/vmlinuz -initrd base/initrd.img \
    -append 'root=/dev/vda rw console=ttyS0 quiet mitigations=off systemd.run="/bin/sh /opt/boot.sh"
      systemd.unit=multi-user.target systemd.wants=kernel-command-line.service
      systemd.mask=serial-getty@ttyS0.service' \
    < /dev/null | tee "$boot-boot.log"
  grep -q "GUEST PASSED" "$boot-boot.log"
done
