"""The `prefix` commands."""

import signal

from support.flows import create_bare_flow
from support.traffic import Traffic
from support.waiting import wait_until


def read_prefix_states(alliance):
    records = alliance.read_json("prefix", "list")["prefixes"]
    return {record["prefix"]: record["state"] for record in records}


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
