"""Wrong input gets a located message and changes nothing; a spreadsheet's output works."""

import pytest

from support.program import run_zanmere
from support.traffic import Traffic

pytestmark = pytest.mark.asan

HEADER = "alliance,member,prefix\n"
FIRST_ROW = "/t0/r0,first,10.1.0.0/16\n"

# The wrong row, and text that the message must quote.
WRONG_ROWS = {
    "host_bits": ("/t0/r0,second,10.2.0.1/16", "10.2.0.1/16"),
    "prefix_length": ("/t0/r0,second,10.2.0.0/33", "10.2.0.0/33"),
    "malformed_prefix": ("/t0/r0,second,2001:db8:::/48", "2001:db8:::"),
    "second_owner": ("/t1/r0,second,10.1.0.0/16", "10.1.0.0/16"),
    "second_alliance": ("/t0/r1,first,10.2.0.0/16", "first"),
    "name_with_path": ("/t0/r0,../second,10.2.0.0/16", "../second"),
    "name_with_dash": ("/t0/r0,-second,10.2.0.0/16", "-second"),
    "alliance_with_dots": ("/t0/..,second,10.2.0.0/16", ".."),
    "missing_column": ("/t0/r0,second", "prefix"),
    "open_quote": ('/t0/r0,"second,10.2.0.0/16', "quot"),
}

SPREADSHEET_FILES = {
    "byte_order_mark_and_quotes":
        '\ufeff"Alliance","Member","Prefix"\r\n"/t0/r0","first","10.1.0.0/16"\r\n'
        '"/t0/r0","first","2001:DB8:1::/48"\r\n,,\r\n'
        '"/t0/r0","second","10.2.0.0/16"\r\n"/t0/r0","second","2001:0db8:0002::/48"',
    "title_semicolons_and_other_columns":
        "Members;;;\r\n;;;\r\nPREFIX;Note;MEMBER;ALLIANCE\r\n10.1.0.0/16 ;a, b; first;/t0/r0\r\n"
        "2001:db8:1::/48;;first;/t0/r0\r\n10.2.0.0/16;;second;/t0/r0\r\n"
        "2001:db8:2::/48;;second;/t0/r0\r\n\r\n",
}


@pytest.mark.parametrize("row, expected_text", WRONG_ROWS.values(), ids=WRONG_ROWS)
def test_wrong_row_is_located_and_creates_nothing(lab, tmp_path, row, expected_text):
    path = tmp_path / "members.csv"
    path.write_text(f"{HEADER}{FIRST_ROW}\n{row}\n")

    message = lab.up("--members", path, expected_status=1).stderr

    assert f"{path}:4" in message
    assert expected_text in message.replace(str(path), "")
    assert not lab.directory.exists()


@pytest.mark.parametrize("content", SPREADSHEET_FILES.values(), ids=SPREADSHEET_FILES)
def test_spreadsheet_file_gives_a_working_lab(lab, tmp_path, content):
    path = tmp_path / "members.csv"
    path.write_bytes(content.encode())

    lab.up("--members", path)

    members = lab.list_nodes("member")
    assert {member.name: member.prefixes for member in members} == {
        "first": ["10.1.0.0/16", "2001:db8:1::/48"], "second": ["10.2.0.0/16", "2001:db8:2::/48"]}
    with Traffic(members) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()


def test_wrong_prefix_or_name_changes_nothing(lab):
    lab.up("--shape", "1x2x1")
    member, other = lab.list_nodes("member")
    alliances = {node.alliance for node in lab.list_nodes("replica")}

    def describe_lab():
        return ([lab.read_registry(alliance)["members"] for alliance in alliances],
                sorted(lab.directory.glob("nodes/*")), [node.name for node in lab.list_nodes()])

    expected = describe_lab()
    add_prefix = ("admin", member.alliance, "prefix", "add", member)
    join = ("join", "--alliance", member.alliance)
    for *command, wrong_value in [
            (*add_prefix, "10.0.0.1/8"), (*add_prefix, "10.0.0.0/"),
            (*add_prefix, other.prefixes[0]),
            ("admin", member.alliance, "member", "remove", "unknown"),
            ("admin", member.alliance, "seed", "rotate", "a/b"),
            (*join, "../outside"), (*join, "two words"), (*join, other.name),
            (*join, "new", "--prefix", "10.0.0.1/8"),
            (*join, "new", "--prefix", member.prefixes[0]),
            (*join, "new", "--prefix", other.prefixes[0]),
            ("join", "new", "--alliance", "/unknown")]:
        result = lab.run(*command, wrong_value, expected_status=None)
        assert result.returncode in (1, 2) and wrong_value in result.stderr, result
        assert describe_lab() == expected, result


@pytest.mark.parametrize("kind, command", [("member", "router"), ("replica", "replica")])
def test_wrong_configuration_is_located(lab, kind, command):
    lab.up("--shape", "1x1x1")
    path = lab.get_config_path(lab.list_nodes(kind)[0])
    lab.down()
    lines = [line for line in path.read_text().splitlines() if "clock_offset_ms" not in line]

    for wrong_line, expected_text in [("clock_ofset_ms = 1", "clock_ofset_ms"),
                                      ('clock_offset_ms = "late"', "clock_offset_ms"),
                                      ("clock_offset_ms 1", "=")]:
        path.write_text("\n".join(["# comment", wrong_line, *lines]))
        message = run_zanmere(command, "run", path, expected_status=1).stderr
        assert f"{path}:2" in message and expected_text in message
