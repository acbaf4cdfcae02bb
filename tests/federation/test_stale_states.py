"""A router's verdicts on bare packets depend on no outdated state."""

import shutil
import signal
import time

import pytest

from support.administration import Alliance, create_identity
from support.known_issues import check_no_spoofing
from support.node import format_endpoint
from support.packets import build_udp_packet
from support.program import run_zanmere
from support.promises import MEMBERSHIP_DEADLINE_S, RECOVERY_DEADLINE_S
from support.verdicts import (assert_dropped, assert_passed, build_udp_packets, count_delivered,
                              reload_member_settings)
from support.waiting import DEFAULT_TIMEOUT_S, wait_until

REGION = "/t0/r0"
NON_MEMBER_ADDRESS = "198.18.0.1"
UNREGISTERED_ADDRESS = "203.0.113.5"
DNS_PORT = 53
RIP_PORT = 520
REVOKED_CAUSE = "has not learned that it is revoked"


def wait_for_unready_reason(router, reason):
    wait_until(lambda: reason in router.fetch_page("/readyz")[1], f"{router} reports {reason=}")


def test_removed_router_does_not_take_a_later_member_for_a_non_member(lab):
    lab.up("--shape", "1x1x3")
    removed = lab.list_nodes("member")[0]
    lab.administer(REGION, "member", "remove", removed, "--timeout", DEFAULT_TIMEOUT_S)
    wait_for_unready_reason(removed, "removed")
    joiner = lab.join("joiner", REGION, "198.51.100.0/24")

    assert_dropped(removed, removed.outside,
                   build_udp_packets(joiner.get_address(), removed.get_address()), "no_lease")
    assert_passed(removed.inside, removed.upstream,
                  build_udp_packets(removed.get_address(), NON_MEMBER_ADDRESS))
    reload_member_settings(lab, removed, deliver_bare_without_lease=True)
    assert_passed(removed.outside, removed.deliver,
                  build_udp_packets(NON_MEMBER_ADDRESS, removed.get_address()))


@pytest.mark.parametrize("is_cut_off, has_new_key", [(False, False), (True, False), (False, True)])
def test_readded_members_router_validates_a_later_member(
        lab, firewall, tmp_path, is_cut_off, has_new_key):
    lab.up("--shape", "1x1x3")
    member = lab.list_nodes("member")[0]
    firewall.track(member)
    lab.administer(REGION, "member", "remove", member, "--timeout", DEFAULT_TIMEOUT_S)
    wait_for_unready_reason(member, "removed")
    joiner = lab.join("joiner", REGION, "198.51.100.0/24")
    # The quarantine of the member's addresses ends.
    time.sleep(MEMBERSHIP_DEADLINE_S)
    options = "--name", member, "--outside", format_endpoint(*member.outside)
    if has_new_key:
        public_file = create_identity(tmp_path / "identity", "router", *options)
    else:
        public_file = tmp_path / "router.toml"
        run_zanmere("identity", "export", "router",
                    lab.get_config_path(member).with_name("identity"), public_file, *options)
    if is_cut_off:
        firewall.isolate(member)

    lab.administer(REGION, "member", "add", member, "--router", public_file,
                   "--prefix", member.prefixes[0], "--timeout", DEFAULT_TIMEOUT_S)

    assert_dropped(member, member.outside,
                   build_udp_packets(joiner.get_address(), member.get_address()),
                   "no_lease", "missing_tag")


def test_provider_without_a_lease_keeps_its_own_sources_from_its_customer(lab, firewall):
    lab.up("--shape", "1x1x4")
    provider, customer, *_ = lab.list_nodes("member")
    reload_member_settings(lab, provider,
                           customer_prefixes=[*customer.prefixes, f"{customer.outside[0]}/32"])
    firewall.track(provider)
    lab.administer(REGION, "prefix", "relax", customer, "--timeout", DEFAULT_TIMEOUT_S)
    firewall.isolate(provider)
    lab.administer(REGION, "prefix", "enforce", customer, "--timeout", DEFAULT_TIMEOUT_S)
    wait_for_unready_reason(provider, "no lease")

    assert_dropped(provider, provider.outside,
                   build_udp_packets(provider.get_address(), customer.get_address()), "no_lease")

    lab.administer(REGION, "prefix", "add", provider, "10.0.200.0/24",
                   "--timeout", DEFAULT_TIMEOUT_S)
    # Its outdated state gives the first source no owner, and the second can become its own too.
    packets = [build_udp_packet(source, customer.get_address(), destination_port=port)
               for source in ("10.0.200.1", NON_MEMBER_ADDRESS) for port in (DNS_PORT, RIP_PORT)]
    assert_dropped(provider, provider.outside, packets, "no_lease")
    reload_member_settings(lab, provider, deliver_bare_without_lease=True)
    assert_passed(provider.outside, provider.deliver,
                  build_udp_packets(NON_MEMBER_ADDRESS, customer.get_address()))


