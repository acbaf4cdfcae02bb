"""The command line of zanmere-gateway."""

import signal
import time

import pytest

from carrier.gateways import SETUP_COMMAND
from carrier.host_traffic import (HostTraffic, check_flows, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import enable_forwarding
from support.waiting import wait_until


def read_configuration(host):
    return host.run("sh", "-ec", """ls /sys/class/net; ip rule; ip -6 rule; nft list tables
        ip xfrm policy; ip xfrm policy getdefault; sysctl --all --pattern 'forw|accept_ra$'""")


def test_refused_command_changes_nothing(testbed):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    gateway.host.run("ip", "link", "add", "bridge0", "type", "bridge")
    gateway.host.run("ip", "link", "add", "port0", "master", "bridge0", "type", "veth",
                     "peer", 'a"b')
    # The set-up fails after it has created the first device.
    gateway.host.run("ip", "link", "add", "zm-upstream", "type", "bridge")
    inside = gateway.downlink.name
    expected = read_configuration(gateway.host)

    for arguments, message in [
            ([], "expected either the links or one option"),
            ([inside], "requires UPSTREAM_LINKS"),
            ([inside, "uplink", "--undo"], "expected either the links or one option"),
            ([inside, "uplink,missing", "root"], 'there is no link "missing"'),
            ([inside, inside, "root"], "cannot be both"),
            (["lo", "uplink", "root"], "lo cannot be"),
            (["port0", "uplink", "root"], "is a port of a bridge"),
            (['a"b', "uplink", "root"], "without quotes"),
            ([inside, "uplink", "missing"], 'there is no user "missing"'),
            ([inside, "uplink", "root"], "zm-upstream exists and is not"),
            ([inside, "uplink", "--interior", inside], "is not among UPSTREAM_LINKS"),
            (["--remove", inside], "no gateway is set up"),
            (["--status"], "no gateway is set up")]:
        with pytest.raises(AssertionError, match=message):
            gateway.run_setup_command(*arguments)
        assert read_configuration(gateway.host) == expected


@pytest.mark.parametrize("error_name", ["ENOSYS", "EINVAL"])
def test_kernel_without_the_bpf_features_is_refused(testbed, error_name):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    enable_forwarding(gateway.host)
    expected = read_configuration(gateway.host)

    with pytest.raises(AssertionError, match="need Linux 6.1 or later with CONFIG_BPF_SYSCALL"):
        # LeakSanitizer does not work under ptrace.
        gateway.host.run("strace", "--output=/dev/null", f"--inject=bpf:error={error_name}",
                         "--env=ASAN_OPTIONS=detect_leaks=0", SETUP_COMMAND, gateway.downlink.name,
                         gateway.uplink.name, "root")

    assert read_configuration(gateway.host) == expected
    with pytest.raises(AssertionError, match="no gateway is set up"):
        gateway.run_setup_command("--status")


def test_links_are_added_recreated_and_removed(testbed, pair):
    gateway = pair.beta.gateway
    peer = testbed.network.create_host("peer")

    def connect_peer():
        link = testbed.network.connect(peer, "uplink", gateway.host)
        peer.addresses = link.addresses
        link.add_default_routes()
        gateway.host.run("sysctl", f"net.ipv6.conf.{link.peer.name}.keep_addr_on_down=1")
        link.peer.set_link("down")
        link.peer.set_link("name", "peering.7", "up")

    def check_peer_is_validated():
        check_flows(create_two_way_flows(peer, pair.beta.host)
                    + create_forbidden_flows(peer, pair.beta.host, pair.alpha.host.addresses))

    connect_peer()
    gateway.run_setup_command(gateway.downlink.name, "uplink,peering.7")
    assert "upstream links: peering.7, uplink\n" in gateway.run_setup_command("--status")
    check_peer_is_validated()

    gateway.host.run("ip", "link", "delete", "peering.7")
    connect_peer()
    check_peer_is_validated()

    gateway.run_setup_command("--remove", "peering.7")
    check_flows(pair.create_flows() + create_forbidden_flows(peer, pair.beta.host, peer.addresses))
    with pytest.raises(AssertionError, match="is the last link of its side"):
        gateway.run_setup_command("--remove", "uplink")


def test_only_an_interior_link_admits_the_providers_sources(testbed):
    pair = testbed.prepare_pair()
    provider = pair.beta
    customer = testbed.add_customer("customer", provider)
    pair.enrol()
    pair.alliance.enrol(customer)
    gateway, hosts = customer.gateway, (provider.host, customer.host)
    spoofed_flows = [*create_forbidden_flows(*hosts, pair.alpha.host.addresses),
                     *create_forbidden_flows(*hosts, gateway.downlink.addresses)]

    gateway.run_setup_command(gateway.downlink.name, "uplink", "--interior", "uplink")
    check_flows(spoofed_flows + create_two_way_flows(*hosts))

    gateway.run_setup_command(gateway.downlink.name, "uplink")
    check_flows(spoofed_flows + create_forbidden_flows(*hosts, provider.host.addresses)
                + create_two_way_flows(pair.non_member, customer.host))


def test_forwarding_host_is_converted_and_restored_without_loss(testbed):
    pair = testbed.build_pair()
    gateway = pair.beta.gateway
    gateway.router.kill()
    gateway.run_setup_command("--undo")
    enable_forwarding(gateway.host)
    gateway.router.settings["member"]["deliver_bare_without_lease"] = True
    gateway.router.start()
    wait_until(lambda: "lease" in (gateway.router.config_path.parent / "node.log").read_text(),
               "the router runs without its devices")

    with HostTraffic(create_two_way_flows(pair.non_member, pair.beta.host), 500) as traffic:
        gateway.set_up()
        gateway.router.wait_until_ready()
        time.sleep(0.5)
        gateway.run_setup_command("--undo")
        time.sleep(0.5)

    traffic.assert_delivered()
    assert gateway.router.fetch_metrics()["zanmere_forwarded_packets_total"] > 0
    assert not gateway.router.is_ready()


def test_command_succeeds_before_the_watcher_has_seen_a_new_mtu(testbed):
    gateway = testbed.add_site("alpha", testbed.west).gateway
    gateway.set_up()
    gateway.signal_watcher(signal.SIGKILL)
    gateway.uplink.set_mtu(4000)

    gateway.set_up()

    assert "mtu 4000 qdisc noqueue" in gateway.host.run("ip", "link", "show", "zm-inside")
