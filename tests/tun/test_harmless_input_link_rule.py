"""A routing rule that changes no packet's route must not disable failover."""

import time

from carrier.deliveries import count_deliveries, wait_for_deliveries


def test_rule_for_the_main_table_keeps_failover(testbed):
    alpha = testbed.add_site("alpha", testbed.west)
    beta = testbed.add_site("beta", testbed.east, testbed.east)
    testbed.create_alliance("federation", testbed.west).enrol(alpha, beta)
    for gateway in beta.gateways:
        gateway.host.run("ip", "rule", "add", "iif", gateway.downlink.name, "lookup", "main",
                         "priority", 20000)
    wait_for_deliveries(alpha.host, beta.host)

    beta.gateway.downlink.peer.set_link("down")
    time.sleep(3)

    delivered_count = count_deliveries(alpha.host, beta.host, count=200)
    assert delivered_count == 200
