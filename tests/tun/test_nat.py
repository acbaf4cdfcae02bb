"""A router validates a packet for the address to which it was sent, whatever NAT makes of that."""

import itertools
import socket
import time

import pytest

from carrier.deliveries import (PORT, connect_neighbor, count_deliveries, receive_datagrams,
                                wait_for_deliveries)
from carrier.host_traffic import (HostTraffic, Route, check_flows, create_flow, open_receiver,
                                  open_sender, open_socket)
from carrier.network import VERSIONS, add_filter, parse_networks
from carrier.test_gateway_addresses import OWN_LINK_NETWORKS
from carrier.test_infrastructure import BGP_PORT
from carrier.testbed import Pair
from support.hosts import Host
from support.node import format_endpoint
from support.waiting import wait_until
from tun.test_translated_fragments import FAMILY_NAMES, PUBLIC_ADDRESSES, add_nat_rule

PACKET_COUNT = 20
CLIENT_PORT, PUBLIC_PORT, SERVICE_PORT = 4500, 5053, 5353
PRIVATE_PREFIXES = parse_networks("192.168.7.0/24", "fd00:7::/64")
PRIVATE_ADDRESSES = {4: "192.168.7.1", 6: "fd00:7::1"}
SO_NO_CHECK = 11
TIMEOUT_S = 5


@pytest.fixture
def private_pair(testbed):
    """The host of beta also has `PRIVATE_ADDRESSES`, for which its router passes any source."""
    pair = testbed.prepare_pair()
    pair.beta.configure_routers(customer_prefixes=PRIVATE_PREFIXES)
    pair.enrol()
    for prefix in PRIVATE_PREFIXES:
        pair.beta.host.run("ip", "address", "add", PRIVATE_ADDRESSES[prefix.version], "dev", "lo")
        pair.beta.gateway.downlink.add_route(prefix)
    return pair


def add_rule(gateway, version, hook, rule):
    priority = "dstnat" if hook == "prerouting" else "srcnat"
    add_nat_rule(gateway.host, hook, priority, rule, FAMILY_NAMES[version])


def send_datagrams(sender, version, source, destination, source_port=0):
    """Every second datagram is fragmented, and every third one over IPv4 has no checksum."""
    with open_sender(sender, version, source, source_port) as sending_socket:
        for index in range(PACKET_COUNT):
            sending_socket.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, index % 3 == 0)
            sending_socket.sendto(bytes(3000 if index % 2 else 100), destination)
            time.sleep(0.005)


def check_validation(pair, version, address, receiver):
    with open_receiver(receiver, SERVICE_PORT) as receiving_socket:
        for owner, expected_count in (pair.non_member, PACKET_COUNT), (pair.alpha.host, 0):
            send_datagrams(pair.non_member, version, owner.addresses[version],
                           (address, PUBLIC_PORT))
            assert len(receive_datagrams(receiving_socket, expected_count)) == expected_count


def check_tcp_connection(client, client_address, server, server_address, public_endpoint):
    family = socket.AF_INET6 if ":" in client_address else socket.AF_INET
    with open_socket(server, family) as listener, open_socket(client, family) as connector:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((server_address, SERVICE_PORT))
        listener.listen()
        listener.settimeout(TIMEOUT_S)
        connector.settimeout(TIMEOUT_S)
        connector.bind((client_address, 0))
        connector.connect(public_endpoint)
        with listener.accept()[0] as connection:
            connection.settimeout(TIMEOUT_S)
            for sender, receiver in [(connector, connection), (connection, connector)] * 2:
                sender.sendall(bytes(10_000))
                with receiver.makefile("rb") as stream:
                    assert stream.read(10_000) == bytes(10_000)


