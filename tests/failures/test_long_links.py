"""Real routers on a link of 30 Mbit/s between two regions, with a long round trip."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.emulated_links import Bottleneck, EmulatedLinks, Link

BIT_RATE = 30e6
# The mean size of a tagged packet of `--sizes uniform` is about 850 bytes.
CAPACITY_PPS = BIT_RATE / 8 / 850


def connect_regions(lab, links, **properties):
    first, second = (lab.list_nodes("border", region) for region in ("/t0/r0", "/t0/r1"))
    links.set_link(first, second, Link(bottleneck=Bottleneck(BIT_RATE, 0.05), **properties))
    links.set_link(second, first, Link(**properties))


def run_load(lab, member_index, load, duration_s):
    """`load` is relative to the link's capacity."""
    result = lab.run("load", "--from", f"t0-r0-m{member_index}", "--to", f"t0-r1-m{member_index}",
                     "--rate", load * CAPACITY_PPS, "--duration", duration_s, "--sizes", "uniform",
                     "--json", expected_status=None)
    report = json.loads(result.stdout)
    assert report["duplicate_count"] == report["corrupt_count"] == 0
    return report


@pytest.mark.long
@pytest.mark.parametrize("round_trip_s", [0.02, 0.3])
def test_light_member_loses_nothing_on_an_overloaded_link(require_namespaces, lab, round_trip_s):
    lab.up("--shape", "1x2x2", "--borders", 1)
    with EmulatedLinks() as links, ThreadPoolExecutor() as executor:
        connect_regions(lab, links, delay_s=round_trip_s / 2)
        light_report = executor.submit(run_load, lab, 1, load=0.05, duration_s=18)
        time.sleep(4)
        heavy_report = run_load(lab, 0, load=2, duration_s=12)

        assert light_report.result()["lost_count"] == 0, f"{links.max_lateness_s=}"
    assert heavy_report["received_count"] > 0.75 * 12 * CAPACITY_PPS
    assert heavy_report["p50_us"] > 1e6 * round_trip_s / 2
