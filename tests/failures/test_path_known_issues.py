"""Open bugs of recovery, as the path simulation shows them."""

import subprocess

import pytest

from support.program import REPOSITORY_ROOT

SEED_COUNT = 8


@pytest.mark.long
@pytest.mark.xfail(reason="some packets use up their resends", raises=AssertionError)
@pytest.mark.parametrize("name", ["BorderFailureLosesNothingAtNinetyPercentUtilization"])
def test_simulated_path_loses_nothing(name):
    result = subprocess.run([REPOSITORY_ROOT / "build/bin/path_simulation",
                             "--gtest_also_run_disabled_tests", f"--gtest_repeat={SEED_COUNT}",
                             f"--gtest_filter=KnownIssueTest.DISABLED_{name}"],
                            capture_output=True, text=True)

    assert result.stdout.count("[       OK ]") == SEED_COUNT, result.stdout
