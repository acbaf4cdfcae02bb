"""The exit statuses of `member apply` and `prefix import`."""

import pytest

from support.administration import Alliance


@pytest.fixture
def region(lab):
    lab.up("--shape", "1x1x3", "--borders", 1)
    return Alliance(lab, "/t0/r0")


def test_repeated_import_waits_for_the_end_of_an_exclusion(lab, region, tmp_path):
    lab.administer("/t0", "prefix", "exclude", "r0", "10.0.200.0/24")
    path = tmp_path / "prefixes.txt"
    path.write_text("10.0.200.0/24\n")
    command = ("prefix", "import", "t0-r0-m0", path)

    for _ in range(2):
        region.run(*command, "--timeout", 4, expected_status=3)

    lab.administer("/t0", "prefix", "include", "r0", "10.0.200.0/24")
    region.run(*command)
    assert "10.0.200.0/24" in region.read_members()["t0-r0-m0"]["owned"]


def test_unchanged_import_ignores_another_members_wait(lab, tmp_path):
    path = tmp_path / "input.txt"
    path.write_text("alliance,member,prefix\n/,a,10.1.0.0/16\n")
    lab.up("--members", path)
    root = Alliance(lab, "/")
    root.run("member", "add", "new", "--prefix", "198.51.100.0/24", "--trial", "--timeout", 3,
             expected_status=3)
    path.write_text("10.1.0.0/16\n")

    assert root.read_json("prefix", "import", "a", path)["status"] == "unchanged"


def test_prune_refuses_a_truncated_file(region, tmp_path):
    first = region.lab.get_node("t0-r0-m0")
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n" + "".join(
        f"{region.path},{first},{prefix}\n" for prefix in first.prefixes))
    command = ("member", "apply", path, "--alliance", region.path, "--prune")

    region.assert_refused("would reduce the members from 3 to 1", *command)

    region.run(*command, "--force")
    assert list(region.read_members()) == [first.name]


def test_multicast_and_link_local_prefixes_are_refused(lab, tmp_path):
    lab.up("--shape", "1x1x1", "--borders", 1)
    root = Alliance(lab, "/")
    path = tmp_path / "members.csv"
    for prefix in ("224.0.0.0/8", "169.254.1.0/24", "fe80::/10", "ff02::/16"):
        path.write_text(f"alliance,member,prefix\n/,new,{prefix}\n")
        for options in ([], ["--dry-run"]):
            root.assert_refused("multicast or link-local", "member", "apply", path,
                                "--alliance", "/", *options)


def test_column_with_punctuation_is_not_a_duplicate(lab, tmp_path):
    path = tmp_path / "members.csv"
    path.write_text("alliance,Member #,member,prefix\n/,17,a,10.1.0.0/16\n")

    lab.up("--members", path)

    assert list(lab.read_members("/")) == ["a"]
