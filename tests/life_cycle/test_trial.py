"""A live network joins on trial, is enforced and leaves, and loses no packet."""

import ipaddress
import shutil

import pytest

from support.administration import Alliance
from support.flows import create_bare_flow, create_flows, create_spoofed_flows
from support.internet import accepts_untagged, create_live_traffic, is_delivered
from support.program import run_zanmere
from support.waiting import wait_until

PREFIXES = ("198.51.100.0/24", "2001:db8:100::/48")
ADDRESS = "198.51.100.1"
REGION = "/t0/r0"


def join_on_trial(lab, *arguments, **options):
    return lab.run("join", "new", "--alliance", REGION, "--trial",
                   *(f"--prefix={prefix}" for prefix in PREFIXES), *arguments, **options)


def read_stage(lab):
    return lab.read_members(REGION)["new"].get("stage", "enforced")


def create_member_traffic(lab):
    """Returns traffic between the new member and each other one, and spoofed packets of those."""
    members = lab.list_nodes("member")
    *others, new = members
    flows = create_flows([pair for other in others for pair in ((new, other), (other, new))])
    flows.append(create_bare_flow(new.outside, "203.0.113.1", ADDRESS, new.name))
    return create_live_traffic(members, flows + create_spoofed_flows(*others[-2:]))


@pytest.mark.asan
def test_member_is_enforced_relaxed_and_leaves_without_loss(federation):
    remote = federation.get_node("t1-r1-m0")
    join_on_trial(federation)
    assert is_delivered(federation, federation.get_node("new").inside, ADDRESS, remote)
    steps = [(("enforce", "new"), "enforced"),
             (("admin", "/t0", "prefix", "relax", *PREFIXES), "trial"),
             (("admin", "/", "prefix", "enforce", "t0"), "enforced"),
             (("leave", "new"), None)]
    assert read_stage(federation) == federation.get_node("new").stage == "trial"
    assert accepts_untagged(federation, ADDRESS, remote)
    for command, expected_stage in steps:
        with create_member_traffic(federation) as traffic:
            federation.run(*command)
            traffic.wait_for_delivery()
        traffic.report.assert_delivered()
        assert accepts_untagged(federation, ADDRESS, remote) == (expected_stage != "enforced")
        assert not expected_stage or read_stage(federation) == expected_stage

    for alliance in ("/", "/t0", REGION):
        assert "198.51.100" not in federation.administer(alliance, "prefix", "list").stdout
    federation.run("leave", "new")
    federation.join("new", REGION, *PREFIXES)
    assert not accepts_untagged(federation, ADDRESS, remote)


def test_router_of_a_departed_member_passes_traffic_after_a_restart_without_registry(federation):
    member, other = federation.list_nodes("member")[:2]
    federation.administer(REGION, "member", "leave", member)
    departure_file = member.data_directory / "departure"
    wait_until(departure_file.exists, f"{member} has stored its departure")
    federation.kill(*federation.list_nodes())
    shutil.copy(departure_file, other.data_directory)

    federation.start(member, other)

    wait_until(lambda: all(federation.get_node(node).drop_counts for node in (member, other)),
               "both routers answer")
    assert accepts_untagged(federation, other.get_address(), member)
    assert not accepts_untagged(federation, federation.get_node("t1-r1-m0").get_address(), other)


def test_steps_wait_for_a_remote_registry_and_lose_nothing(federation):
    replicas = federation.list_nodes("replica", "/t1/r1")
    federation.kill(*replicas)
    assert "saved" in join_on_trial(federation, "--timeout", "6", expected_status=3).stderr
    assert read_stage(federation) == "announced"
    federation.wait_until_ready("new")
    with create_member_traffic(federation) as traffic:
        federation.start(*replicas)
        join_on_trial(federation)
        for command in ("enforce", "leave"):
            federation.pause(*replicas)
            federation.run(command, "new", "--timeout", "3", expected_status=3)
            federation.resume(*replicas)
            federation.run(command, "new")
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_trial_weakens_no_enforced_address(federation):
    remote = federation.get_node("t1-r1-m0")
    federation.join("nested", "/t1/r0", "198.51.100.128/25")
    join_on_trial(federation)
    result = federation.run("join", "delegated", "--alliance", REGION, "--trial",
                            "--prefix", "10.0.200.0/24", expected_status=1)
    assert "already enforced" in result.stderr
    assert accepts_untagged(federation, ADDRESS, remote)
    for address in (federation.get_node("nested").get_address(), "10.0.200.1"):
        assert not accepts_untagged(federation, address, remote)


