"""Imports of RPKI exports for a member whose subscribers use all of its prefixes."""

import time

import pytest

from carrier.back_ends import DpdkGateway
from carrier.gateways import TunGateway
from carrier.host_traffic import HostTraffic, check_flows, create_two_way_flows

OBSERVATION_S = 1


def write_export(path, rows):
    path.write_text("ASN,IP Prefix\n" + "".join(f"AS{asn},{prefix}\n" for asn, prefix in rows))
    return path


@pytest.mark.parametrize("gateway_class", [TunGateway, DpdkGateway])
def test_nested_and_expired_roas_cost_the_subscribers_no_packet(testbed, tmp_path):
    def import_rows(rows, *options):
        export_path = write_export(tmp_path / "vrps.csv", rows)
        return pair.alliance.administer("prefix", "import", site, export_path, "--asn", 64500,
                                        *options).stdout

    pair = testbed.build_pair()
    site = pair.beta
    own_rows = [(64500, prefix) for prefix in site.prefixes]
    nested_rows = [(64530, subnet) for subnet in site.get_subnets(0)]
    flows = [flow for partner in (pair.alpha.host, pair.non_member)
             for flow in create_two_way_flows(site.host, partner)]

    with HostTraffic(flows) as traffic:
        assert import_rows(own_rows + nested_rows).count("+ exclusion") == 2
        time.sleep(OBSERVATION_S)
        assert import_rows(own_rows, "--prune").count("- exclusion") == 2
        assert f"- prefix {site} {site.prefixes[0]}" in import_rows(own_rows[1:], "--prune")
        time.sleep(OBSERVATION_S)
        assert f"+ prefix {site} {site.prefixes[0]}" in import_rows(own_rows)
    traffic.assert_delivered()

    check_flows(pair.create_flows())
