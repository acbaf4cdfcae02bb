"""A DPDK router recovers when the kernel interface behind one of its devices is created again."""

import os

import pytest

from carrier.back_ends import DpdkGateway, disable_transmit_offload
from carrier.host_traffic import check_flows
from carrier.testbed import CarrierTestbed
from support.dpdk import prepare_veth_end
from support.waiting import wait_until


@pytest.mark.asan
def test_router_forwards_again_on_a_recreated_af_xdp_interface(require_namespaces, tmp_path):
    with CarrierTestbed(tmp_path, DpdkGateway, 4) as testbed:
        pair = testbed.prepare_pair()
        router, uplink = pair.beta.gateway.router, pair.beta.gateway.uplink
        router.settings["worker_count"] = 1
        router.settings["dpdk"]["worker_cpus"] = str(max(os.sched_getaffinity(0)))
        pair.enrol()

        router.host.run("ip", "link", "delete", "inside")
        wait_until(lambda: "is down" in router.fetch_page("/readyz")[1], "the link is down")
        uplink.host.run("ip", "link", "add", uplink.name, "up", "type", "veth", "peer", "inside",
                        "netns", router.host.namespace)
        prepare_veth_end(router.host, "inside")
        disable_transmit_offload(uplink)
        for version, address in uplink.addresses.items():
            uplink.host.run("ip", "address", "add",
                            f"{address}/{uplink.networks[version].prefixlen}", "dev", uplink.name)
        uplink.add_default_routes()

        router.wait_until_ready()
        check_flows(pair.create_flows())
