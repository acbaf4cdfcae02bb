"""Releases in listings and metrics, and the activation of a version in a lab of release 0.2.0."""

import pytest

from access.test_endpoints import update_own_router
from support.administration import Alliance, parse_retry_options
from support.control import PROTOCOL_VERSION
from support.lab import Lab
from support.program import run_zanmere
from support.release_data import ALLIANCE_PATHS, REGION, extract_files
from support.waiting import wait_until


@pytest.fixture
def lab(tmp_path, require_namespaces):
    """Has every node but one member's router, each started by itself as in a rolling upgrade."""
    extract_files("0.2.0", tmp_path)
    with Lab(tmp_path / "lab") as instance:
        nodes = [node for node in instance.list_nodes() if node.name not in ("joined", "leaver")]
        instance.start(*nodes)
        instance.wait_until_ready(*nodes)
        yield instance


def read_active_version(lab, path):
    return Alliance(lab, path).read_json("registry", "status")["active_version"]


@pytest.mark.asan
def test_alliances_activate_after_their_children(lab):
    top, region = Alliance(lab, "/t0"), Alliance(lab, "/t0/r1")
    assert read_active_version(lab, "/t0") == 2
    top.assert_refused("child alliance r0", "alliance", "activate", "--force")
    region.assert_refused("router joined (offline", "alliance", "activate")
    region.assert_refused("replica 0 at", "alliance", "activate", PROTOCOL_VERSION + 1, "--force")
    region.run("alliance", "activate", "--force")
    region.assert_refused(f"below the active version {PROTOCOL_VERSION}", "alliance", "activate", 2)

    for path in reversed(ALLIANCE_PATHS):
        lab.administer(path, "alliance", "activate")
        assert read_active_version(lab, path) == PROTOCOL_VERSION
    lab.wait_until_ready(lab.join("later", REGION, "192.0.2.0/24"))


def test_listings_and_metrics_show_releases_and_offline_routers(lab):
    release = run_zanmere("--version").stdout.split()[-1]
    region = Alliance(lab, REGION)

    def list_offline_routers():
        return {name for name, router in region.read_routers().items() if not router["online"]}

    replicas = region.read_json("registry", "status")["replicas"]
    assert [replica["release"] for replica in replicas] == [release] * 3
    for name in "t0-r0-replica0", "t0-r0-m0":
        metrics = lab.get_node(name).fetch_metrics()
        labels = f'release="{release}",supported_version="{PROTOCOL_VERSION}"'
        assert metrics[f"zanmere_build_info{{{labels}}}"] == 1
        assert [value for series, value in metrics.items()
                if series.startswith("zanmere_active_version")] == [2]
    wait_until(lambda: not list_offline_routers(), "every router is online")

    lab.kill("t0-r0-m0")
    lab.pause("t0-r0-border0")
    wait_until(lambda: list_offline_routers() == {"t0-r0-m0", "t0-r0-border0"},
               "the killed and the paused router are offline")
    assert {router["release"] for router in region.read_routers().values()} == {release}


def test_readmitted_child_with_a_lower_version_is_awaited(lab):
    """The child still has the protected set of its earlier delegation, and its borders forward."""
    child_path = "/t0/r1"
    lab.administer("/t0", "member", "remove", "r1")
    parent_file = Alliance(lab, "/t0").get_descriptor_file()
    wait_until(lambda: not any(node.fetch_metrics().get("zanmere_replica_parent_connected")
                               for node in lab.list_nodes("replica", child_path)),
               "the parent has disconnected the child")
    lab.administer(child_path, "alliance", "attach", parent_file, "--timeout", 4, expected_status=3)
    for path in REGION, "/t0", "/":
        lab.administer(path, "alliance", "activate", "--force")

    attachment = lab.run("attach", child_path, "--timeout", 8, expected_status=3)
    assert "active version must not exceed 2" in attachment.stderr
    addition = lab.administer("/", "prefix", "add", "t0", "192.0.2.0/24", "--timeout", 2,
                              expected_status=3)

    lab.administer(child_path, "alliance", "activate", "--force")
    lab.run("attach", child_path)
    lab.administer("/", "prefix", "add", "t0", "192.0.2.0/24", *parse_retry_options(addition))


def test_lab_up_activates_a_removed_alliance(lab):
    lab.administer("/t0", "member", "remove", "r1")
    lab.down()
    lab.up()

    assert read_active_version(lab, "/t0/r1") == PROTOCOL_VERSION


def test_activation_does_not_approve_an_endpoint_that_a_border_has_set(lab):
    region, border = Alliance(lab, REGION), lab.list_nodes("border", REGION)[0]
    options = ["--outside", "127.200.0.1:443"]
    update_own_router(region, border, *options)

    region.assert_refused(f"router update {border} {' '.join(options)}",
                          "alliance", "activate", "--force")

    region.run("router", "update", border, *options)
    region.run("alliance", "activate", "--force")
