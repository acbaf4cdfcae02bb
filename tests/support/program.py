"""Runs the program under test, which the environment variable ZANMERE_BINARY selects."""

import os
import shlex
import subprocess
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("ZANMERE_BINARY", REPOSITORY_ROOT / "build/bin/zanmere")).resolve()

# The default status of a sanitizer is 1, which the program uses for a refusal.
SANITIZER_ENVIRONMENT = {
    # Hundreds of processes run at once, and the default quarantine is 256 MiB for each.
    "ASAN_OPTIONS": "exitcode=66:quarantine_size_mb=8",
    "UBSAN_OPTIONS": "exitcode=66:print_stacktrace=1",
    "TSAN_OPTIONS": "exitcode=66:halt_on_error=1",
}
DOCUMENTED_STATUSES = range(4)


def run_zanmere(*arguments, expected_status=0, program=BINARY, **options):
    """Returns the `CompletedProcess`, with text output. `options` go to `subprocess.run`.

    `expected_status=None` accepts every documented status, but no signal or sanitizer report.
    """
    command = [str(program), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace",
                            env=os.environ | SANITIZER_ENVIRONMENT, **options)
    allowed_statuses = DOCUMENTED_STATUSES if expected_status is None else [expected_status]
    if result.returncode not in allowed_statuses:
        raise AssertionError(f"{shlex.join(command)}: status={result.returncode}, "
                             f"expected_status={expected_status}\n{result.stdout}{result.stderr}")
    return result
