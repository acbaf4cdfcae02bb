"""The `prefix` commands."""

import csv
import json
import signal
import statistics
from ipaddress import ip_address, ip_network

import pytest

from support.flows import Flow, build_template
from support.traffic import Traffic
from support.waiting import wait_until

EXPORT_HEADER = "ASN,IP Prefix,Max Length,Trust Anchor\n"


def read_prefix_states(alliance):
    records = alliance.read_json("prefix", "list")["prefixes"]
    return {record["prefix"]: record["state"] for record in records}


def create_bare_flow(target, source, destination, receiver):
    template = build_template(ip_address(source), ip_address(destination))
    return Flow(f"{source}>{destination}", target, template, receiver)


def test_withdrawn_prefix_stays_protected_until_the_root_releases_it(region, root):
    prefix = "192.0.2.0/24"
    root.run("prefix", "add", "north", prefix)
    region.run("prefix", "add", "as64500", prefix)
    assert read_prefix_states(region)[prefix] == "owned"
    region.run("prefix", "remove", "as64500", prefix)
    region.assert_refused("only the root", "prefix", "release", prefix)
    root.run("prefix", "remove", "north", prefix)
    assert read_prefix_states(root)[prefix] == "withdrawn"
    assert prefix in root.read_json("member", "list", "--verbose")["protected"]

    root.run("prefix", "release", prefix)
    member = region.lab.get_node("as64502")
    flow = create_bare_flow(member.outside, "192.0.2.1", "172.16.0.1", member.name)
    with Traffic([member], [flow]) as traffic:
        assert prefix not in root.read_json("member", "list", "--verbose")["protected"]
    traffic.report.assert_no_violation()


def test_excluded_customer_exchanges_bare_traffic_through_its_provider(region):
    provider, remote = map(region.lab.get_node, ["as64500", "as64502"])
    config_file = region.lab.get_config_path(provider)
    config_file.write_text(config_file.read_text().replace(
        "customer_prefixes = []", 'customer_prefixes = ["10.1.7.0/24"]'))
    region.lab.send_signal(signal.SIGHUP, provider)
    region.run("prefix", "exclude", provider, "10.1.7.0/24")
    states = read_prefix_states(region)
    assert (states["10.1.0.0/16"], states["10.1.7.0/24"]) == ("partial", "excluded")
    paths = [(provider.inside, "10.1.7.1", "172.16.0.1"),
             (remote.outside, "10.1.7.1", "172.16.0.1"),
             (remote.inside, "172.16.0.1", "10.1.7.1"),
             (provider.outside, "172.16.0.1", "10.1.7.1"),
             (remote.outside, "10.1.8.1", "172.16.0.1")]
    receivers = [f"{provider}.upstream", remote.name, f"{remote}.upstream", provider.name, None]
    flows = [create_bare_flow(*path, receiver) for path, receiver in zip(paths, receivers)]
    with Traffic([provider, remote], flows) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_no_violation()

    region.run("prefix", "include", provider, "10.1.7.0/24")
    wait_until(lambda: read_prefix_states(region)["10.1.0.0/16"] == "owned", "the exclusion ends")
    tagged_flow = create_bare_flow(*paths[0], remote.name)
    with Traffic([provider, remote], [tagged_flow, create_bare_flow(*paths[1], None)]) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_no_violation()


@pytest.mark.asan
def test_import_withdraws_only_when_asked(region, tmp_path):
    export_file = tmp_path / "vrps.csv"
    command = ["prefix", "import", "as64500", export_file]
    for text, cause in [("", "empty"), (EXPORT_HEADER, "none of the 0 rows"),
                        ('{"roas": []}', "none of the 0 rows"),
                        (EXPORT_HEADER + "AS64500,10.3.0.0/16", "truncated")]:
        export_file.write_text(text)
        region.assert_refused(cause, *command, "--prune")

    export_file.write_text(EXPORT_HEADER + "AS64500,10.3.0.0/16,24,ripe\nAS1,10.4.0.0/16,16,ripe\n"
                           "AS1,10.2.0.0/16,16,ripe\n")
    region.run(*command)
    assert region.read_json(*command, "--prune", "--dry-run")["members"] == [
        {"name": "as64500", "action": "update", "added": [],
         "withdrawn": ["10.1.0.0/16", "2001:db8:1::/48"]}]
    assert region.read_members()["as64500"]["prefixes"] == [
        "10.1.0.0/16", "10.3.0.0/16", "2001:db8:1::/48"]
    region.run(*command, "--prune", "--asn", "AS1", "--asn", 64500, "--ignore", "10.2.0.0/16")
    assert region.read_members()["as64500"]["prefixes"] == ["10.3.0.0/16", "10.4.0.0/16"]


def test_import_agrees_with_a_reference_parser_on_real_exports(region, routing_data_directory):
    paths = [path for path in (routing_data_directory / "vrp").iterdir()
             if path.suffix in (".csv", ".json")]
    assert paths
    for path in paths:
        with path.open() as file:
            rows = ([(row["asn"], row["prefix"]) for row in json.load(file)["roas"]]
                    if path.suffix == ".json"
                    else [(row["ASN"], row["IP Prefix"]) for row in csv.DictReader(file)])
        asn = statistics.mode(asn for asn, _ in rows)
        (member,) = region.read_json("prefix", "import", "as64500", path, "--asn", asn,
                                     "--dry-run")["members"]
        assert set(member["added"]) == {str(ip_network(row[1])) for row in rows if row[0] == asn}
