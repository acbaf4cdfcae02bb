"""Imports of RPKI exports for a member whose subscribers use all of its prefixes."""

import pytest

from carrier.back_ends import DpdkGateway
from carrier.gateways import TunGateway
from carrier.host_traffic import HostTraffic, check_flows, create_two_way_flows


def write_export(path, rows):
    path.write_text("ASN,IP Prefix\n" + "".join(f"AS{asn},{prefix}\n" for asn, prefix in rows))
    return path


@pytest.mark.parametrize("gateway_class", [TunGateway, DpdkGateway])
def test_nested_roa_of_another_as_costs_the_subscribers_no_packet(testbed, tmp_path):
    pair = testbed.build_pair()
    site = pair.beta
    rows = [(64500, prefix) for prefix in site.prefixes]
    rows += [(64530, subnet) for subnet in site.get_subnets(0)]
    export_path = write_export(tmp_path / "vrps.csv", rows)
    flows = [flow for partner in (pair.alpha.host, pair.non_member)
             for flow in create_two_way_flows(site.host, partner)]

    with HostTraffic(flows) as traffic:
        result = pair.alliance.administer("prefix", "import", site, export_path, "--asn", 64500)
    traffic.assert_delivered()

    assert result.stdout.count("+ exclusion") == 2
    check_flows(flows)
