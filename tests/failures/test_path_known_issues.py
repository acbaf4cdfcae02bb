"""Open bugs of recovery, as the path simulation shows them on seeds other than the first."""

import subprocess

import pytest

from support.program import REPOSITORY_ROOT


@pytest.mark.long
@pytest.mark.xfail(reason="packets expire in a long queue", raises=AssertionError, strict=False)
@pytest.mark.parametrize("name, seed_count", [("RandomLossAtABusyBorderStartsNoLimit", 50)])
def test_simulated_path_loses_nothing(name, seed_count):
    result = subprocess.run([REPOSITORY_ROOT / "build/bin/path_simulation",
                             f"--gtest_repeat={seed_count}", f"--gtest_filter=*.{name}"],
                            capture_output=True, text=True)

    assert result.stdout.count("[       OK ]") == seed_count, result.stdout
