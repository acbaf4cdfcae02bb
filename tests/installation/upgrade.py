"""A federation is installed and filled by an earlier release's package and manual. It is then
upgraded by the changelog's steps for that release.
"""

import json
import re
from pathlib import Path

import pytest

from installation.machine import (GATEWAY_UNIT, assert_gateway_forwards,
                                  assert_nothing_spoofed_passes, convert_member_to_gateway,
                                  create_gateway_links, follow_enrolment_guide, read_property,
                                  run_shell, wait_for_status)
from support.control import PROTOCOL_VERSION
from support.release_data import LISTING_COMMANDS, assert_preserved, sort_routers
from support.waiting import wait_until

PREVIOUS_MANUAL_DIRECTORY = Path("build/previous-release/docs")
ALLIANCES = ("federation", "north")
UNITS = [f"zanmere-{kind}@{name}" for kind, names in [
    ("replica", "alpha-replica beta-replica hub-north-replica"),
    ("replica", "hub-replica0 hub-replica1 hub-replica2"),
    ("router", "alpha-router beta-router hub-router alpha-border beta-border")]
    for name in names.split()]
KERNEL_CONFIGURATION_FILE = Path("/root/kernel-configuration")


@pytest.fixture(scope="module")
def previous():
    """What the previous release printed, by topic."""
    return {}


def run_previous_commands(round_number):
    run_shell(f"ROUND={round_number}; source tests/installation/previous-commands.sh")


def read_listings():
    return {f"{alliance} {command}": json.loads(run_shell(f"{alliance} {command} --json"))
            for alliance in ALLIANCES for command in LISTING_COMMANDS}


def read_stable_listings():
    """Returns None while a prefix or a seed still changes its state by itself."""
    listings = read_listings()
    return None if re.search('": "(pending|retiring)"', json.dumps(listings)) else listings


def list_options(command="zanmere"):
    """Returns each option of `command` and of its subcommands, as (command, option)."""
    text, _, subcommands = run_shell(f"{command} --help").partition("Subcommands:")
    options = {(command, option) for option in re.findall(r"(?m)^  (?:-\w,)?(--[\w-]+)", text)}
    return options.union(*(list_options(f"{command} {name}")
                           for name in re.findall(r"(?m)^  ([a-z-]+) ", subcommands)))


def list_metrics():
    """Returns those of a member, a border and each replica, since only a leader has some."""
    text = run_shell("curl -sf http://127.0.0.{1:9100,1:9200,1:9000,2:9000,4:9010}/metrics")
    return set(re.findall(r"(?m)^# TYPE (zanmere_.*)", text))


def read_kernel_configuration():
    return run_shell("""
        for family in -4 -6; do
            ip $family rule | sort
            ip $family route show table all | grep -E 'zm-|table 730' | sort
        done
        nft list tables | sort
        cat /sys/class/net/zm-*/mtu""")


def wait_until_ready():
    for unit in UNITS:
        wait_for_status(unit)


def run_changelog_step(command):
    assert f"`{command}`" in Path("CHANGELOG.md").read_text(), f"the changelog lacks {command=}"
    run_shell(command)


def install_package():
    process_ids = [read_property(unit, "MainPID") for unit in UNITS]
    run_shell("apt-get install -qq ./build/zanmere_*.deb")
    assert [read_property(unit, "MainPID") for unit in UNITS] == process_ids


def restart_all_nodes():
    run_changelog_step("systemctl restart 'zanmere-replica@*'")
    run_changelog_step("systemctl restart 'zanmere-router@*'")
    run_changelog_step("systemctl restart zanmere-gateway")
    wait_until_ready()


def upgrade_from_0_1_0():
    run_shell("north alliance export /root/north.toml; cp /root/north.toml /etc/zanmere")
    install_package()
    with open(f"/etc/systemd/system/{GATEWAY_UNIT}.service.d/gateway.conf", "a") as file:
        file.write("[Unit]\nWants=zanmere-gateway.service\n")
    run_changelog_step("systemctl daemon-reload")
    run_changelog_step("systemctl restart 'zanmere-replica@*'")
    run_changelog_step("systemctl restart 'zanmere-router@*'")
    run_changelog_step("nft delete table inet zanmere")
    wait_until_ready()
    run_changelog_step("ip address flush dev zm-inside")


def upgrade_from_0_2_0():
    upgrade_from_0_3_0()
    run_changelog_step("ip address flush dev zm-inside")


def upgrade_from_0_3_0():
    install_package()
    restart_all_nodes()


def upgrade_node_by_node():
    install_package()
    run_shell("zanmere-gateway eth1 eth0")
    for unit in UNITS:
        run_shell(f"systemctl restart {unit}")
        wait_for_status(unit)
    wait_until_ready()


