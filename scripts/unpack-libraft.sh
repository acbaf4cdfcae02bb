#!/usr/bin/env bash
# Unpacks libraft-dev from bookworm-backports into the given directory. A private APT source list
# leaves the machine's sources unchanged. Debian 12's own libraft 0.15 loses acknowledged writes.
set -euo pipefail

output_directory=$(realpath -m "$1")
apt_directory=$(mktemp -d)
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"
mkdir -p lists/partial cache "$output_directory"
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
  "${DEBIAN_MIRROR:-http://deb.debian.org/debian} bookworm-backports main" > sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update
apt-get "${options[@]}" download libraft-dev
dpkg -x libraft-dev_*.deb "$output_directory"
