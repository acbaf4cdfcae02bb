"""A registry that has lost history, and has made revisions since, readmits no removed member."""

import shutil
import time

import pytest

from support.administration import Alliance
from support.disks import wipe_disk
from support.internet import is_delivered
from support.waiting import wait_until

RECONNECTION_TIME_S = 10


def read_revision(region):
    return region.read_json("registry", "status")["revision"]


def fetch_revision(node):
    [revision] = [value for series, value in node.fetch_metrics().items()
                  if series.startswith("zanmere_state_revision")]
    return revision


def fetch_agreed_revision(region):
    """Returns the leader's revision, or None if any replica has another."""
    revision = fetch_revision(region.lab.wait_for_leader(region.path))
    revisions = set(map(fetch_revision, region.list_nodes("replica")))
    return revision if revisions == {revision} else None


def fork_history(region, removed_member, revision_difference):
    """Loses a confirmed removal, and makes revisions while the routers are paused.

    The registry's revision then exceeds that of the routers by `revision_difference`. Returns the
    routers' revision, and whether the registry has made any since the loss.
    """
    lab, replicas = region.lab, region.list_nodes("replica")
    lab.kill(replicas[0])
    common_revision = read_revision(region)
    region.run("member", "remove", removed_member)
    time.sleep(2)
    lab.kill(*replicas[1:])
    for replica in replicas[1:]:
        wipe_disk(replica)
    # The last revision may still be on its way to the router.
    time.sleep(1)
    router_revision = fetch_revision(region.list_nodes("member")[0])
    routers = region.list_nodes("member") + region.list_nodes("border")
    lab.pause(*routers)
    lab.start(*replicas)
    while (revision := read_revision(region)) < router_revision + revision_difference:
        if region.run("member", "add", f"new{revision}", "--timeout", 3,
                      expected_status=None).returncode != 0:
            break
    time.sleep(1)
    lab.resume(*routers)
    time.sleep(RECONNECTION_TIME_S)
    # A registry that has detected the loss answers no listing.
    revision = wait_until(lambda: fetch_agreed_revision(region), "all replicas have one revision")
    return router_revision, revision > common_revision


@pytest.mark.parametrize("revision_difference", [-1, 0, 1], ids=["behind", "equal", "ahead"])
def test_confirmed_removal_survives_a_fork_and_its_recovery(lab, tmp_path, revision_difference):
    lab.up("--shape", "1x1x3")
    region = Alliance(lab, "/t0/r0")
    destination, _, member = region.list_nodes("member")
    replicas = region.list_nodes("replica")
    _, has_forked = fork_history(region, member, revision_difference)
    assert not is_delivered(lab, member.inside, member.get_address(), destination), (
        "the routers have followed the forked history")

    lab.kill(*replicas)
    directories = [replica.data_directory.rename(tmp_path / replica.name) for replica in replicas]
    result = region.run("registry", "recover", *(f"--backup={path}" for path in directories),
                        "--data-directory", replicas[0].data_directory,
                        "--output", tmp_path / "recovered.toml", expected_status=None)
    if revision_difference >= 0 or has_forked:
        assert result.returncode == 1 and "leave the backup out" in result.stderr
        region.run("registry", "recover", "--state", destination.data_directory / "upper.state",
                   "--data-directory", replicas[0].data_directory,
                   "--output", tmp_path / "recovered.toml")
    shutil.copy(tmp_path / "recovered.toml", region.get_descriptor_file())
    lab.start(*replicas)
    assert member.name not in region.read_members(), "the recovery has undone the removal"


def test_routers_without_borders_do_not_follow_a_fork(lab, tmp_path):
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n/,a,10.1.0.0/16\n/,b,10.2.0.0/16\n/,c,10.3.0.0/16\n")
    lab.up("--members", path)
    destination, _, member = lab.list_nodes("member")
    expected_revision, _ = fork_history(Alliance(lab, "/"), member, 1)
    assert fetch_revision(destination) == expected_revision
    assert not is_delivered(lab, member.inside, member.get_address(), destination)
