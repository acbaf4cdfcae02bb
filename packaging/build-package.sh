#!/usr/bin/env bash
# Usage: build-package.sh PROGRAM OUTPUT_DIRECTORY
# Packages an existing release build as OUTPUT_DIRECTORY/zanmere_VERSION_ARCH.deb.
set -euo pipefail

program=$(realpath "$1")
staging_directory=$(realpath "$2")/package
repository=$(realpath "$(dirname "$0")/..")
version=$("$program" --version | cut -d ' ' -f 2)

# Prints, as Markdown, the help of every command that starts with the given words.
print_commands() {
  local help subcommands
  help=$("$program" "$@" --help)
  subcommands=$(sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p' <<< "$help")
  [ -n "$subcommands" ] || printf '\n## %s\n\n```\n%s\n```\n' "$*" "$(fold -s -w 72 <<< "$help")"
  for subcommand in $subcommands; do print_commands "$@" "$subcommand"; done
}

# Usage: write_manual_page NAME SECTION < MARKDOWN
# The request .na turns off justification, which fails in narrow table cells.
write_manual_page() {
  lowdown -s -t man --out-no-smarty -m "title=${1^^}" -m "section=$2" -m "date=$(date -I)" \
    -m "source=Zanmere $version" | sed '/^\.TH/a .na' > "$1.$2"
}

# The package of an earlier version would also match the pattern in the installation guide.
rm -rf "$staging_directory" "$2"/zanmere{,-dpdk}_*.deb
cp -r "$repository/packaging" "$staging_directory"
cd "$staging_directory"
cp -r "$repository/docs" .
# debhelper would install a file named CHANGELOG.md in place of debian/changelog.
sed 's|](docs/|](|g' "$repository/CHANGELOG.md" > NEWS.md
# Links lead to the installed files. The package has no journal.
sed -E -i 's|\]\(\.\./CHANGELOG\.md|](NEWS.md.gz|g
  s|\]\(\.\./packaging/(grafana\|prometheus)/|](../../zanmere/|g
  s|\[([^]]*)\]\(\.\./journal/[^)]*\)|\1|g' docs/*.md
cp "$program" zanmere
cp "$program-gateway" zanmere-gateway
cp "$program-dpdk" zanmere-dpdk
sed -i "s/@VERSION@/$version/; s/@DATE@/$(date -R)/" debian/changelog
{ cat man/zanmere.md; print_commands; } | write_manual_page zanmere 1
{ cat man/zanmere-config.md; sed '1d; s/^##/#/' docs/configuration.md; } |
  write_manual_page zanmere-config 5
{
  cat man/zanmere-gateway.md
  printf '```\n%s\n```\n' "$(./zanmere-gateway --help | sed -n '/^Usage/,$p' | fold -s -w 72)"
} | write_manual_page zanmere-gateway 8
{ cat man/zanmere-dpdk.md; sed '1d; s/^##/#/' docs/dpdk.md; } | write_manual_page zanmere-dpdk 1
dpkg-buildpackage --build=binary --no-sign