def test_provider_without_a_lease_drops_the_source_of_a_customer_that_has_joined(lab, firewall):
    lab.up("--shape", "1x1x2")
    provider = lab.list_nodes("member")[0]
    reload_member_settings(lab, provider, customer_prefixes=["203.0.113.0/24"])
    packets = build_udp_packets(UNREGISTERED_ADDRESS, provider.get_address())
    assert_passed(provider.inside, provider.upstream, packets)
    firewall.track(provider)
    firewall.isolate(provider)

    lab.run("join", "customer", "--alliance", REGION, "--prefix", "203.0.113.0/24",
            "--timeout", DEFAULT_TIMEOUT_S)

    wait_for_unready_reason(provider, "no lease")
    assert_dropped(provider, provider.inside, packets, "no_lease")


def start_enrolling_router(lab, shape="1x1x2"):
    """Returns a member on trial, its second router, and spoofed packets to it."""
    lab.up("--shape", shape, "--borders", 1)
    member, spoofed_member = lab.list_nodes("member")
    router = lab.add_second_router(member)
    lab.wait_until_ready(router)
    lab.administer(REGION, "prefix", "relax", member, "--timeout", DEFAULT_TIMEOUT_S)
    reload_member_settings(lab, router, pass_until_enrolled=True)
    wait_until(lambda: any(record["pass_until_enrolled"] for record in
                           Alliance(lab, REGION).read_members()[member.name]["routers"]),
               "the registry has the setting")
    return member, router, build_udp_packets(spoofed_member.get_address(), member.get_address())


def list_passing_routers(lab, member):
    return Alliance(lab, REGION).read_members()[member.name].get("passing_routers", [])


def enforce_member(lab, member):
    """Returns false if the registry refuses that for a revoked router's setting."""
    result = lab.administer(REGION, "prefix", "enforce", member, "--timeout", DEFAULT_TIMEOUT_S,
                            expected_status=None)
    assert result.returncode == 0 or (result.returncode == 1 and REVOKED_CAUSE in result.stderr)
    return result.returncode == 0


def start_without_registry(lab, router):
    lab.kill(*lab.list_nodes("replica", REGION))
    lab.start(router)
    wait_until(lambda: router.metrics in lab.get_node(router).list_endpoints("tcp"),
               f"{router} serves its metrics")


@pytest.mark.parametrize("fault", ["down", "cut_off"])
def test_enforcement_waits_for_a_router_that_missed_its_revocation(lab, firewall, fault):
    member, router, packets = start_enrolling_router(lab)
    firewall.track(router)
    if fault == "down":
        lab.kill(router, signal_number=signal.SIGTERM)
    else:
        firewall.isolate(router)
    lab.administer(REGION, "router", "revoke", router, "--timeout", DEFAULT_TIMEOUT_S)

    assert not enforce_member(lab, member)
    assert list_passing_routers(lab, member) == [router.name]

    if fault == "down":
        lab.start(router)
    else:
        firewall.remove_rules()
    wait_until(lambda: enforce_member(lab, member), f"{member} is enforced")
    assert_dropped(router, router.outside, packets, "no_lease")