def check_icmp(client, version, client_address, closed_endpoint):
    with open_sender(client, version, client_address) as client_socket:
        client_socket.connect(closed_endpoint)
        client_socket.settimeout(TIMEOUT_S)
        client_socket.send(b"request")
        with pytest.raises(ConnectionRefusedError):
            client_socket.recv(1)
    assert " 5 received" in client.run("ping", "-nq", "-c", 5, "-i", 0.05,
                                       "-I", client_address, closed_endpoint[0])


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("is_host_address", [False, True])
def test_port_forwarding_admits_no_spoofed_packet(private_pair, is_host_address, version):
    pair, gateway = private_pair, private_pair.beta.gateway
    server_address = PRIVATE_ADDRESSES[version]
    service = format_endpoint(server_address, SERVICE_PORT)
    address = (gateway.downlink.addresses if is_host_address else PUBLIC_ADDRESSES)[version]
    match = f"iifname {gateway.uplink.name} {FAMILY_NAMES[version]} daddr {address}"
    for rule in f"meta l4proto {{ tcp, udp }} dnat to {service}", f"dnat to {server_address}":
        add_rule(gateway, version, "prerouting", f"{match} {rule}")
    add_filter(gateway.host, "forward", "ct state invalid drop")

    check_validation(pair, version, address, pair.beta.host)

    for client in pair.non_member, pair.alpha.host:
        check_tcp_connection(client, client.addresses[version], pair.beta.host, server_address,
                             (address, PUBLIC_PORT))
        check_icmp(client, version, client.addresses[version], (address, PUBLIC_PORT))


def check_exchange(client, version, public_endpoint, server, server_address):
    """Returns the address from which the server has received the request."""
    with (open_sender(server, version, server_address, SERVICE_PORT) as server_socket,
          open_sender(client, version, client.addresses[version], CLIENT_PORT) as client_socket):
        for end in server_socket, client_socket:
            end.settimeout(TIMEOUT_S)
        client_socket.connect(public_endpoint)
        client_socket.send(b"request")
        source = server_socket.recvfrom(100)[1]
        server_socket.sendto(b"reply", source)
        assert client_socket.recv(100) == b"reply"
        return source[0]


def test_spoofed_packet_and_inner_source_nat_leave_port_forwarding_intact(private_pair):
    pair, gateway = private_pair, private_pair.beta.gateway
    for version, family in FAMILY_NAMES.items():
        endpoint, address = (PUBLIC_ADDRESSES[version], PUBLIC_PORT), PRIVATE_ADDRESSES[version]
        add_rule(gateway, version, "prerouting", f"{family} daddr {endpoint[0]} udp dport "
                 f"{PUBLIC_PORT} dnat to {format_endpoint(address, SERVICE_PORT)}")
        add_rule(gateway, version, "postrouting", f"oifname {gateway.downlink.name} {family} "
                 f"saddr {pair.non_member.addresses[version]} masquerade")
        send_datagrams(pair.non_member, version, pair.alpha.host.addresses[version], endpoint,
                       CLIENT_PORT)

        sources = [check_exchange(client, version, endpoint, pair.beta.host, address)
                   for client in (pair.alpha.host, pair.non_member)]

        assert sources == [pair.alpha.host.addresses[version], gateway.downlink.addresses[version]]


def build_pair(testbed, uplink_networks):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, uplink_networks=uplink_networks)
    pair = Pair(testbed.create_alliance("federation", testbed.west), alpha, beta,
                testbed.add_host("non-member", testbed.west))
    pair.enrol()
    return pair


def test_redirect_on_an_own_upstream_address_admits_no_spoofed_packet(testbed):
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    client, gateway = pair.non_member, pair.beta.gateway
    for version, address in gateway.uplink.addresses.items():
        add_rule(gateway, version, "prerouting", "meta l4proto { tcp, udp } "
                 f"th dport {PUBLIC_PORT} redirect to :{SERVICE_PORT}")

        check_validation(pair, version, address, gateway.host)

        check_exchange(client, version, (address, PUBLIC_PORT), gateway.host, address)
        check_tcp_connection(client, client.addresses[version], gateway.host, address,
                             (address, PUBLIC_PORT))


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("uplink_networks, public_owner, server_owner", [
    (OWN_LINK_NETWORKS, "uplink", "uplink"), (OWN_LINK_NETWORKS, "site", "uplink"),
    (None, "site", "uplink"), (None, "downlink", "downlink")])
