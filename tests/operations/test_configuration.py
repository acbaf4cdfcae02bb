"""`config check`, reloading, and a router's independence of its disk."""

import re
import shutil
import signal

import pytest

from support.packets import build_udp_packet
from support.program import run_zanmere
from support.sockets import bind_receiver, send_datagrams
from support.waiting import wait_until

CUSTOMER_PREFIX = "198.51.100.0/24"
CUSTOMER_PACKET = build_udp_packet("198.51.100.1", "203.0.113.1")


@pytest.fixture
def member(lab):
    lab.up("--shape", "1x1x2", "--borders", 1)
    return lab.list_nodes("member")[0]


def reload_config(lab, node, text, expected_failure):
    lab.get_config_path(node).write_text(text)
    lab.send_signal(signal.SIGHUP, node)
    wait_until(lambda: node.fetch_metrics()["zanmere_config_reload_failed"] == expected_failure,
               f"{node} reports a reload with {expected_failure=}")


def is_customer_forwarded(member):
    own_packet = build_udp_packet(member.get_address(), "203.0.113.1")
    with bind_receiver(member.upstream) as upstream:
        send_datagrams(member.inside, CUSTOMER_PACKET, own_packet)
        return CUSTOMER_PACKET in list(iter(lambda: upstream.recv(2048), own_packet))


def test_config_check_accepts_every_role_and_names_what_is_wrong(lab, member):
    for node in lab.list_nodes():
        run_zanmere("config", "check", lab.get_config_path(node))
    path = lab.get_config_path(member)
    text = path.read_text()

    for invalid_text, expected_error in [
        (f"\nworkers = 2\n{text}", f'{path}:2: "workers": unknown key'),
        (text.replace('"identity"', '"absent"'), "absent/signing.pem: No such file"),
        (re.sub("alliance_file = .*", 'alliance_file = "config.toml"', text), "zanmere-alliance/1"),
    ]:
        path.write_text(invalid_text)
        assert expected_error in run_zanmere("config", "check", path, expected_status=1).stderr


@pytest.mark.asan
@pytest.mark.parametrize("refused_line", ["worker_count = 2", "worker_count = 0"])
def test_router_reload_applies_everything_or_nothing(lab, member, refused_line):
    text = lab.get_config_path(member).read_text().replace(
        "customer_prefixes = []", f'customer_prefixes = ["{CUSTOMER_PREFIX}"]')

    reload_config(lab, member, text.replace("worker_count = 1", refused_line), True)
    assert not is_customer_forwarded(member)

    reload_config(lab, member, text, False)
    assert is_customer_forwarded(member)


def test_replica_survives_a_refused_reload(lab, member):
    replica = lab.list_nodes("replica")[0]
    text = lab.get_config_path(replica).read_text()

    reload_config(lab, replica, text.replace('"data"', '"other"'), True)
    reload_config(lab, replica, text, False)

    assert not (replica.data_directory.parent / "other").exists()


@pytest.mark.parametrize("kind", ["member", "replica"])
def test_config_reload_exits_with_the_result_of_the_running_node(lab, member, kind):
    node = lab.list_nodes(kind)[0]
    path = lab.get_config_path(node)
    text = path.read_text()
    unused_metrics = 'metrics = "{}:{}"'.format(*member.deliver)

    for new_text, expected_status, expected_message in [
        (text.replace('"data"', '"other"'), 1, "kept its old configuration"),
        (text, 0, "reloaded"),
        (f"workers = 2\n{text}", 1, f'{path}:1: "workers": unknown key'),
        (re.sub("metrics = .*", unused_metrics, text), 1, "no node answers"),
    ]:
        path.write_text(new_text)
        result = run_zanmere("config", "reload", path, node.pid, expected_status=expected_status)
        assert expected_message in result.stdout + result.stderr
    assert node.fetch_metrics()["zanmere_config_reloads_total"] == 2


def test_second_process_of_a_router_fails_without_disturbing_the_first(lab, member):
    path = lab.get_config_path(member)

    assert "in use" in run_zanmere("router", "run", path, expected_status=1, timeout=60).stderr
    assert run_zanmere("router", "status", path).stdout.startswith("ready\n")


def test_router_runs_without_a_usable_data_directory_and_recovers(lab, member):
    lab.kill(member)
    shutil.rmtree(member.data_directory)
    member.data_directory.write_text("not a directory")
    lab.start(member)
    lab.wait_until_ready(member)
    wait_until(lambda: member.fetch_metrics()["zanmere_state_cache_write_failed"], "a failed write")

    member.data_directory.unlink()

    wait_until((member.data_directory / "upper.state").exists, "the state is stored")
    assert wait_until(lambda: lab.get_node(member).prefixes, "diagnosis works") == member.prefixes


def test_router_loads_a_missing_exchange_key_once_it_is_restored(lab, member, tmp_path):
    directory = lab.get_config_path(member).parent / "identity"
    lab.kill(member)
    run_zanmere("identity", "create", tmp_path / "other")
    (directory / "exchange-1.pem").rename(tmp_path / "registered.pem")
    (tmp_path / "other/exchange-1.pem").rename(directory / "exchange-2.pem")
    lab.start(member)
    wait_until(lambda: lab.get_node(member).ready is not None, "the router answers")
    wait_until(lambda: lab.get_node(member).prefixes, "the router has its state")
    wait_until(lambda: "key" in member.fetch_page("/readyz")[1], "the missing key is reported")

    (tmp_path / "registered.pem").rename(directory / "exchange-1.pem")

    lab.wait_until_ready(member)