def test_router_learns_of_its_revocation_after_a_recovery(lab, tmp_path):
    member, router, packets = start_enrolling_router(lab)
    region = Alliance(lab, REGION)
    replicas = region.list_nodes("replica")
    region.run("registry", "backup", tmp_path / "backup")
    lab.kill(router, signal_number=signal.SIGTERM)
    region.run("router", "revoke", router, "--timeout", DEFAULT_TIMEOUT_S)
    # A recovery restores the revoked keys of the witnesses that its state still lists.
    region.run("member", "add", "later")
    region.run("seed", "rotate", "--all", "--timeout", DEFAULT_TIMEOUT_S)
    lab.kill(*replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    region.run("registry", "recover", "--backup", tmp_path / "backup",
               "--data-directory", replicas[0].data_directory, "--output", tmp_path / "new.toml")
    shutil.copy(tmp_path / "new.toml", region.get_descriptor_file())
    lab.start(*replicas)
    lab.wait_until_ready(*replicas)

    lab.start(router)

    wait_until(lambda: enforce_member(lab, member), f"{member} is enforced")
    assert_dropped(router, router.outside, packets, "no_lease")


@pytest.mark.parametrize("has_new_name, removes_prefixes_first", [
    (False, False), (True, False), (True, True)])
def test_addresses_behind_a_passing_router_are_not_enforced_after_a_removal(
        lab, firewall, has_new_name, removes_prefixes_first):
    member, router, packets = start_enrolling_router(lab)
    region = Alliance(lab, REGION)
    firewall.track(router)
    firewall.isolate(router)
    if removes_prefixes_first:
        region.run("prefix", "remove", member, *member.prefixes, "--timeout", DEFAULT_TIMEOUT_S)
    region.run("member", "remove", member, "--timeout", DEFAULT_TIMEOUT_S)

    result = region.run("member", "add", "renamed" if has_new_name else member,
                        *(f"--prefix={prefix}" for prefix in member.prefixes),
                        "--timeout", DEFAULT_TIMEOUT_S, expected_status=None)

    if result.returncode != 0:
        assert result.returncode == 1 and REVOKED_CAUSE in result.stderr
    else:
        check_no_spoofing(count_delivered(router.outside, router.deliver, packets))


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_transferred_addresses_are_enforced_once_the_old_router_knows(lab, firewall, is_cut_off):
    member, router, _ = start_enrolling_router(lab, "1x2x1")
    receiver, prefix = lab.list_nodes("member", "/t0/r1")[0], member.prefixes[0]
    firewall.track(router)
    if is_cut_off:
        firewall.isolate(router)
    lab.run("transfer", prefix, "--to", receiver, "--timeout", 3 * DEFAULT_TIMEOUT_S)
    enforcement = receiver.alliance, "prefix", "enforce", receiver, "--idempotency-key", "enforce"

    if is_cut_off:
        lab.administer(*enforcement, "--timeout", RECOVERY_DEADLINE_S, expected_status=3)
        assert lab.read_members(receiver.alliance)[receiver.name]["stage"] == "trial"
        firewall.remove_rules()

    lab.administer(*enforcement, "--timeout", DEFAULT_TIMEOUT_S)
    assert "stage" not in lab.read_members(receiver.alliance)[receiver.name]


def test_addresses_behind_a_passing_router_stay_in_its_alliance(lab):
    member, router, _ = start_enrolling_router(lab, "1x2x1")
    region, parent = Alliance(lab, REGION), Alliance(lab, "/t0")
    lab.kill(router, signal_number=signal.SIGTERM)
    region.run("member", "remove", member, "--timeout", DEFAULT_TIMEOUT_S)
    takeover = ("prefix", "add", "r1", *member.prefixes, "--force", "--timeout", DEFAULT_TIMEOUT_S)

    parent.assert_refused("router forget", *takeover)

    region.run("router", "forget", router)
    parent.run(*takeover)


def test_forgotten_router_does_not_prevent_the_enforcement(lab):
    member, router, _ = start_enrolling_router(lab)
    region = Alliance(lab, REGION)
    region.assert_refused("no revoked router", "router", "forget", router)
    lab.kill(router, signal_number=signal.SIGTERM)
    region.run("router", "revoke", router, "--timeout", DEFAULT_TIMEOUT_S)
    assert not enforce_member(lab, member)

    region.run("router", "forget", router)

    assert enforce_member(lab, member)


def test_revocation_ends_pass_until_enrolled(lab):
    member, router, packets = start_enrolling_router(lab)
    lab.administer(REGION, "router", "revoke", router, "--timeout", DEFAULT_TIMEOUT_S)
    wait_until(lambda: not list_passing_routers(lab, member),
               f"the registry has saved the acknowledgement of {router}", RECOVERY_DEADLINE_S)
    assert enforce_member(lab, member)

    wait_for_unready_reason(router, "no lease")
    assert_dropped(router, router.outside, packets, "no_lease")
    lab.kill(router, signal_number=signal.SIGTERM)
    start_without_registry(lab, router)
    wait_for_unready_reason(router, "no lease")
    assert_dropped(router, router.outside, packets, "no_lease")


def test_running_router_returns_to_the_rules_of_a_trial(lab):
    lab.up("--shape", "1x1x2")
    member, other_member = lab.list_nodes("member")
    outbound_packets = build_udp_packets(UNREGISTERED_ADDRESS, NON_MEMBER_ADDRESS)
    assert_dropped(member, member.inside, outbound_packets, "source_not_owned")

    lab.administer(REGION, "prefix", "relax", member, "--timeout", DEFAULT_TIMEOUT_S)

    assert_passed(member.inside, member.upstream, outbound_packets)
    inbound_packets = build_udp_packets(NON_MEMBER_ADDRESS, UNREGISTERED_ADDRESS)
    assert_passed(member.outside, member.deliver, inbound_packets)
    reload_member_settings(lab, member, pass_until_enrolled=True)
    lab.wait_until_ready(member)
    lab.set_clock_offset(member, 5000)
    # Unlike the signal, the command waits for the router.
    reload_member_settings(lab, member)
    assert_passed(member.inside, member.upstream,
                  build_udp_packets(member.get_address(), other_member.get_address()))
