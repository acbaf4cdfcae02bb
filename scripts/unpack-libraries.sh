#!/usr/bin/env bash
# Unpacks two Debian packages that cannot be installed into the given directory:
# - libraft-dev from bookworm-backports, through a private APT source list that leaves the machine's
#   sources unchanged. Debian 12's own libraft 0.15 loses acknowledged writes.
# - libmsgpack-cxx-dev (headers only), whose dependency on Boost 1.74 conflicts with Boost 1.81.
set -euo pipefail

output_directory=$(realpath -m "$1")
apt_directory=$(mktemp -d)
trap 'rm -rf "$apt_directory"' EXIT
cd "$apt_directory"
mkdir -p lists/partial cache "$output_directory"
for suite in bookworm bookworm-backports; do
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
    "${DEBIAN_MIRROR:-http://deb.debian.org/debian} $suite main"
done > sources.list
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update
apt-get "${options[@]}" download libraft-dev/bookworm-backports libmsgpack-cxx-dev/bookworm
for package in *.deb; do dpkg -x "$package" "$output_directory"; done
