#!/usr/bin/env bash
# Checks the format and runs the linters. Arguments restrict clang-tidy to the given .cpp files.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() { find . -path ./build -prune -o -name "$1" -print; }

{ list_files '*.cpp'; list_files '*.h'; } | xargs clang-format --dry-run --Werror
/usr/bin/python3 -m flake8
if grep -rn --include='test_*.py' 'mark\.xfail' tests; then
  echo "an expected failure needs mark_known_issue of tests/support/known_issues.py" >&2
  exit 1
fi
list_files '*.py' | sed '\|^./tests/|d' | xargs -r /usr/bin/python3 -m mypy
# Unlike Debian's default version 14, this one skips system headers, which halves its time.
if [ "$#" -gt 0 ]; then printf '%s\n' "$@"; else list_files '*.cpp'; fi |
  xargs -P "$(nproc)" -n 1 clang-tidy-22 -p build --quiet 2>&1 | sed '/ warnings\? generated/d'