def test_destination_nat_to_a_local_port_serves_all_genuine_clients(
        testbed, uplink_networks, public_owner, server_owner, version):
    pair = build_pair(testbed, uplink_networks)
    gateway = pair.beta.gateway
    owners = {"site": pair.beta.host, "uplink": gateway.uplink, "downlink": gateway.downlink}
    address, server_address = (owners[name].addresses[version]
                               for name in (public_owner, server_owner))
    endpoint = address, PUBLIC_PORT
    add_rule(gateway, version, "prerouting", f"meta l4proto {{ tcp, udp }} th dport {PUBLIC_PORT} "
             f"dnat to {format_endpoint(server_address, SERVICE_PORT)}")
    for hook in "forward", "input":
        add_filter(gateway.host, hook, "ct state invalid drop")

    check_validation(pair, version, address, gateway.host)

    send_datagrams(pair.non_member, version, pair.alpha.host.addresses[version], endpoint,
                   CLIENT_PORT)
    for client in pair.non_member, pair.alpha.host:
        client_address = client.addresses[version]
        assert check_exchange(client, version, endpoint, gateway.host,
                              server_address) == client_address
        check_tcp_connection(client, client_address, gateway.host, server_address, endpoint)
        check_refusal(client, client_address, address)


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("link_name", ["uplink", "downlink"])
def test_local_service_behind_nat_discovers_the_path_mtu(testbed, link_name, version):
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    gateway, client, transit = pair.beta.gateway, pair.non_member, testbed.west.host
    address = getattr(gateway, link_name).addresses[version]
    client_address = client.addresses[version]
    add_rule(gateway, version, "prerouting",
             f"tcp dport {PUBLIC_PORT} dnat to {format_endpoint(address, SERVICE_PORT)}")
    add_filter(gateway.host, "input", "ct state invalid drop")
    route = transit.run("ip", "route", "get", client_address).split()
    transit.run("ip", "route", "add", client_address, "dev", route[route.index("dev") + 1],
                "mtu", "lock", 1300)

    check_tcp_connection(client, client_address, gateway.host, address, (address, PUBLIC_PORT))


def test_routing_session_behind_nat_needs_no_router(testbed):
    gateway = build_pair(testbed, OWN_LINK_NETWORKS).beta.gateway
    neighbor = gateway.uplink.peer
    for version, address in gateway.uplink.addresses.items():
        add_rule(gateway, version, "prerouting",
                 f"tcp dport {BGP_PORT} dnat to {format_endpoint(address, SERVICE_PORT)}")
    gateway.router.kill()

    for version, address in gateway.uplink.addresses.items():
        check_tcp_connection(neighbor.host, neighbor.addresses[version], gateway.host, address,
                             (address, BGP_PORT))


def test_local_service_behind_nat_gets_a_tag_on_trial(testbed):
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    gateway = pair.beta.gateway
    address = gateway.uplink.addresses[4]
    pair.alliance.administer("prefix", "relax", pair.beta.name)
    add_rule(gateway, 4, "prerouting", f"udp dport {PUBLIC_PORT} dnat to {address}:{SERVICE_PORT}")
    add_filter(testbed.west.host, "forward", f"ip daddr {pair.alpha.host.addresses[4]} drop")

    for client in pair.alpha.host, pair.non_member:
        check_exchange(client, 4, (address, PUBLIC_PORT), gateway.host, address)


def test_nat_to_the_loopback_address_follows_the_setting_of_the_upstream_link(testbed):
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    gateway = pair.beta.gateway
    gateway.host.run("sysctl", f"net.ipv4.conf.{gateway.uplink.name}.route_localnet=1")
    add_rule(gateway, 4, "prerouting", f"udp dport {PUBLIC_PORT} dnat to 127.0.0.1:{SERVICE_PORT}")

    for client in pair.non_member, pair.alpha.host:
        check_exchange(client, 4, (gateway.uplink.addresses[4], PUBLIC_PORT), gateway.host,
                       "127.0.0.1")


