"""Open bugs of recovery, as the path simulation shows them in disabled tests or on other seeds."""

import subprocess

import pytest

from support.program import REPOSITORY_ROOT


@pytest.mark.long
@pytest.mark.xfail(reason="some packets are lost or late", raises=AssertionError, strict=False)
@pytest.mark.parametrize("name, first_seed, seed_count", [
    ("DISABLED_LightSenderLosesNothingBeforeTheLimitStarts/FirstBorder", 0, 3),
    ("DISABLED_RandomLossOnAVeryLongLinkLosesNothing", 0, 3),
    ("OnlyHeavySendersLosePackets/LastLinkBehindThreeBorders", 2036, 1),
    ("LimitEndsWithinEightSeconds/10", 0, 20),
    ("LosesAndDuplicatesNothing/LowCapacity20", 100, 60)])
def test_simulated_path_loses_nothing(name, first_seed, seed_count):
    result = subprocess.run([REPOSITORY_ROOT / "build/bin/path_simulation",
                             "--gtest_also_run_disabled_tests", f"--gtest_random_seed={first_seed}",
                             f"--gtest_repeat={seed_count}", f"--gtest_filter=*.{name}"],
                            capture_output=True, text=True)

    assert result.stdout.count("[       OK ]") == seed_count, result.stdout
