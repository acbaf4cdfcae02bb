"""The Debian package, unpacked outside the checkout and checked with Debian's own tools."""

import re
import tomllib

import pytest

from support import program
from support.tools import run_tool
from support.traffic import Traffic

UNITS = ["zanmere-router@test.service", "zanmere-replica@test.service", "zanmere-sync@test.service"]


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    (directory / "zanmere_0.0.1_amd64.deb").touch()
    run_tool(program.REPOSITORY_ROOT / "packaging/build-package.sh", program.BINARY, directory)
    (only_package,) = directory.glob("zanmere_*.deb")
    return only_package


@pytest.fixture
def root(package, tmp_path, monkeypatch):
    """The package's files. The program in them replaces the one under test."""
    run_tool("dpkg-deb", "--extract", package, tmp_path / "root")
    monkeypatch.setattr(program, "BINARY", tmp_path / "root/usr/bin/zanmere")
    monkeypatch.chdir(tmp_path)
    return tmp_path / "root"


def test_lintian_has_no_error_or_warning(package):
    assert not re.search("(?m)^[EW]: ", run_tool("lintian", "--fail-on", "error,warning", package))


def test_systemd_accepts_the_units_and_rates_them_as_sandboxed(root):
    (root / "lib/systemd/system/sysinit.target").write_text("[Unit]\n")

    run_tool("systemd-analyze", "verify", f"--root={root}", "--man=no", "--recursive-errors=no",
             *UNITS, "zanmere-gateway.service")
    report = run_tool("systemd-analyze", "security", f"--root={root}", "--offline=yes", *UNITS)

    levels = re.findall(r"Overall exposure level for \S+: ([\d.]+)", report)
    assert len(levels) == len(UNITS) and max(map(float, levels)) <= 2.5


def test_manual_page_has_the_nested_commands(root):
    page = run_tool("zcat", root / "usr/share/man/man1/zanmere.1.gz")

    assert all(command in page for command in ("router run", "lab up", "member add"))


def test_package_has_the_changelog_of_its_version(package, root):
    version = run_tool("dpkg-deb", "--field", package, "Version").strip()
    changelog = run_tool("zcat", root / "usr/share/doc/zanmere/NEWS.md.gz")

    assert re.findall("(?m)^## (.*)", changelog)[0] == version


def test_links_of_the_installed_manual_lead_to_its_files(root):
    directory = root / "usr/share/doc/zanmere"
    text = run_tool("zcat", "-f", *directory.glob("*.md*"))

    targets = set(re.findall(r"\]\(([^)#:]+)[)#]", text))
    assert "glossary.md" in targets
    assert [target for target in targets if not (directory / target).exists()] == []


def test_installed_program_runs_a_lab_and_accepts_the_examples(root, lab):
    lab.up("--shape", "2x1x1", "--borders", 1)
    with Traffic(lab.list_nodes("member")) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_delivered()

    directory = root / "usr/share/doc/zanmere/examples"
    border_path = lab.get_config_path(lab.list_nodes("border")[0])
    border = tomllib.loads(border_path.read_text())
    for name, target in [("identity", border["identity_directory"]),
                         ("alliance.toml", border["alliance_file"]),
                         ("parent.toml", border["border"]["parent_alliance_file"])]:
        (directory / name).symlink_to(border_path.parent / target)
    for role in ("member", "border"):
        program.run_zanmere("config", "check", directory / f"{role}.toml")
    result = program.run_zanmere("config", "check", directory / "replica.toml", expected_status=1)
    assert "no replica has the signing key" in result.stderr
