"""A network with live traffic follows the procedures of docs/life-cycle.md."""

import contextlib
import json
import signal
import time
import uuid
from types import SimpleNamespace

import pytest

from carrier.alliances import list_public_files
from carrier.gateways import DEVICE_SETTINGS
from carrier.host_traffic import (HostSender, HostTraffic, Route, TcpConnection, create_flow,
                                  create_forbidden_flows, create_two_way_flows)
from carrier.network import VERSIONS, enable_forwarding
from support.program import run_zanmere
from support.promises import LEASE_S

# How long the traffic runs after each procedure.
OBSERVATION_S = 1
WAITING_TIMEOUT_S = 2


@pytest.fixture
def federation(testbed):
    """Two regions with a member each, a dead router, and a network that has not joined yet.

    The network's traffic passes `spare_gateway`, which is still an ordinary IP router.
    """
    west_region, east_region = testbed.build_hierarchy()
    alpha = testbed.add_site("alpha", testbed.west)
    beta, dead = (testbed.add_site(name, testbed.east) for name in ("beta", "dead"))
    west_region.enrol(alpha)
    east_region.enrol(beta, dead)
    dead.gateway.router.kill()
    site = testbed.add_site("joiner", testbed.west, testbed.west)
    for gateway in site.gateways:
        enable_forwarding(gateway.host)
    gateway, spare_gateway = site.gateways
    site.route_through(spare_gateway)
    site.gateways = [gateway]
    return SimpleNamespace(west_region=west_region, east_region=east_region, alpha=alpha, beta=beta,
                           site=site, spare_gateway=spare_gateway,
                           non_member=testbed.add_host("non-member", testbed.east))


@contextlib.contextmanager
def run_live_traffic(federation):
    """Fails unless the network keeps its connections and loses less than P2 allows."""
    host = federation.site.host
    partners = federation.alpha.host, federation.beta.host, federation.non_member
    flows = [flow for partner in partners for flow in create_two_way_flows(host, partner)]
    with HostTraffic(flows) as traffic, contextlib.ExitStack() as stack:
        for partner in partners:
            for version in VERSIONS:
                stack.enter_context(TcpConnection(host, partner, version))
        yield traffic
        time.sleep(OBSERVATION_S)
    traffic.assert_delivered()


def send_spoofed_packets(federation, traffic):
    """Spoofs the network at members and members at the network, until the result is stopped."""
    host = federation.site.host
    return traffic.start_sender(HostSender([
        flow for member in (federation.alpha.host, federation.beta.host)
        for receiver, victim in ((member, host), (host, member))
        for flow in create_forbidden_flows(federation.non_member, receiver, victim.addresses)]))


def join_on_trial(site, region):
    site.configure_routers(pass_until_enrolled=True)
    site.start_routers(region)
    site.gateway.router.wait_until_started()
    site.route_through(site.gateway)
    time.sleep(OBSERVATION_S)
    region.add_member(site, "--trial")
    time.sleep(OBSERVATION_S)


def enforce_prefixes(site, region):
    site.configure_routers(pass_until_enrolled=False)
    site.gateway.router.reload_config()
    region.administer("prefix", "enforce", site)


def move_to_region(site, old_region, new_region, new_gateway):
    old_gateway, site.gateways = site.gateway, [new_gateway]
    site.start_routers(new_region)
    new_region.administer("member", "add", site,
                          *list_public_files("--router", [new_gateway.router]))
    for alliance, participant in new_region.list_delegations():
        alliance.administer("prefix", "transfer", participant, *site.prefixes)
    new_region.administer("prefix", "transfer", site, *site.prefixes, "--prepare")
    site.wait_until_ready()
    site.route_through(new_gateway)
    time.sleep(OBSERVATION_S)
    new_region.administer("prefix", "transfer", site, *site.prefixes)
    old_region.administer("member", "remove", site)
    old_gateway.router.kill(signal.SIGTERM)
    old_gateway.tear_down()
    time.sleep(OBSERVATION_S)


