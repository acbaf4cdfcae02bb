"""Exit status 0 means that a command is in force, and no command cuts others off silently."""

import ipaddress

import pytest

from support.administration import Alliance, parse_retry_options
from support.internet import accepts_untagged

PREFIX = "198.51.100.0/24"
ADDRESS = "198.51.100.1"
LEVELS = (("/", "t0"), ("/t0", "r0"), ("/t0/r0", "t0-r0-m0"))


def run_during_outage(lab, unreachable_alliance, *arguments):
    """Requires that a command waits while a registry is down, and completes after its return."""
    replicas = lab.list_nodes("replica", unreachable_alliance)[:2]
    lab.kill(*replicas)
    result = lab.administer(*arguments, "--timeout", "2", expected_status=3)
    lab.start(*replicas)
    lab.administer(*arguments, *parse_retry_options(result))


@pytest.mark.parametrize("unreachable_alliance", ["/t0", "/", "/t1/r1"])
def test_change_of_an_exclusion_waits_for_every_registry(federation, unreachable_alliance):
    member, *_, remote = federation.list_nodes("member")
    part = list(ipaddress.ip_network(member.prefixes[0]).subnets())[1]
    for command, is_protected in [(("prefix", "exclude", member), False),
                                  (("prefix", "include", member), True),
                                  (("prefix", "exclude", member), False),
                                  (("member", "add", "customer", "--prefix"), True)]:
        run_during_outage(federation, unreachable_alliance, member.alliance, *command, part)
        assert accepts_untagged(federation, part[1], remote) != is_protected


def test_inclusion_waits_while_the_parent_excludes_the_prefix(federation):
    member = federation.get_node("t0-r0-m0")
    part = list(ipaddress.ip_network(member.prefixes[0]).subnets())[1]
    for alliance, participant in LEVELS[1:]:
        federation.administer(alliance, "prefix", "exclude", participant, part,
                              "--disconnect-members")
    Alliance(federation, "/t0/r0").assert_refused("prefix include", "prefix", "add", member, part)
    command = ("/t0/r0", "prefix", "include", member, part)
    result = federation.administer(*command, "--timeout", "3", expected_status=3)
    assert "to end the exclusion" in result.stderr
    federation.administer("/t0", "prefix", "include", "r0", part)
    federation.administer(*command, *parse_retry_options(result))


def test_released_prefix_is_protected_when_it_is_delegated_again(federation):
    remote = federation.get_node("t1-r1-m0")
    for alliance, participant in LEVELS:
        federation.administer(alliance, "prefix", "add", participant, PREFIX)
    for alliance, participant in reversed(LEVELS):
        federation.administer(alliance, "prefix", "remove", participant, PREFIX)
    run_during_outage(federation, "/t1/r1", "/", "prefix", "release", PREFIX)
    assert accepts_untagged(federation, ADDRESS, remote)
    for alliance, participant in LEVELS:
        federation.administer(alliance, "prefix", "add", participant, PREFIX)
        assert not accepts_untagged(federation, ADDRESS, remote)


def test_new_address_space_is_refused_while_a_registry_is_unreachable(federation):
    root = Alliance(federation, "/")
    replicas = federation.list_nodes("replica", "/t1/r1")
    federation.pause(*replicas)
    root.assert_refused("alliance t1 is unreachable", "prefix", "add", "t0", PREFIX)
    root.assert_refused("--trial", "member", "add", "new", "--prefix", PREFIX)
    federation.resume(*replicas)
    federation.wait_for_leader("/t1/r1")
    root.run("prefix", "add", "t0", PREFIX)


def test_alliance_detaches_only_after_its_removal(federation):
    first, second = Alliance(federation, "/t0/r0"), Alliance(federation, "/t0/r1")
    first.assert_refused("still lists", "alliance", "detach", "--force")
    federation.administer("/t0", "member", "remove", "r0")
    first.run("alliance", "detach")

    federation.kill(*federation.list_nodes("replica", "/t0"))
    second.assert_refused("does not answer", "alliance", "detach")
    second.run("alliance", "detach", "--force")


