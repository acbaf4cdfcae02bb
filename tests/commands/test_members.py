"""The commands `member`, `seed`, `witness` and `admin`."""

import pytest

from support.administration import create_identity, parse_retry_options

WITHOUT_SECOND_MEMBER = ("alliance,member,prefix\n"
                         "/north,as64500,10.1.0.0/16\n/north,as64500,2001:db8:1::/48\n")


@pytest.mark.asan
def test_member_is_added_listed_rotated_and_removed(region, tmp_path):
    router_file = create_identity(tmp_path / "router", "router", "--name", "r1",
                                  "--outside", "127.0.0.1:7100")
    # The name is also that of a command.
    region.run("member", "add", "--prefix", "10.1.128.0/17", "admin", "--router", router_file,
               "--force")
    region.run("seed", "rotate", "admin")
    region.run("--timeout", "60", "seed", "rotate", "--all")
    assert region.read_json("member", "list")["members"][-1] == {
        "name": "admin", "state": "active", "prefixes": ["10.1.128.0/17"], "seed_generation": 3}
    assert region.read_members()["as64500"]["owned"] == ["10.1.0.0/17", "2001:db8:1::/48"]
    header, row, *_ = map(str.split, region.run("member", "list").stdout.splitlines())
    assert dict(zip(header, row))["NOT_OWNED"] == "10.1.128.0/17"

    result = region.read_json("member", "remove", "admin")
    assert list(region.read_members()) == ["as64500", "as64501"]
    (entry,) = region.read_json("registry", "audit", "--from", result["revision"])["entries"]
    assert entry["change"] == "member remove admin"
    assert entry["idempotency_key"] == result["idempotency_key"]


@pytest.mark.asan
def test_refused_command_changes_nothing(region):
    for cause, command in [
        ("already exists", "member add as64500 --prefix 10.3.0.0/16"),
        ("must match", "member add a/b"),
        ("no member", "member remove absent"),
        ("no member", "seed rotate absent"),
        ("host bits", "prefix add as64500 10.3.0.0/16 10.4.0.1/16"),
        ("10.2.0.0/16", "prefix add as64500 10.3.0.0/16 10.2.0.0/16"),
        ("not delegated", "prefix add as64500 192.0.2.0/24"),
        ("not among", "prefix remove as64500 10.2.0.0/16"),
        ("not inside", "prefix exclude as64500 10.2.1.0/24"),
        ("no withdrawn address", "prefix release 10.1.0.0/16"),
        ("no sibling", "router drain as64500"),
        ("not a witness", "witness off as64500"),
    ]:
        region.assert_refused(cause, *command.split())
    region.assert_refused("no member", "seed", "rotate", "")
    for arguments in [], ["as64500", "--all"]:
        region.run("seed", "rotate", *arguments, expected_status=2)


def test_retry_after_an_unknown_outcome_applies_the_change_once(region):
    replicas = region.list_nodes("replica")
    region.lab.pause(*replicas)
    result = region.run("seed", "rotate", "as64500", "--timeout", 1, expected_status=3)
    assert "unknown" in result.stderr
    region.lab.resume(*replicas)
    for _ in range(2):
        region.run("seed", "rotate", "as64500", *parse_retry_options(result))
    assert region.read_members()["as64500"]["seed_generation"] == 2
    region.assert_refused("another request", "seed", "rotate", "--all",
                          *parse_retry_options(result))


@pytest.mark.parametrize("verb", ["remove", "apply"])
def test_retry_reports_no_success_until_witnesses_confirm(region, tmp_path, verb):
    members_file = tmp_path / "members.csv"
    members_file.write_text(WITHOUT_SECOND_MEMBER)
    command = ["member", verb, *(["as64501"] if verb == "remove" else [members_file, "--prune"])]
    borders = region.list_nodes("border")[:2]
    region.lab.kill(*borders)
    result = region.run(*command, "--timeout", 5, expected_status=3)
    assert all(border.name in result.stderr for border in borders)
    assert region.read_members()["as64501"]["state"] == "removing"
    command += parse_retry_options(result)
    region.run(*command, "--timeout", 3, expected_status=3)

    region.run("witness", "off", borders[0])
    region.run(*command)
    assert "as64501" not in region.read_members()
    assert region.read_routers()[borders[0].name]["state"] == "switched-off"
    region.lab.start(*borders)
    region.run("witness", "on", borders[0])
    assert region.read_routers()[borders[0].name]["witness"]


@pytest.mark.asan
def test_apply_withdraws_only_when_asked(region, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text(WITHOUT_SECOND_MEMBER + "/north,as64500,10.2.0.0/16\n"
                            "/north,as64503,10.3.0.0/16\n/south,as64502,172.16.0.0/16\n")
    command = ["member", "apply", members_file]
    assert region.run(*command, "--dry-run", "--prune").stdout.splitlines() == [
        "+ prefix as64500 10.2.0.0/16", "+ member as64503", "+ prefix as64503 10.3.0.0/16",
        "- member as64501", "- prefix as64501 10.2.0.0/16", "- prefix as64501 2001:db8:2::/48"]
    region.assert_refused("lacks member as64501", *command)
    region.assert_refused("none is for /east", *command, "--prune", "--alliance", "east")

    region.run(*command, "--prune")
    assert {name: member["owned"] for name, member in region.read_members().items()} == {
        "as64500": ["10.1.0.0/16", "10.2.0.0/16", "2001:db8:1::/48"], "as64503": ["10.3.0.0/16"]}
    assert region.read_json(*command)["status"] == "unchanged"


def test_administrator_acts_within_its_scope_until_revoked(region, tmp_path):
    public_file = create_identity(tmp_path / "bob", "admin")
    as_bob = ["--identity", tmp_path / "bob"]
    region.assert_refused("access denied", "member", "list", *as_bob)
    region.assert_refused("must match", "admin", "add", "bob", public_file, "--participant", "")
    region.run("admin", "add", "bob", public_file, "--participant", "as64500")
    first, second = region.read_json("admin", "list")["administrators"]
    assert (first["participant"], second["participant"]) == (None, "as64500")

    region.run("seed", "rotate", "as64500", *as_bob)
    assert region.read_audit_log()[-1]["actor"] == "bob"
    region.assert_refused("permission denied", "seed", "rotate", "as64501", *as_bob)
    region.assert_refused("whole alliance", "registry", "backup", tmp_path / "backup", *as_bob)
    region.assert_refused("at least one administrator", "admin", "revoke", first["name"])
    region.run("admin", "revoke", "bob")
    region.assert_refused("access denied", "seed", "rotate", "as64500", *as_bob)