def leave_federation(site, region, native_gateway):
    region.administer("member", "leave", site)
    time.sleep(OBSERVATION_S)
    site.route_through(native_gateway)
    time.sleep(OBSERVATION_S)
    site.gateway.router.kill(signal.SIGTERM)


def release_prefixes(site, region):
    delegations = region.list_delegations()
    for alliance, participant in delegations:
        alliance.administer("prefix", "remove", participant, *site.prefixes)
    for prefix in site.prefixes:
        delegations[0][0].administer("prefix", "release", prefix)


def test_network_joins_enforces_moves_and_leaves_without_loss(federation):
    site, old_region, new_region = federation.site, federation.west_region, federation.east_region
    old_gateway = site.gateway

    with run_live_traffic(federation) as traffic:
        join_on_trial(site, old_region)
        enforce_prefixes(site, old_region)
        spoofer = send_spoofed_packets(federation, traffic)
        move_to_region(site, old_region, new_region, federation.spare_gateway)
        spoofer.stop()
        time.sleep(OBSERVATION_S)
        leave_federation(site, new_region, old_gateway)
        release_prefixes(site, new_region)


def test_steps_wait_for_a_remote_registry_and_lose_nothing(federation, monkeypatch):
    site, region = federation.site, federation.west_region
    administer = region.administer

    def administer_during_outage(*arguments):
        arguments += "--idempotency-key", uuid.uuid4()
        for replica in federation.east_region.replicas:
            replica.send_signal(signal.SIGSTOP)
        # The end of the registry's leases must not complete a step either.
        timeout_s = WAITING_TIMEOUT_S + (LEASE_S if "enforce" in arguments else 0)
        administer(*arguments, timeout_s=timeout_s, expected_status=3)
        for replica in federation.east_region.replicas:
            replica.send_signal(signal.SIGCONT)
        administer(*arguments)

    monkeypatch.setattr(region, "administer", administer_during_outage)
    with run_live_traffic(federation):
        join_on_trial(site, region)
        enforce_prefixes(site, region)
        leave_federation(site, region, federation.spare_gateway)


def test_forwarding_host_becomes_a_gateway_in_place_and_back_without_loss(federation):
    site, region, gateway = federation.site, federation.west_region, federation.site.gateway
    site.route_through(gateway)
    site.configure_routers(pass_until_enrolled=True, **DEVICE_SETTINGS)
    gateway.router.settings["alliance_file"] = region.descriptor_path

    with run_live_traffic(federation):
        gateway.router.start()
        gateway.router.wait_until_started()
        gateway.set_up()
        region.add_member(site, "--trial")
        region.administer("member", "leave", site)
        gateway.run_setup_command("--undo")


def test_forgotten_site_is_found_on_trial_and_passes_once_shared(federation):
    site, region = federation.site, federation.west_region
    receiver, forgotten = federation.alpha, federation.beta
    subnets = site.get_subnets(200)
    addresses = {subnet.version: str(subnet[1]) for subnet in subnets}
    forgotten.configure_routers(customer_prefixes=subnets)
    forgotten.gateway.router.reload_config()

    with HostTraffic([create_flow(Route(forgotten.host, receiver.host, *item))
                      for item in addresses.items()]) as traffic:
        join_on_trial(site, region)
        top = run_zanmere("router", "top", "--json", receiver.gateway.router.config_path)
        assert {row["prefix"] for row in json.loads(top.stdout)["would_drop"]["sources"]} == {
            str(subnets[0]), str(site.prefixes[1])}
        for alliance, participant in [*federation.east_region.list_delegations(),
                                      (federation.east_region, forgotten)]:
            alliance.administer("prefix", "share", participant, *subnets)
        enforce_prefixes(site, region)
        traffic.start_sender(HostSender(
            create_forbidden_flows(federation.non_member, receiver.host, addresses)
            + create_forbidden_flows(forgotten.host, receiver.host, site.host.addresses)))
        time.sleep(2 * OBSERVATION_S)

    traffic.assert_delivered()
