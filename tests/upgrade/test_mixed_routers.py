"""Routers of this build and of ZANMERE_PREVIOUS_BINARY alternate along one path."""

import json
import random

import pytest

from upgrade.rolling_upgrade import PREVIOUS_BINARY, MixedLab


@pytest.mark.long
@pytest.mark.skipif(not PREVIOUS_BINARY.is_file(), reason="ZANMERE_PREVIOUS_BINARY is not set")
@pytest.mark.parametrize("options", [[], ["--dpdk"]], ids=["sockets", "dpdk"])
def test_each_role_exchanges_traffic_with_the_previous_release(tmp_path, options):
    with MixedLab(tmp_path / "lab") as lab:
        lab.up("--shape", "2x1x1", "--borders", 1, "--workers", 2, *options)
        upgraded_names = ["t0-r0-m0", "t0-border0", "t1-r0-border0"]
        lab.kill(*upgraded_names)
        lab.start(*upgraded_names)
        lab.wait_until_ready()

        report = json.loads(lab.run("load", "--rate", 20_000, "--duration", 11, "--flood", 1000,
                                    "--sizes", "uniform", "--json").stdout)

    assert report["sent_count"] == report["received_count"] > 0
    assert report["spoofed_count"] == 0


@pytest.mark.long
@pytest.mark.skipif(not PREVIOUS_BINARY.is_file(), reason="ZANMERE_PREVIOUS_BINARY is not set")
@pytest.mark.parametrize("upgraded_kinds", [["replica"], ["border", "member"]], ids=str)
def test_large_state_passes_between_the_releases(tmp_path, upgraded_kinds):
    indices = random.Random(1).sample(range(1 << 22), 50_000)
    prefix_file = tmp_path / "prefixes.txt"
    prefix_file.write_text("".join(
        f"{11 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24\n" for index in indices))
    with MixedLab(tmp_path / "lab") as lab:
        lab.up("--shape", "1x1x2")
        nodes = [node for node in lab.list_nodes() if node.kind in upgraded_kinds]
        lab.kill(*nodes)
        lab.start(*nodes)
        lab.wait_until_ready()

        lab.administer("/", "prefix", "import", "t0", prefix_file)

        for member in lab.list_nodes("member"):
            assert member.is_ready()
            assert max(value for series, value in member.fetch_metrics().items()
                       if series.startswith("zanmere_state_size_bytes")) > 300_000
