#!/usr/bin/env bash
# Usage, in the repository's root: run.sh WORK_DIRECTORY SCENARIO PACKAGE [PATH]...
# Boots a minimal Debian 12 without a network in QEMU, installs PACKAGE there and runs the tests of
# SCENARIO.py, before and after a reboot. The tests find each PATH under the same relative name.
# SCENARIO.sh, if it exists, adds packages and devices.
# Needs root. The base system in WORK_DIRECTORY is reused.
set -euo pipefail

scenario=$2 package=$3 scenario_packages='' kernel_options='' machine_options=()
[ ! -f "tests/installation/$scenario.sh" ] || source "tests/installation/$scenario.sh"
readonly TEST_PACKAGES="--no-install-recommends $scenario_packages \
  curl iputils-ping nftables python3-cryptography python3-msgpack python3-pytest-timeout sudo"
base=$1/base root=$1/$scenario disk=$1/$scenario.img

mkdir -p "$1"
# debootstrap deletes its own directory in the new system only when it has succeeded.
if [ -d "$base/debootstrap" ]; then
  echo "The base system $base is incomplete. Delete it, and run the test again." >&2
  exit 1
fi
[ -d "$base" ] || debootstrap --variant=minbase --include=systemd-sysv,linux-image-amd64,udev,dbus \
  bookworm "$base" "${DEBIAN_MIRROR:-http://deb.debian.org/debian}"
rm -rf "$root" "$disk"
cp -a "$base" "$root"
cp "$package" "$root/opt/zanmere.deb"
cp -r --parents CHANGELOG.md docs tests setup.cfg "${@:4}" "$root/opt"
echo localhost > "$root/etc/hostname"
echo 127.0.0.1 localhost > "$root/etc/hosts"
# The packages of one directory may depend on each other.
for directory in $(chroot "$root" find /opt -name '*.deb' -printf '%h\n' | sort -u); do
  chroot "$root" sh -c "apt-get install -qq --download-only $directory/*.deb"
done
chroot "$root" apt-get install -qq --download-only $TEST_PACKAGES

cat > "$root/opt/boot.sh" <<END
set -e
exec > /dev/ttyS0 2>&1
cd /opt
export DEBIAN_FRONTEND=noninteractive
export ZANMERE_BINARY=/usr/bin/zanmere ZANMERE_GATEWAY_COMMAND=zanmere-gateway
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
fi
python3 -m pytest --noconftest -xv --tb=short --color=no tests/installation/$scenario.py \\
  --timeout 3600 -k "\$selection" ||
  { journalctl --no-pager --lines 200 --unit 'zanmere-*'; exit 1; }
echo GUEST PASSED
END
mkfs.ext4 -q -d "$root" "$disk" 3G
rm -rf "$root"

for boot in first second; do
  qemu-system-x86_64 -cpu Westmere -smp 4 -m 4G -nic none -nographic -no-reboot \
    "${machine_options[@]}" -drive "file=$disk,format=raw,if=virtio,cache=unsafe" \
    -kernel "$base/vmlinuz" -initrd "$base/initrd.img" \
    -append 'root=/dev/vda rw console=ttyS0 quiet mitigations=off softlockup_panic=1 panic=-1
      systemd.run="/bin/sh /opt/boot.sh"
      systemd.unit=multi-user.target systemd.wants=kernel-command-line.service
      systemd.mask=serial-getty@ttyS0.service '"$kernel_options" \
    < /dev/null | tee "$1/$scenario-$boot-boot.log"
  grep -q "GUEST PASSED" "$1/$scenario-$boot-boot.log"
done
