"""The life cycle of the namespaces of `lab up --tun`."""

from pathlib import Path

from support.hosts import Host


def test_namespaces_follow_join_down_and_resumption(require_namespaces, lab):
    lab.up("--shape", "1x1x1", "--borders", 1, "--tun")
    lab.join("joiner", "/t0/r0")
    hosts = [Host(member.namespace, member.host_addresses) for member in lab.list_nodes("member")]
    lab.wait_until_ready()
    hosts[0].ping(hosts[1].addresses[4])

    lab.down()
    assert not any(Path("/run/netns", host.namespace).exists() for host in hosts)

    lab.up()
    hosts[1].ping(hosts[0].addresses[6])