UPGRADE_PROCEDURES = {"zanmere 0.1.0": upgrade_from_0_1_0,
                      "zanmere 0.2.0": upgrade_from_0_2_0,
                      "zanmere 0.3.0": upgrade_from_0_3_0,
                      "zanmere 0.4.0": upgrade_node_by_node}


def test_previous_release_is_installed_and_filled(previous):
    follow_enrolment_guide(PREVIOUS_MANUAL_DIRECTORY)
    # The guide has replaced this replica, so it cannot start with the current descriptor.
    run_shell("systemctl disable --now zanmere-replica@gamma-replica")
    run_shell(r"""sed -i -e '1a worker_count = 2\npath_mtu = 1500\nuse_offload = true' \
        -e '1a clock_offset_ms = 10' -e '$a customer_prefixes = ["203.0.113.0/24"]' \
        -e '$a deliver_bare_without_lease = true' /etc/zanmere/alpha-router/config.toml""")
    convert_member_to_gateway(PREVIOUS_MANUAL_DIRECTORY)
    assert_gateway_forwards()
    run_previous_commands(1)
    wait_until_ready()

    previous.update(version=run_shell("zanmere --version"), options=list_options(),
                    metrics=list_metrics(),
                    listings=wait_until(read_stable_listings, "every change has taken effect"))


def test_upgrade_passes_nothing_spoofed(previous):
    for alliance in ALLIANCES:
        run_shell(f"{alliance} registry backup /root/{alliance}.backup")

    with assert_nothing_spoofed_passes():
        UPGRADE_PROCEDURES[previous["version"]]()
        run_changelog_step("zanmere-gateway --status")

    assert run_shell("zanmere --version") not in UPGRADE_PROCEDURES
    assert_gateway_forwards()


def test_nothing_stored_is_lost(previous):
    for alliance in ALLIANCES:
        sort_routers(previous["listings"][f"{alliance} router list"])
    assert_preserved(previous["listings"], read_listings(), "listings")
    for alliance in ALLIANCES:
        run_shell(f"{alliance} registry audit --verify")
    assert "ignored the stored state" not in run_shell("journalctl --unit 'zanmere-*'")
    for name in "gamma-router", "gamma-border":
        assert read_property(f"zanmere-router@{name}", "StatusText") != "ready"


def test_alliances_activate_the_new_version():
    for alliance in reversed(ALLIANCES):
        run_shell(f"{alliance} alliance activate")
        status = json.loads(run_shell(f"{alliance} registry status --json"))
        assert status["active_version"] == PROTOCOL_VERSION


def test_recovery_key_is_registered_and_import_is_repeated():
    run_shell("""
        cd /root
        zanmere identity create recovery
        zanmere identity export recovery recovery recovery.toml
        north registry recovery-key recovery.toml
        federation registry recovery-key recovery.toml
        north prefix import as64501 round1/roas.csv""")


def test_previous_commands_options_and_metrics_remain(previous):
    assert previous["options"] - list_options() == set()
    assert previous["metrics"] - list_metrics() == set()
    run_previous_commands(2)
    assert_gateway_forwards()
    KERNEL_CONFIGURATION_FILE.write_text(read_kernel_configuration())


def test_lab_of_the_previous_release_resumes():
    run_shell("zanmere lab up /root/lab; zanmere lab load /root/lab --rate 200 --flood 200;"
              "zanmere lab down /root/lab")


def test_gateway_has_the_same_configuration_after_reboot():
    create_gateway_links()
    wait_until_ready()
    assert_gateway_forwards()
    assert read_kernel_configuration() == KERNEL_CONFIGURATION_FILE.read_text()


def test_previous_backup_restores_the_registry_after_reboot():
    expected = json.loads(run_shell("north member list --json"))
    run_shell("""
        cd /var/lib/zanmere
        systemctl stop zanmere-replica@{alpha,beta,hub-north}-replica
        mv {alpha,beta,hub-north}-replica /root
        north registry recover --backup /root/north.backup --state alpha-border/lower.state \
            --data-directory alpha-replica --output /root/recovered.toml
        chown -R zanmere: alpha-replica
        cp /root/recovered.toml /etc/zanmere/north.toml
        cp /root/recovered.toml ~alpha/north.toml
        systemctl start zanmere-replica@{alpha,beta,hub-north}-replica""")
    wait_until_ready()

    actual = json.loads(run_shell("north member list --json"))
    assert_preserved(expected["members"], actual["members"], "members")
    assert "add-as64501" in run_shell("north registry audit --verify --json")
    assert_gateway_forwards()