def test_takeover_and_short_prefix_need_force(federation):
    root, region = Alliance(federation, "/"), Alliance(federation, "/t1/r0")
    region.run("member", "add", "new")
    commands = [(region, "from t1-r0-m0", "prefix add new 10.16.0.128/25"),
                (root, "from t1", "prefix add t0 10.16.0.0/20"),
                (root, "shorter than /8", "prefix add t0 0.0.0.0/0"),
                (root, "shorter than /8", "member add all --prefix 2000::/3")]
    federation.run("join", "all", "--alliance", "/t0/r0", "--prefix", "::/0", expected_status=1)
    for alliance, cause, command in commands:
        alliance.assert_refused(cause, *command.split())
        alliance.run(*command.split(), "--force", "--disconnect-members")


def test_block_is_not_taken_from_the_members_inside_it(federation):
    root, top = Alliance(federation, "/"), Alliance(federation, "/t1")
    member_prefix = federation.get_node("t1-r0-m0").prefixes[0]
    for alliance, command in [(root, "prefix remove t1 10.16.0.0/12"),
                              (top, "prefix remove r0 10.16.0.0/16"),
                              (root, "prefix add t0 10.16.0.0/20 --force"),
                              (top, "member add new --prefix 10.16.0.0/20 --force")]:
        alliance.assert_refused(f"own {member_prefix}, ", *command.split())
    root.run("prefix", "add", "t0", "10.16.128.0/20", "--force")
    top.run("prefix", "add", "r0", member_prefix)
    top.run("prefix", "remove", "r0", "10.16.0.0/16")
    federation.run("load", "--duration", "1")

    federation.kill(*federation.list_nodes("replica", "/t1/r0"))
    command = ("prefix", "remove", "r0", member_prefix)
    top.assert_refused("alliance r0 is unreachable", *command)
    federation.administer("/t1", *command, "--disconnect-members", "--timeout", "2",
                          expected_status=3)


def test_file_takes_no_block_from_the_members_inside_it(federation, tmp_path):
    top = Alliance(federation, "/t1")
    cause = f"own {federation.get_node('t1-r0-m0').prefixes[0]}, "
    members_file, prefix_file = tmp_path / "members.csv", tmp_path / "prefixes.txt"
    members_file.write_text("alliance,member,prefix\n/t1,new,10.16.0.0/20\n")
    prefix_file.write_text("10.16.0.0/20\n")
    apply_members = ("member", "apply", members_file)
    for command in (apply_members, ("prefix", "import", "r1", prefix_file, "--force")):
        top.assert_refused(cause, *command, "--dry-run")
        top.assert_refused(cause, *command)
        top.run(*command, "--dry-run", "--disconnect-members")
    result = top.run(*apply_members, "--dry-run", "--disconnect-members")
    assert "takes 10.16.0.0/20 from r0" in result.stderr
    members_file.write_text("alliance,member,prefix\n/t1,r0,10.16.128.0/20\n")
    top.assert_refused(cause, *apply_members, "--prune")
    federation.run("load", "--duration", "1")
    top.run(*apply_members, "--prune", "--disconnect-members")

    federation.kill(*federation.list_nodes("replica", "/t0/r0"))
    members_file.write_text(f"alliance,member,prefix\n/,new,{PREFIX}\n")
    Alliance(federation, "/").assert_refused("t0 is unreachable", *apply_members, "--dry-run")


def test_trial_of_enforced_addresses_is_refused_until_they_are_lowered(federation, tmp_path):
    top, region = Alliance(federation, "/t1"), Alliance(federation, "/t1/r0")
    remote, prefix = federation.get_node("t0-r0-m0"), "10.16.200.0/24"
    members_file = tmp_path / "members.csv"
    members_file.write_text(f"alliance,member,prefix\n/t1/r0,new,{prefix}\n")
    for alliance, command in [(region, f"member add new --prefix {prefix}"),
                              (region, f"prefix add t1-r0-m0 {prefix}"),
                              (region, f"member apply {members_file} --prune"),
                              (region, f"member apply {members_file} --dry-run"),
                              (top, f"prefix add r1 {prefix} --force")]:
        alliance.assert_refused(f"{prefix} on trial", *command.split(), "--trial")
    assert not accepts_untagged(federation, "10.16.200.1", remote)

    region.run("prefix", "relax", prefix, "--announced")
    federation.run("join", "new", "--alliance", region.path, "--prefix", prefix, "--trial")
    assert region.read_members()["new"]["stage"] == "trial"
    assert accepts_untagged(federation, "10.16.200.1", remote)
