"""Direct peers whose routers are DPDK bumps in the wire."""

import time

from carrier.back_ends import DpdkTestbed
from carrier.host_traffic import HostTraffic, create_forbidden_flows, create_two_way_flows
from carrier.network import add_filter
from support.peering import wait_for_cause


def test_packets_bypass_the_borders_until_the_direct_path_is_cut(require_namespaces, tmp_path):
    with DpdkTestbed(tmp_path, outer_version=4) as testbed:
        root = testbed.create_alliance("federation", testbed.west)
        sites, borders = [], []
        for name, transit in ("west", testbed.west), ("east", testbed.east):
            region = testbed.add_child_alliance(name, root, transit)
            sites.append(testbed.add_site(f"{name}-member", transit))
            borders += region.borders
            region.enrol(sites[-1])
        routers = [site.gateway.router for site in sites]
        for site, peer in sites, reversed(sites):
            site.configure_routers(peer=[{"name": peer.name, "address": peer.prefixes[1][1],
                                          "routers": [peer.gateway.router.public_path]}])
            site.gateway.router.reload_config()
        config_paths = [router.config_path for router in routers]
        wait_for_cause(None, *config_paths)
        first, second = (site.host for site in sites)
        flows = create_two_way_flows(first, second, size=1200, count=2) + create_forbidden_flows(
            testbed.add_host("non-member", testbed.west), second, first.addresses)

        def count_packets(nodes):
            return sum(node.fetch_metrics()["zanmere_forwarded_packets_total"] for node in nodes)

        with HostTraffic(flows) as traffic:
            time.sleep(2)
            # A stall of a busy host sends some packets through the borders.
            assert count_packets(borders) < count_packets(routers) / 2
            add_filter(testbed.west.host, "forward", "ip saddr {} ip daddr {} drop".format(
                *(router.host.addresses[4] for router in routers)))
            wait_for_cause("unreachable", *config_paths)
            traffic.wait_for_delivery()
        traffic.assert_delivered()
