"""Open bugs of recovery, as a benchmark or further runs of the path simulation show them."""

import re
import subprocess
import sys

import pytest

from support.known_issues import PacketLossError, mark_known_issue
from support.program import REPOSITORY_ROOT

SIMULATION_PROGRAM = REPOSITORY_ROOT / "build/bin/path_simulation"
FIRST_SEED = 7000
SEED_COUNT = 100
# How many of the random seeds fail in each scenario. A count may only fall. The simulation is
# deterministic, so a scenario whose count is 0 is an ordinary test.
MAX_FAILURE_COUNTS = {
    "LightSenderLosesNothingBeforeTheLimitStarts/FirstBorder": 0,
    "DISABLED_RandomLossOnAVeryLongLinkLosesNothing": 41,
    "DISABLED_LargeJitterThatKeepsTheOrderLosesNothing": 10,
    "DISABLED_LightMemberLosesNothingAmongUnequalRoundTrips": 97,
    "DISABLED_SlightLastingExcessBuildsNoLongBacklog": 100,
    "DISABLED_DeepReverseQueueDelaysAndLosesNoPacket": 92,
    "DISABLED_LargeRiseOfRoundTripsUnderLoadLosesNothing": 22,
    "DISABLED_FlowsOfHalfABordersCapacityLoseNothing": 0,
    "LightSenderLosesNothingWhileTheCapacityFalls": 0,
    "LightSenderLosesNothingBehindAPolicer": 0,
    "DISABLED_LongQueue/*": 12,
    "OnlyHeavySendersLosePackets/LastLinkBehindThreeBorders": 4,
    "LimitEndsWithinEightSeconds/10": 0,
    "OnlyHeavySendersLosePackets/FirstLinkWithLargeLightSender": 0,
    "LimitFollowsTheCapacityAndEndsWithTheOverload/0": 0,
    "HeavySenderCostsALightBestEffortSenderNothing/2": 0,
    "LimitEndsWithinEightSeconds/2": 0,
    "LimitEndsWithinSixSecondsOfARepair/7": 0,
    "LimitFromABurstDropsNothingWhileSiblingsHaveCapacity/2": 0,
    "CapOnOneSideOfABorderLosesNothing": 0,
    "LosesAndDuplicatesNothing/CappedLink80": 1,
    "LosesAndDuplicatesNothing/LowCapacity2": 1,
    "RandomFaultsTest.LoseNothing/2": 0,
}


def count_failed_seeds(scenario):
    """Counts the runs with lost or late packets. A crash or a wrong delivery fails the test."""
    result = subprocess.run([SIMULATION_PROGRAM, "--gtest_also_run_disabled_tests",
                             f"--gtest_random_seed={FIRST_SEED}", f"--gtest_repeat={SEED_COUNT}",
                             f"--gtest_filter=*{scenario}"], capture_output=True, text=True)
    output_end = result.stdout[-2000:] + result.stderr[-2000:]
    outcomes = re.findall(r"(?m)^\[ +(OK|FAILED) +\] .* \(\d+ ms\)$", result.stdout)
    assert result.returncode == int("FAILED" in outcomes), output_end
    assert len(outcomes) == SEED_COUNT, output_end
    # The simulated network throws for a duplicate, corrupt or misdirected packet.
    assert not re.findall(r"C\+\+ exception.*", result.stdout)
    return outcomes.count("FAILED")


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("scenario", [
    pytest.param(scenario, marks=[mark_known_issue("some packets are lost or late",
                                                   PacketLossError)] if max_count else [])
    for scenario, max_count in MAX_FAILURE_COUNTS.items()])
def test_simulated_path_loses_nothing(scenario):
    failure_count = count_failed_seeds(scenario)

    assert failure_count <= MAX_FAILURE_COUNTS[scenario]
    if failure_count > 0:
        raise PacketLossError(f"{failure_count=} of {SEED_COUNT=}")


@pytest.mark.long
@pytest.mark.timeout(900)
@mark_known_issue("about one run in four loses packets", PacketLossError, is_deterministic=False)
def test_light_member_loses_nothing_behind_three_overloaded_links(require_namespaces):
    for _ in range(3):
        output = subprocess.check_output(
            [sys.executable, "-m", "bench.congestion", "overloaded-link", "--hop", "later",
             "--borders", "3", "--workers", "2"], cwd=REPOSITORY_ROOT, text=True)
        values = dict(field.split("=") for field in output.splitlines()[-1].split())

        if float(values["lost_percent"]) > 0:
            raise PacketLossError(output)
