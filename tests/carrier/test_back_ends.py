"""One packet suite on UDP sockets, TUN devices and DPDK, alone and in every mixture."""

import itertools

import pytest

from carrier.back_ends import DpdkGateway, SocketGateway
from carrier.gateways import TunGateway
from carrier.host_traffic import (check_flows, check_tcp, create_forbidden_flows,
                                  create_two_way_flows)
from carrier.network import VERSIONS

BACK_ENDS = {"sockets": SocketGateway, "tun": TunGateway, "dpdk": DpdkGateway}
MIXTURES = list(itertools.combinations_with_replacement(BACK_ENDS, 2))
# The last is fragmented by its sender.
PACKET_SIZES = (80, 576, 1280, 3000)


@pytest.fixture(params=MIXTURES, ids="-".join)
def gateway_class(request):
    """Gives each gateway the next back end of the mixture."""
    names = iter(request.param)
    return lambda *arguments: BACK_ENDS[next(names)](*arguments)


@pytest.mark.parametrize("outer_version", VERSIONS)
def test_genuine_packets_pass_and_spoofed_ones_do_not(testbed):
    _, alpha, beta, non_member = testbed.build_pair(worker_count=2)
    flows = []
    for own, other in itertools.permutations((alpha.host, beta.host)):
        check_tcp(own, non_member)
        flows += create_two_way_flows(non_member, own)
        flows += create_forbidden_flows(non_member, own, other.addresses)
        flows += create_forbidden_flows(own, non_member, other.addresses)
        flows += create_forbidden_flows(own, other, non_member.addresses)
    check_tcp(alpha.host, beta.host)
    for size in PACKET_SIZES:
        flows += create_two_way_flows(alpha.host, beta.host, size, count=2)

    check_flows(flows, duration_s=2, rate_per_flow=20, burst_size=5)
