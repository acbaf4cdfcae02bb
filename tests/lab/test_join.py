"""Adding members and whole alliances to a running lab."""

import ipaddress
import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.flows import create_flows
from support.mesh import assert_mesh_delivers
from support.traffic import Traffic
from support.waiting import wait_until

PORTABLE_PREFIXES = ("198.51.100.0/24", "2001:db8:100::/48")


@pytest.fixture
def federation(lab):
    lab.up("--shape", "2x1x1", "--borders", "1")
    return lab


def read_registries(lab, alliances=("/", "/t0", "/t0/r0", "/t1", "/t1/r0")):
    return [lab.read_registry(alliance) for alliance in alliances]


def run_join(lab, name, alliance, *arguments, **options):
    return lab.run("join", name, "--alliance", alliance, *arguments, **options)


def test_fifty_concurrent_joins_get_disjoint_prefixes_and_write_one_registry(federation):
    other_alliances = ("/", "/t0", "/t1", "/t1/r0")
    expected = read_registries(federation, other_alliances)
    with ThreadPoolExecutor(50) as executor:
        list(executor.map(lambda index: run_join(federation, f"new{index}", "/t0/r0"), range(50)))
    federation.wait_until_ready()

    members = federation.list_nodes("member")
    networks = [ipaddress.ip_network(prefix) for member in members for prefix in member.prefixes]
    assert len(networks) == 2 * 52
    assert not any(left.overlaps(right) for left, right in itertools.combinations(networks, 2))
    assert read_registries(federation, other_alliances) == expected
    assert_mesh_delivers(members[:3] + members[-2:])


@pytest.mark.parametrize("names, arguments", [
    (("same", "same"), ()), (("first", "second"), ("--prefix", PORTABLE_PREFIXES[0]))])
def test_one_of_two_conflicting_joins_succeeds(federation, names, arguments):
    def get_status(name, alliance):
        return run_join(federation, name, alliance, *arguments, expected_status=None).returncode

    alliances = ("/t0/r0", "/t1/r0")
    with ThreadPoolExecutor() as executor:
        assert sorted(executor.map(get_status, names, alliances)) == [0, 1]
    registries = read_registries(federation, alliances)
    assert sorted(len(registry["members"]) for registry in registries) == [1, 2]


@pytest.mark.asan
def test_longest_match_holds_for_prefixes_inside_the_block_of_another_alliance(federation):
    federation.join("nested", "/t1/r0", "10.16.65.0/24", "fd00:0:1041::/48")
    federation.join("covering", "/t0/r0", "10.16.64.0/20", "fd00:0:1040::/44")
    federation.join("innermost", "/t0/r0", "10.16.65.128/25", "fd00:0:1041:8000::/49")
    assert_mesh_delivers(federation.list_nodes("member"))


def test_refused_join_leaves_nothing_behind(federation):
    federation.join("adjacent", "/t1/r0", "10.16.1.0/24")

    def describe_lab():
        return ([registry["members"] for registry in read_registries(federation)],
                sorted(federation.directory.glob("*/*")), sorted(federation.directory.iterdir()),
                (federation.directory / "manifest").read_bytes())

    expected = describe_lab()
    for prefix in ("10.16.0.0/24", "10.16.0.0/23", "10.16.0.0/16"):
        result = run_join(federation, "new", "/t0/r0", "--prefix", PORTABLE_PREFIXES[0],
                          "--prefix", prefix, expected_status=1)
        assert prefix in result.stderr
        assert describe_lab() == expected


def test_unreachable_alliance_delays_only_new_address_space(federation):
    replicas = federation.list_nodes("replica", "/t1/r0")
    federation.pause(*replicas)
    result = run_join(federation, "portable", "/t0/r0", "--prefix", PORTABLE_PREFIXES[0],
                      "--timeout", "8", expected_status=1)
    assert "/t1/r0" in result.stderr
    run_join(federation, "delegated", "/t0/r0")
    names = {member["name"] for member in federation.read_registry("/t0/r0")["members"]}
    assert names == {"t0-r0-m0", "delegated"}

    federation.resume(*replicas)
    federation.join("portable", "/t0/r0", *PORTABLE_PREFIXES)
    assert_mesh_delivers(federation.list_nodes("member"))


def test_killed_join_keeps_its_reservation_until_it_is_repeated(federation):
    replicas = federation.list_nodes("replica", "/t1/r0")
    federation.pause(*replicas)
    with pytest.raises(subprocess.TimeoutExpired):
        run_join(federation, "new", "/t0/r0", *(f"--prefix={item}" for item in PORTABLE_PREFIXES),
                 timeout=10)
    federation.resume(*replicas)

    for name in ("new", "other"):
        result = run_join(federation, name, "/t1/r0", "--prefix", PORTABLE_PREFIXES[0],
                          expected_status=1)
        assert "unfinished" in result.stderr
    federation.join("new", "/t0/r0", *PORTABLE_PREFIXES)
    assert_mesh_delivers(federation.list_nodes("member"))


def test_removed_member_joins_another_alliance_with_its_prefixes(federation):
    member = federation.get_node("t0-r0-m0")
    federation.administer(member.alliance, "member", "remove", member)
    assert federation.join(member.name, "/t1/r0", *member.prefixes).alliance == "/t1/r0"
    assert_mesh_delivers(federation.list_nodes("member"))


def test_rejoin_around_a_nested_prefix_needs_no_other_registry(federation):
    federation.join("outer", "/t0/r0", PORTABLE_PREFIXES[0])
    federation.join("nested", "/t1/r0", "198.51.100.128/25")
    federation.administer("/t0/r0", "member", "remove", "outer")
    federation.pause(*(replica for replica in federation.list_nodes("replica")
                       if replica.alliance != "/t0/r0"))
    federation.join("outer", "/t0/r0", PORTABLE_PREFIXES[0])


def test_alliance_without_free_space_gets_a_new_delegation(lab, write_members_file):
    lab.up("--members", write_members_file(["/", "/a/b"]), "--borders", "1")
    lab.join("upper", "/")
    lab.join("lower", "/a/b")
    assert_mesh_delivers(lab.list_nodes("member"))


def test_region_is_attached_removed_and_attached_again_under_load(federation, write_members_file):
    members = federation.list_nodes("member")
    observer = federation.join("observer", "/t1/r0")
    with Traffic(members) as traffic:
        federation.run("attach", "/t0/new", "--members", write_members_file(["/t0/new"] * 2))
        region = federation.list_nodes("member", "/t0/new")
        assert_mesh_delivers([*region, observer])

        federation.administer("/t0", "member", "remove", "new")
        border, = federation.list_nodes("border", "/t0/new")
        wait_until(lambda: not border.is_ready(), "the region's border has learnt of the removal")
        flows = create_flows([(region[0], observer), (observer, region[0])])
        flows = [flow._replace(receiver=None) for flow in flows] + create_flows([region])
        with Traffic([*region, observer], flows) as isolated_traffic:
            isolated_traffic.wait_for_delivery()
        isolated_traffic.report.assert_delivered()

        federation.run("attach", "/t0/new")
        assert_mesh_delivers([*region, observer])
    traffic.report.assert_delivered()