@pytest.mark.parametrize("version", VERSIONS)
def test_nat_leads_between_a_native_and_a_guarded_address(pair, version):
    gateway, inside_client = pair.beta.gateway, pair.beta.host
    native, guarded = gateway.uplink.addresses[version], gateway.downlink.addresses[version]
    for address, server_address in (native, guarded), (guarded, native):
        add_rule(gateway, version, "prerouting", f"{FAMILY_NAMES[version]} daddr {address} tcp "
                 f"dport {PUBLIC_PORT} dnat to {format_endpoint(server_address, SERVICE_PORT)}")

    check_tcp_connection(inside_client, inside_client.addresses[version], gateway.host, native,
                         (guarded, PUBLIC_PORT))
    for client in pair.non_member, pair.alpha.host:
        check_tcp_connection(client, client.addresses[version], gateway.host, guarded,
                             (native, PUBLIC_PORT))


def test_nat_to_a_native_address_admits_no_spoofed_packet(testbed, pair):
    gateway, (prefix,) = pair.beta.gateway, parse_networks("10.77.0.1")
    link = connect_neighbor(testbed, gateway)
    neighbor = Host(link.host.namespace, link.addresses.values())
    gateway.host.run("ip", "address", "add", prefix, "dev", "lo")
    gateway.uplink.peer.add_route(prefix)
    gateway.upstream.announce_prefix(prefix)
    enforced, unprotected, management = (
        Host(gateway.host.namespace, [address])
        for address in (PUBLIC_ADDRESSES[4], prefix[0], link.peer.addresses[4]))
    add_rule(gateway, 4, "prerouting", f"udp dport {PORT} dnat to {gateway.uplink.addresses[4]}")
    for ends in (pair.alpha.host, enforced), (pair.non_member, unprotected), (neighbor, management):
        wait_for_deliveries(*ends, count=5)
    source = pair.alpha.host.addresses.values()

    assert count_deliveries(Host(neighbor.namespace, source), enforced) == 0

    gateway.router.kill()
    pair.alliance.administer("prefix", "add", pair.beta.name, prefix)
    assert count_deliveries(Host(pair.non_member.namespace, source), unprotected) == 0


def test_inside_host_answers_a_translated_source_of_the_gateway(pair):
    gateway, server = pair.beta.gateway, pair.beta.host
    native, address = gateway.uplink.addresses[4], server.addresses[4]
    add_rule(gateway, 4, "postrouting",
             f"ip saddr {native} ip daddr {address} snat to {gateway.downlink.addresses[4]}")

    check_tcp_connection(gateway.host, native, server, address, (address, SERVICE_PORT))


def test_withdrawal_blocks_a_routing_session_behind_nat(testbed):
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    testbed.create_alliance("federation", testbed.west).enrol(beta)
    gateway, neighbor = beta.gateway, beta.gateway.uplink.peer
    address = gateway.uplink.addresses[4]
    add_rule(gateway, 4, "prerouting",
             f"ip daddr {address} tcp dport {BGP_PORT} dnat to {address}:{SERVICE_PORT}")
    arguments = neighbor.host, neighbor.addresses[4], gateway.host, address, (address, BGP_PORT)
    check_tcp_connection(*arguments)

    def is_blocked():
        try:
            check_tcp_connection(*arguments)
        except TimeoutError:
            return True
        return False

    gateway.router.kill()

    wait_until(is_blocked, "the withdrawal blocks the session")


def test_redirect_applies_to_the_packets_of_members(testbed):
    pair = build_pair(testbed, OWN_LINK_NETWORKS)
    gateway = pair.beta.gateway
    address = gateway.uplink.addresses[4]

    add_rule(gateway, 4, "prerouting", f"udp dport {PUBLIC_PORT} redirect to :{SERVICE_PORT}")

    check_exchange(pair.alpha.host, 4, (address, PUBLIC_PORT), gateway.host, address)


def test_leave_loses_no_translated_packet(private_pair):
    pair = private_pair
    add_rule(pair.beta.gateway, 4, "prerouting",
             f"ip daddr {PUBLIC_ADDRESSES[4]} dnat to {PRIVATE_ADDRESSES[4]}")
    server = Host(pair.beta.host.namespace, [PUBLIC_ADDRESSES[4]])
    flow = create_flow(Route(pair.alpha.host, server, 4, pair.alpha.host.addresses[4]))

    with HostTraffic([flow], rate_per_flow=1000) as traffic:
        pair.alliance.administer("member", "leave", pair.beta.name)
        time.sleep(1)

    traffic.assert_delivered()


