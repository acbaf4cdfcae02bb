#!/usr/bin/env bash
# Installs the missing Debian packages among those listed in the given files, one per line.
set -euo pipefail

missing=()
for package in $(cat "$@"); do
  status=$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null || true)
  [ "$status" = installed ] || missing+=("$package")
done
[ "${#missing[@]}" -gt 0 ] || exit 0

as_root=()
[ "$(id -u)" -eq 0 ] || as_root=(sudo)
echo "Installing: ${missing[*]}"
"${as_root[@]}" apt-get update -qq

# Some packages are only in bookworm-security, which a system from debootstrap does not list. A
# temporary copy of the machine's APT sources adds that suite, for those packages only.
options=()
if ! apt-get install --simulate "${missing[@]}" &> /dev/null; then
  sources_directory=$(mktemp -d)
  trap 'rm -rf "$sources_directory"' EXIT
  cp -r /etc/apt/sources.list.d/. "$sources_directory"
  echo "deb ${DEBIAN_MIRROR:-http://deb.debian.org/debian}-security bookworm-security main" \
    > "$sources_directory/zanmere-security.list"
  options=(-o "Dir::Etc::SourceParts=$sources_directory" -o APT::Default-Release=bookworm)
  "${as_root[@]}" apt-get "${options[@]}" update -qq
fi
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
  apt-get "${options[@]}" install -qq -y --no-install-recommends "${missing[@]}"
