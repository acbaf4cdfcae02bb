"""Snapshots, backups, recovery and slow links with the most prefixes that a registry accepts."""

import random
import shutil
import subprocess
import time

import pytest

from support.administration import Alliance
from support.firewall import TABLE, run_nft
from support.traffic import Traffic

pytestmark = pytest.mark.long

MAX_PREFIX_COUNT = 2_000_000
SMALL_MEMBERS = {"a": "/north", "b": "/south"}
SMALL_PREFIX_COUNT = 2 * len(SMALL_MEMBERS)
# The tests add the last prefix.
LARGE_PREFIX_COUNT = MAX_PREFIX_COUNT - SMALL_PREFIX_COUNT - 1
COMMAND_TIMEOUT_S = 90


def generate_prefixes(count):
    """Yields runs of adjacent prefixes, a fifth of them IPv6, each prefix with its run's number."""
    generator = random.Random(1)
    next_indices = {4: 11 << 16, 6: 0x2400 << 32}
    for run_number in range(count):
        version = 6 if run_number % 5 == 0 else 4
        first = next_indices[version] + generator.randrange(1, 4096 if version == 6 else 8)
        next_indices[version] = first + min(generator.randrange(1, 5), count)
        for index in range(first, next_indices[version]):
            count -= 1
            yield run_number, (
                f"{index >> 32:x}:{index >> 16 & 65535:x}:{index & 65535:x}::/48" if version == 6
                else f"{index >> 16}.{index >> 8 & 255}.{index & 255}.0/24")
        if count == 0:
            return


@pytest.fixture(scope="module")
def members_file(tmp_path_factory):
    path = tmp_path_factory.mktemp("table") / "members.csv"
    regions = list(SMALL_MEMBERS.values())
    with path.open("w") as file:
        file.write("alliance,member,prefix\n")
        for index, (name, region) in enumerate(SMALL_MEMBERS.items()):
            file.write(f"{region},{name},10.0.{index}.0/24\n{region},{name},fd00:{index}::/48\n")
        file.writelines(f"{regions[number % 2]},large{number % 4},{prefix}\n"
                        for number, prefix in generate_prefixes(LARGE_PREFIX_COUNT))
    return path


@pytest.fixture
def root(lab, members_file):
    lab.up("--members", members_file, "--borders", 2, "--timeout", COMMAND_TIMEOUT_S)
    return Alliance(lab, "/")


@pytest.fixture
def limit_input(lab, require_namespaces, firewall):
    """Yields a function that restarts a tracked node with an empty disk and limited input."""
    def restart_node(node, rate_mbps):
        lab.kill(node)
        shutil.rmtree(node.data_directory)
        subprocess.run(["tc", "-batch", "-"], text=True, check=True, input=f"""
            qdisc add dev lo root handle 1: htb
            class add dev lo parent 1: classid 1:1 htb rate {rate_mbps}mbit quantum 16384
            qdisc add dev lo parent 1:1 bfifo limit 128k""")
        run_nft(f"add chain {TABLE} classify {{ type filter hook postrouting priority mangle; }}")
        run_nft(f"add rule {TABLE} classify meta l4proto tcp ct mark {lab.group_ids[node.name]} "
                f'meta skgid != {lab.group_ids[node.name]} meta priority set "1:1"')
        if node.kind == "replica":
            address, port = Alliance(lab, node.alliance).read_config(node)["control"].split(":")
            run_nft(f"add rule {TABLE} classify ip daddr {address} tcp dport {port} "
                    'meta priority set "1:1"')
        lab.start(node)

    yield restart_node
    subprocess.run("tc qdisc del dev lo root".split(), check=False)


def add_last_prefix(root):
    """A new prefix needs every registry and every router."""
    root.run("prefix", "add", "north", "192.0.2.0/24", "--timeout", COMMAND_TIMEOUT_S)
    members = root.read_json("member", "list", "--timeout", COMMAND_TIMEOUT_S)["members"]
    assert sum(len(member["prefixes"]) for member in members) == MAX_PREFIX_COUNT


def start_traffic(lab):
    return Traffic([lab.get_node(name) for name in SMALL_MEMBERS])


def read_received_bytes(node):
    return node.fetch_metrics()['zanmere_control_bytes_total{direction="received"}']


def test_replica_with_an_empty_disk_gets_the_snapshot_over_a_slow_link(
        lab, root, firewall, limit_input):
    replica, other, third = root.list_nodes("replica")
    firewall.track(replica)
    term_series = 'zanmere_replica_term{alliance="/"}'
    with start_traffic(lab) as traffic:
        term = third.fetch_metrics()[term_series]
        limit_input(replica, rate_mbps=20)
        lab.wait_until_ready(replica)
        # The restart gate and the election after it take one term each.
        assert third.fetch_metrics()[term_series] <= term + 2
        lab.kill(other)
        add_last_prefix(root)
        assert "exceed the limit of 2000000" in root.run(
            "prefix", "add", "north", "198.51.100.0/24", expected_status=1).stderr
    traffic.report.assert_delivered()


def test_border_with_an_empty_disk_gets_one_copy_over_a_slow_link(
        lab, root, firewall, limit_input):
    border = lab.list_nodes("border", "/north")[0]
    firewall.track(border)
    lab.kill(border)
    shutil.rmtree(border.data_directory)
    lab.start(border)
    lab.wait_until_ready(border)
    copy_size = read_received_bytes(border)
    rate_mbps = 2

    with start_traffic(lab) as traffic:
        limit_input(border, rate_mbps)
        start_time = time.monotonic()
        lab.wait_until_ready(border)
        assert time.monotonic() - start_time > 8 * copy_size / 1e6 / rate_mbps
        assert read_received_bytes(border) < 1.2 * copy_size
    traffic.report.assert_delivered()


@pytest.mark.parametrize("has_backup", [True, False], ids=["backup", "state_file"])
def test_registry_is_recovered(lab, root, tmp_path, has_backup):
    replicas, backup_file = root.list_nodes("replica"), tmp_path / "backup"
    root.run("registry", "backup", backup_file, "--timeout", COMMAND_TIMEOUT_S)
    state_file = lab.list_nodes("border", "/north")[0].data_directory / "upper.state"
    source = ("--backup", backup_file) if has_backup else ("--state", state_file)
    with start_traffic(lab) as traffic:
        lab.kill(*replicas)
        for replica in replicas:
            shutil.rmtree(replica.data_directory)
        root.run("registry", "recover", *source,
                 "--data-directory", replicas[0].data_directory,
                 "--output", tmp_path / "root.toml", "--timeout", COMMAND_TIMEOUT_S)
        shutil.copy(tmp_path / "root.toml", root.get_descriptor_file())
        lab.start(*replicas)
        add_last_prefix(root)
    traffic.report.assert_delivered()


def test_one_request_adds_the_whole_table(lab, members_file, tmp_path):
    rows = [row.split(",", 1)[1] for row in members_file.read_text().splitlines()[1:]]
    for name, selected_rows in ("small", rows[:SMALL_PREFIX_COUNT]), ("all", rows):
        (tmp_path / name).write_text(
            "alliance,member,prefix\n" + "".join(f"/,{row}\n" for row in selected_rows))
    lab.up("--members", tmp_path / "small")
    with start_traffic(lab) as traffic:
        lab.administer("/", "member", "apply", tmp_path / "all", "--timeout", COMMAND_TIMEOUT_S)
    traffic.report.assert_delivered()
