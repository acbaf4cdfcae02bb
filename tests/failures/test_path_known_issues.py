"""Open bugs of recovery, as a benchmark or further runs of the path simulation show them."""

import subprocess
import sys

import pytest

from support.program import REPOSITORY_ROOT


@pytest.mark.long
@pytest.mark.xfail(reason="some packets are lost or late", raises=AssertionError, strict=False)
@pytest.mark.parametrize("name, first_seed, seed_count", [
    ("DISABLED_LightSenderLosesNothingBeforeTheLimitStarts/FirstBorder", 0, 3),
    ("DISABLED_RandomLossOnAVeryLongLinkLosesNothing", 0, 3),
    ("DISABLED_LargeRiseOfRoundTripsUnderLoadLosesNothing", 0, 3),
    ("DISABLED_FlowsOfHalfABordersCapacityLoseNothing", 6, 1),
    ("DISABLED_LightSenderLosesNothingWhileTheCapacityFalls", 0, 1),
    ("DISABLED_LightSenderLosesNothingBehindAPolicer", 0, 3),
    ("DISABLED_LongQueue/*", 17, 8),
    ("OnlyHeavySendersLosePackets/LastLinkBehindThreeBorders", 2036, 1),
    ("LimitEndsWithinEightSeconds/10", 0, 20),
    ("OnlyHeavySendersLosePackets/LastLinkBehindThreeBorders", 7021, 1),
    ("OnlyHeavySendersLosePackets/FirstLinkWithLargeLightSender", 7037, 1),
    ("LimitFollowsTheCapacityAndEndsWithTheOverload/0", 7050, 1),
    ("HeavySenderCostsALightBestEffortSenderNothing/2", 7010, 1),
    ("LimitEndsWithinEightSeconds/2", 7020, 1),
    ("LimitEndsWithinSixSecondsOfARepair/7", 7007, 1),
    ("LimitFromABurstDropsNothingWhileSiblingsHaveCapacity/2", 7025, 1),
    ("CapOnOneSideOfABorderLosesNothing", 7002, 1),
    ("LosesAndDuplicatesNothing/CappedLink80", 7027, 1),
    ("LosesAndDuplicatesNothing/LowCapacity2", 7013, 1),
    ("RandomFaultsTest.LoseNothing/2", 7080, 1)])
def test_simulated_path_loses_nothing(name, first_seed, seed_count):
    result = subprocess.run([REPOSITORY_ROOT / "build/bin/path_simulation",
                             "--gtest_also_run_disabled_tests", f"--gtest_random_seed={first_seed}",
                             f"--gtest_repeat={seed_count}", f"--gtest_filter=*{name}"],
                            capture_output=True, text=True)

    assert result.stdout.count("[       OK ]") == seed_count, result.stdout


@pytest.mark.long
@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="about one run in four loses packets", raises=AssertionError,
                   strict=False)
def test_light_member_loses_nothing_behind_three_overloaded_links(require_namespaces):
    for _ in range(3):
        output = subprocess.check_output(
            [sys.executable, "-m", "bench.congestion", "overloaded-link", "--hop", "later",
             "--borders", "3", "--workers", "2"], cwd=REPOSITORY_ROOT, text=True)
        values = dict(field.split("=") for field in output.splitlines()[-1].split())

        assert float(values["lost_percent"]) == 0, output
