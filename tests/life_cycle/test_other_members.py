"""No command unprotects, gives away or cuts off the addresses of a member that it does not name."""

import concurrent.futures
import ipaddress
import os
import signal
import time

import pytest

from support.administration import Alliance, parse_retry_options
from support.internet import accepts_untagged, is_delivered
from support.program import run_zanmere


def export_borders(alliance, output_directory):
    """Returns the `--router` options with which a parent adds `alliance`."""
    options, routers = [], alliance.read_routers()
    for border in alliance.list_nodes("border"):
        path = output_directory / f"{border}.toml"
        run_zanmere("identity", "export", "router", alliance.get_identity_directory(border), path,
                    "--name", border, "--outside", routers[border.name]["outside"],
                    "--control", routers[border.name]["control"])
        options += ["--router", path]
    return options


@pytest.mark.parametrize("options, remedy", [
    ("--prefix 10.1.0.0/16 --trial", "prefix enforce north"),
    ("", "prefix add north 10.1.0.0/16")], ids=["announced", "undelegated"])
def test_attachment_waits_until_it_harms_no_member(lab, tmp_path, options, remedy):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n/north,a,10.1.0.0/16\n/north,b,10.2.0.0/16\n"
                            "/east,peer,10.4.0.0/16\n")
    lab.up("--members", members_file)
    root, north = Alliance(lab, "/"), Alliance(lab, "/north")
    sender, receiver = lab.get_node("a"), lab.get_node("b")
    root.run("member", "remove", "north")
    north.run("alliance", "detach")
    root.run("prefix", "release", "10.0.0.0/14")
    root.run("member", "add", "north", "--child", north.get_descriptor_file(),
             *export_borders(north, tmp_path), "--prefix", "10.2.0.0/16", *options.split())

    def assert_unharmed():
        assert north.read_members()["a"]["stage"] == "enforced"
        assert is_delivered(lab, sender.inside, "10.1.0.1", receiver)
        assert not accepts_untagged(lab, "10.1.0.1", receiver)

    command = ("alliance", "attach", root.get_descriptor_file())
    result = north.run(*command, "--timeout", 10, expected_status=3)
    assert "10.1.0.0/16" in result.stderr
    assert_unharmed()
    root.run(*remedy.split())
    north.run(*command, *parse_retry_options(result))
    assert_unharmed()


def test_parent_excludes_the_addresses_of_a_member_only_if_forced(federation):
    top, member = Alliance(federation, "/t0"), federation.get_node("t0-r0-m0")
    command = ("prefix", "exclude", "r0", member.prefixes[0])
    top.assert_refused(f"own {member.prefixes[0]}, ", *command)
    top.run(*command, "--disconnect-members")


def test_import_excludes_no_shared_range(lab, tmp_path):
    lab.up("--shape", "1x2x2", "--borders", 1)
    owner, receiver, sender, _ = lab.list_nodes("member")
    shared = list(ipaddress.ip_network(owner.prefixes[0]).subnets())[1]
    lab.run("share", shared, "--with", sender)
    export = tmp_path / "export.csv"
    export.write_text(f"ASN,IP Prefix\nAS64500,{owner.prefixes[0]}\nAS64501,{shared}\n")
    lab.administer(owner.alliance, "prefix", "import", owner, export, "--asn", 64500)
    assert is_delivered(lab, sender.inside, shared[1], receiver)
    assert not accepts_untagged(lab, shared[1], receiver)


def test_addition_during_a_withdrawal_is_refused_or_kept(lab):
    lab.up("--shape", "1x2x1", "--borders", 1)
    root, top, region = (Alliance(lab, path) for path in ("/", "/t0", "/t0/r0"))
    blocks = ["198.51.100.0/24", "203.0.113.0/24"]
    root.run("prefix", "add", "t0", *blocks)
    for name, block in zip(("r0", "r1"), blocks):
        top.run("prefix", "add", name, block)

    replicas = lab.list_nodes("replica", "/t0/r1")
    lab.pause(*replicas)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        withdrawal = executor.submit(root.run, "prefix", "remove", "t0", *blocks,
                                     expected_status=None)
        time.sleep(0.7)
        addition = executor.submit(region.run, "prefix", "add", "t0-r0-m0", blocks[0],
                                   expected_status=None)
        time.sleep(0.7)
        # `lab.resume` first queries the paused nodes, which exceeds the root's timeout of 3 s.
        for replica in replicas:
            os.kill(replica.pid, signal.SIGCONT)
    assert sorted([withdrawal.result().returncode, addition.result().returncode]) == [0, 1]
