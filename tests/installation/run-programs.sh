#!/usr/bin/env bash
# Usage: run-programs.sh WORK_DIRECTORY GATEWAY_TEST
# Runs the unit tests of the gateway's BPF programs on Debian's kernel, whose verifier is stricter
# than those of later ones. It takes two minutes, and needs the base system that run.sh creates.
set -euo pipefail

base=$(realpath "$1/base") root=$1/programs
rm -rf "$root"
mkdir -p "$root/sys"
ldd "$2" /bin/sh /bin/mount | grep -o '/[^ :]* ' | sort -u |
  xargs cp -L --parents -t "$root" /bin/sh /bin/mount
strip -o "$root/gateway_test" "$2"
cat > "$root/init" <<END
#!/bin/sh
mount -t sysfs sysfs /sys
/gateway_test --gtest_filter='KernelTableTest.*:DifferentialTest.*' && echo GUEST PASSED
END
chmod +x "$root/init"
(cd "$root" && find . | "$base/usr/bin/cpio" --create --format=newc --quiet) > "$root.img"

qemu-system-x86_64 -cpu Westmere -smp 2 -m 2G -nic none -nographic -no-reboot \
  -kernel "$base/vmlinuz" -initrd "$root.img" \
  -append 'console=ttyS0 quiet mitigations=off panic=-1' < /dev/null | tee "$root.log"
grep -q "GUEST PASSED" "$root.log"
