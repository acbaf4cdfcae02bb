"""Large requests and replies complete on slow links, and cause no election."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.administration import Alliance
from support.firewall import TABLE, run_nft

INITIAL_MEMBERS = "alliance,member,prefix\n/,a,10.0.0.0/24\n/,b,10.0.1.0/24\n"


@pytest.fixture
def root(lab, require_namespaces, tmp_path):
    members_file = tmp_path / "initial.csv"
    members_file.write_text(INITIAL_MEMBERS)
    lab.up("--members", members_file)
    yield Alliance(lab, "/")
    subprocess.run("tc qdisc del dev lo root".split(), check=False)


def limit_rate(replicas, direction, rate_mbps):
    """Limits the traffic to ("dst") or from ("src") each replica's control endpoint."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, replica in enumerate(replicas, 1):
        address, port = replica.find_control_endpoint()
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {rate_mbps}mbit quantum 16384",
            f"qdisc add dev lo parent 1:{index} bfifo limit 128k",
            f"filter add dev lo parent 1: protocol ip u32 match ip {direction} {address} "
            f"match ip {direction[0]}port {port} 0xffff flowid 1:{index}"]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def write_members_file(path, prefix_count):
    def format_prefix(index):
        if index % 4:
            return f"{40 + (index >> 15)}.{index >> 7 & 255}.{(index & 127) * 2}.0/24"
        return f"2a00:{index >> 12:x}:{(index & 4095) * 2:x}::/48"

    path.write_text(INITIAL_MEMBERS + "".join(
        f"/,large{index % 50},{format_prefix(index)}\n" for index in range(prefix_count)))
    return path


@pytest.mark.long
def test_large_request_causes_no_election(root, tmp_path):
    replicas = root.list_nodes("replica")
    limit_rate(replicas, "dst", 10)
    term = replicas[0].fetch_metrics()['zanmere_replica_term{alliance="/"}']

    root.run("member", "apply", write_members_file(tmp_path / "members.csv", 650_000),
             "--timeout", 80)

    assert replicas[0].fetch_metrics()['zanmere_replica_term{alliance="/"}'] == term


@pytest.mark.long
def test_reply_may_take_longer_than_the_idle_timeout(root, tmp_path):
    root.run("member", "apply", write_members_file(tmp_path / "members.csv", 600_000),
             "--timeout", 80)
    limit_rate(root.list_nodes("replica"), "src", 8)

    assert "large49" in root.run("member", "list", "--timeout", 70).stdout


@pytest.mark.long
def test_small_change_completes_beside_a_large_one_without_borders(lab, root, firewall, tmp_path):
    firewall.track(*root.list_nodes("replica"))
    replicas = root.list_nodes("replica")
    limit_rate(replicas, "dst", 10)
    # The limit also covers what a replica receives on the connections that it opens.
    run_nft(f"add chain {TABLE} classify {{ type filter hook postrouting priority mangle; }}")
    for index, replica in enumerate(replicas, 1):
        run_nft(f"add rule {TABLE} classify ct mark {lab.group_ids[replica.name]} "
                f'ct direction reply meta priority set "1:{index}"')
    members_file = write_members_file(tmp_path / "members.csv", 650_000)

    with ThreadPoolExecutor() as executor:
        large_change = executor.submit(root.run, "member", "apply", members_file, "--timeout", 80)
        while not large_change.done():
            time.sleep(3)
            root.run("seed", "rotate", "a")
        large_change.result()


def test_control_connections_do_not_use_bbr(lab, require_namespaces, tmp_path):
    """Behind a new rate limit on its own host, BBR delivers a twentieth of that rate."""
    setting = Path("/proc/sys/net/ipv4/tcp_congestion_control")
    default_name = setting.read_text()
    try:
        setting.write_text("bbr")
    except OSError:
        pytest.skip("the kernel does not offer BBR to this namespace")
    try:
        members_file = tmp_path / "initial.csv"
        members_file.write_text(INITIAL_MEMBERS)
        lab.up("--members", members_file)
    finally:
        setting.write_text(default_name)

    _, port = Alliance(lab, "/").list_nodes("replica")[0].find_control_endpoint()
    port_filter = f"( sport = :{port} or dport = :{port} )"
    output = subprocess.check_output(["ss", "-Htin", port_filter], text=True)
    # A connection has the host's default until its process has accepted it and sent data.
    used_connections = [line for line in output.splitlines() if "bytes_sent:" in line]
    assert used_connections and not any(" bbr" in line for line in used_connections), output