def test_redirect_admits_no_spoofed_packet(pair):
    gateway, client = pair.beta.gateway, pair.non_member
    for version, family in FAMILY_NAMES.items():
        address = PUBLIC_ADDRESSES[version]
        wait_for_deliveries(client, pair.beta.host, version, count=5)
        add_rule(gateway, version, "prerouting",
                 f"iifname {gateway.uplink.name} {family} daddr {address} "
                 f"meta l4proto {{ tcp, udp }} redirect to :{SERVICE_PORT}")

        check_validation(pair, version, address, gateway.host)

        check_tcp_connection(client, client.addresses[version], gateway.host,
                             gateway.uplink.addresses[version], (address, PUBLIC_PORT))


@pytest.mark.parametrize("version", VERSIONS)
def test_source_nat_admits_no_spoofed_reply(private_pair, version):
    pair, client_address = private_pair, PRIVATE_ADDRESSES[version]
    add_rule(pair.beta.gateway, version, "postrouting", f"{FAMILY_NAMES[version]} saddr "
             f"{client_address} snat to {PUBLIC_ADDRESSES[version]} fully-random")
    add_filter(pair.beta.gateway.host, "forward", "ct state invalid drop")

    for sender, server, expected_count in ((pair.non_member, pair.non_member, PACKET_COUNT),
                                           (pair.alpha.host, pair.alpha.host, PACKET_COUNT),
                                           (pair.non_member, pair.alpha.host, 0)):
        with open_sender(pair.beta.host, version, client_address) as client:
            with open_sender(server, version, server.addresses[version], SERVICE_PORT) as listener:
                listener.settimeout(TIMEOUT_S)
                client.sendto(b"request", listener.getsockname())
                public_endpoint = listener.recvfrom(100)[1]
            send_datagrams(sender, version, server.addresses[version], public_endpoint,
                           SERVICE_PORT)
            assert len(receive_datagrams(client, expected_count)) == expected_count

    for server in pair.non_member, pair.alpha.host:
        endpoint = server.addresses[version], SERVICE_PORT
        check_tcp_connection(pair.beta.host, client_address, server, endpoint[0], endpoint)
        check_icmp(pair.beta.host, version, client_address, endpoint)


def test_gateway_tracks_no_connections_by_itself(pair):
    check_flows(pair.create_flows())

    assert pair.beta.gateway.host.run("sysctl", "-n", "net.netfilter.nf_conntrack_count") == "0\n"


def check_refusal(client, client_address, server_address):
    family = socket.AF_INET6 if ":" in client_address else socket.AF_INET
    with open_socket(client, family) as connector, pytest.raises(ConnectionRefusedError):
        connector.settimeout(TIMEOUT_S)
        connector.bind((client_address, 0))
        connector.connect((server_address, PUBLIC_PORT))


@pytest.mark.parametrize("version", VERSIONS)
def test_connection_tracking_passes_the_reset_of_a_closed_port(private_pair, version):
    pair, gateway = private_pair, private_pair.beta.gateway
    private_address, public_address = PRIVATE_ADDRESSES[version], PUBLIC_ADDRESSES[version]
    inner_hosts = pair.beta.host, gateway.get_inside_host()
    outer_hosts = pair.non_member, pair.alpha.host
    for hook in "forward", "input":
        add_filter(gateway.host, hook, "ct state invalid drop",
                   "tcp flags rst ct state != established drop")
    for inner, outer in itertools.product(inner_hosts, outer_hosts):
        wait_for_deliveries(outer, inner, version, count=5)
        check_refusal(inner, inner.addresses[version], outer.addresses[version])
        check_refusal(outer, outer.addresses[version], inner.addresses[version])

    add_rule(gateway, version, "postrouting",
             f"{FAMILY_NAMES[version]} saddr {private_address} snat to {public_address}")
    add_rule(gateway, version, "prerouting",
             f"{FAMILY_NAMES[version]} daddr {public_address} dnat to {private_address}")
    for outer in outer_hosts:
        check_refusal(pair.beta.host, private_address, outer.addresses[version])
        check_refusal(outer, outer.addresses[version], public_address)
