"""The command `prefix import`."""

import csv
import json
import statistics
import time
from ipaddress import ip_network

import pytest

from support.flows import create_bare_flow
from support.traffic import Traffic
from support.verdicts import assert_passed, build_udp_packets

EXPORT_HEADER = "ASN,IP Prefix,Max Length,Trust Anchor\n"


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
    command += ["--prune", "--asn", "AS1", "--asn", 64500, "--ignore", "10.2.0.0/16"]
    region.assert_refused("2 of the 3 prefixes", *command)
    region.run(*command, "--force")
    assert region.read_members()["as64500"]["prefixes"] == ["10.3.0.0/16", "10.4.0.0/16"]


def test_nested_roa_of_a_non_member_keeps_its_traffic(region, tmp_path):
    export_file = tmp_path / "vrps.csv"
    export_file.write_text("ASN,Prefix,Max prefix length\n"
                           "AS64500,10.4.0.0/15,15\nAS1,10.5.0.0/16,16\n")
    command = ["prefix", "import", "as64500", export_file]

    result = region.run(*command)

    assert "+ exclusion as64500 10.5.0.0/16" in result.stdout and "AS1 " in result.stderr
    assert "no difference" in region.run(*command).stdout
    remote = region.lab.get_node("as64502")
    flows = [create_bare_flow(remote.outside, "10.5.0.1", "172.16.0.1", remote.name),
             create_bare_flow(remote.outside, "10.4.0.1", "172.16.0.1", None)]
    with Traffic([remote], flows) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_no_violation()


def test_conflicts_are_all_named_and_keep_their_traffic(region, tmp_path):
    export_file = tmp_path / "vrps.csv"
    export_file.write_text("ASN,Prefix\nAS64500,10.3.0.0/16\nAS64500,10.2.0.0/16\n"
                           "AS64500,172.16.1.0/24\nAS64500,192.88.99.0/24\n"
                           "AS64500,203.0.113.0/24\nAS64501,203.0.113.0/24\n")
    command = ["prefix", "import", "as64500", export_file]

    notes = region.read_json(*command, "--dry-run")["notes"]
    assert {note["prefix"]: note["reason"] for note in notes} == {
        "10.2.0.0/16": "other_participant", "172.16.1.0/24": "other_alliance",
        "192.88.99.0/24": "special_purpose", "203.0.113.0/24": "second_origin"}
    assert "203.0.113.0/24, because AS64501 has" in region.run(*command).stderr

    assert "no difference" in region.run(*command).stdout
    assert region.read_members()["as64500"]["prefixes"] == [
        "10.1.0.0/16", "10.3.0.0/16", "2001:db8:1::/48"]
    member, remote = map(region.lab.get_node, ["as64500", "as64502"])
    for source in ("192.88.99.1", "203.0.113.1"):
        packets = build_udp_packets(source, remote.get_address())
        assert_passed(member.inside, member.upstream, packets)
        assert_passed(remote.outside, remote.deliver, packets)


def test_stale_export_is_refused_and_expired_row_is_skipped(region, tmp_path):
    export_file = tmp_path / "vrps.json"
    command = ["prefix", "import", "as64500", export_file]
    now = int(time.time())
    roas = [{"asn": 64500, "prefix": "10.3.0.0/16", "expires": now + 3600},
            {"asn": 64500, "prefix": "10.4.0.0/16", "expires": now - 3600}]

    export_file.write_text(json.dumps({"metadata": {"generated": now - 25 * 3600}, "roas": roas}))
    region.assert_refused("stale", *command)
    export_file.write_text(json.dumps({"metadata": {"generated": now - 23 * 3600}, "roas": roas}))
    assert "10.4.0.0/16, which expired" in region.run(*command).stderr
    assert region.read_members()["as64500"]["prefixes"] == [
        "10.1.0.0/16", "10.3.0.0/16", "2001:db8:1::/48"]


def test_lists_need_no_as_number(region, tmp_path):
    list_file = tmp_path / "prefixes"
    region.run("member", "add", "carrier")
    list_file.write_text("10.3.0.0/16\n10.4.0.0/16\n")
    region.run("prefix", "import", "carrier", list_file)
    list_file.write_text(r'{ "NN": [ { "prefix": "10.4.0.0\/16", "exact": true } ] }')
    region.run("prefix", "import", "carrier", list_file, "--prune")
    assert region.read_members()["carrier"]["prefixes"] == ["10.4.0.0/16"]


def test_import_agrees_with_a_reference_parser_on_real_exports(root, routing_data_directory):
    paths = [path for path in (routing_data_directory / "vrp").iterdir()
             if path.suffix in (".csv", ".json")]
    assert paths
    root.run("member", "add", "carrier")
    for path in paths:
        with path.open() as file:
            rows = ([(row["asn"], row["prefix"]) for row in json.load(file)["roas"]]
                    if path.suffix == ".json"
                    else [(row["ASN"], row["IP Prefix"]) for row in csv.DictReader(file)])
        asn = statistics.mode(asn for asn, _ in rows)
        (member,) = root.read_json("prefix", "import", "carrier", path, "--asn", asn,
                                   "--dry-run", "--allow-stale", "--keep-multi-origin")["members"]
        assert set(member["added"]) == {str(ip_network(row[1])) for row in rows if row[0] == asn}