def test_departure_cuts_off_no_nested_member(federation):
    remote = federation.get_node("t1-r1-m0")
    federation.join("new", REGION, *PREFIXES)
    nested = federation.join("nested", REGION, "198.51.100.128/25")
    federation.wait_until_ready()
    flows = [create_bare_flow(sender.inside, sender.get_address(), receiver.get_address(),
                              receiver.name)
             for sender, receiver in ((nested, remote), (remote, nested))]
    with create_live_traffic([nested, remote], flows) as traffic:
        federation.run("leave", "new")
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()
    protected = map(ipaddress.ip_network, federation.read_registry("/", "--verbose")["protected"])
    assert not any(ipaddress.ip_address(ADDRESS) in network for network in protected)
    assert not accepts_untagged(federation, nested.get_address(), remote)


def test_enforcement_is_refused_while_a_router_passes_until_enrolled(federation):
    def configure_router(text):
        path.write_text(text)
        run_zanmere("config", "reload", path, federation.get_node("new").pid)

    def has_setting():
        return Alliance(federation, REGION).read_members()["new"]["routers"][0][
            "pass_until_enrolled"]

    join_on_trial(federation)
    path = federation.get_config_path("new")
    original_text = path.read_text()
    configure_router(original_text.replace("_until_enrolled = false", "_until_enrolled = true"))
    wait_until(has_setting, "the registry has the setting")
    # This returns once the root has the region's reports.
    federation.administer(REGION, "prefix", "relax", "new")
    for alliance in (REGION, "/t0", "/"):
        Alliance(federation, alliance).assert_refused("pass_until_enrolled", "prefix", "enforce",
                                                      PREFIXES[0])
    configure_router(original_text)
    federation.run("enforce", "new")


def test_departed_router_passes_traffic_only_on_the_statement_of_its_registry(federation):
    join_on_trial(federation)
    router = federation.get_node("new")
    federation.administer(REGION, "member", "leave", "new", "--idempotency-key", "first")
    federation.administer(REGION, "member", "leave", "new", "--idempotency-key", "first")
    source = federation.get_node("t1-r1-m0").get_address()
    replicas = federation.list_nodes("replica", REGION)
    federation.kill(router, *replicas)
    shutil.rmtree(router.data_directory)
    federation.start(router)
    wait_until(lambda: federation.get_node(router).ready is not None, "the router answers")
    assert not accepts_untagged(federation, source, router)
    federation.start(*replicas)
    wait_until(lambda: accepts_untagged(federation, source, router), "the router passes traffic")
    status = run_zanmere("router", "status", federation.get_config_path(router)).stdout
    assert "all traffic passes untagged" in status


@pytest.mark.parametrize("origin, target", [("/", "/a/b/c/d"), ("/a/b/c/d", "/a"), ("/", "/")])
def test_life_cycle_works_at_any_depth(lab, tmp_path, origin, target):
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n"
                    f"{origin},near,10.1.0.0/16\n{target},far,10.2.0.0/16\n")
    lab.up("--members", path, "--borders", "1")
    lab.run("join", "new", "--alliance", origin, "--prefix", PREFIXES[0], "--trial")
    near, far, new = members = lab.list_nodes("member")
    flow = create_bare_flow(near.inside, near.get_address(), ADDRESS, new.name)
    with create_live_traffic(members, [flow._replace(other_receivers=(far.name,))]) as traffic:
        lab.run("enforce", new)
        for receiver in (far, new):
            lab.run("transfer", PREFIXES[0], "--to", receiver)
        lab.run("leave", new)
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()
    assert lab.read_registry("/", "--verbose")["protected"] == ["10.1.0.0/16", "10.2.0.0/16"]
