"""The procedures of docs/repair.md."""

import shutil

import pytest

from support.administration import create_identity
from support.disks import back_up_disk, restore_disk
from support.program import run_zanmere
from support.traffic import Traffic
from support.waiting import wait_until


def read_replica_states(alliance, *arguments, **options):
    status = alliance.read_json("registry", "status", *arguments, **options)
    return [replica["state"] for replica in status["replicas"]]


def destroy_data(alliance, *replicas):
    alliance.lab.kill(*replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)


def replace_identity(alliance, replica):
    """Returns the public file of the replica's new identity."""
    directory = alliance.get_identity_directory(replica)
    shutil.rmtree(directory)
    return create_identity(directory, "replica", "--control",
                           alliance.read_config(replica)["control"])


def replace_replica(alliance, slot):
    replica = alliance.list_nodes("replica")[slot]
    destroy_data(alliance, replica)
    assert read_replica_states(alliance)[slot] == "unreachable"
    alliance.run("replica", "replace", slot, replace_identity(alliance, replica))
    alliance.run("alliance", "export", alliance.get_descriptor_file())
    alliance.lab.start(replica)
    alliance.lab.wait_until_ready(replica)


def assert_delegation_works(root, region):
    """A new block needs both registries, their link and all their routers."""
    root.run("prefix", "add", "north", "192.0.2.0/24", "--timeout", 90)
    region.run("prefix", "add", "as64500", "192.0.2.0/24")
    assert "192.0.2.0/24" in region.read_members()["as64500"]["owned"]


def test_every_replica_is_replaced_in_turn_under_traffic(region, root):
    lab = region.lab
    with Traffic(lab.list_nodes("member")) as traffic:
        for slot in range(3):
            replace_replica(region, slot)
        assert_delegation_works(root, region)
        assert sorted(read_replica_states(region)) == ["follower", "follower", "leader"]
    traffic.report.assert_delivered()


def test_router_with_an_empty_disk_and_an_old_descriptor_follows_two_replacements(region):
    lab, member = region.lab, region.lab.get_node("as64500")
    old_descriptor = region.get_descriptor_file().read_text()
    destroy_data(region, member)
    for slot in range(2):
        replace_replica(region, slot)
    region.get_descriptor_file().write_text(old_descriptor)
    lab.start(member)
    lab.wait_until_ready(member)


@pytest.mark.parametrize("has_old_disk", [False, True], ids=["empty_disk", "old_disk"])
def test_replica_with_an_old_descriptor_follows_two_replacements(region, has_old_disk):
    replica = region.list_nodes("replica")[2]
    old_descriptor = region.get_descriptor_file().read_text()
    region.lab.kill(replica)
    old_disk = back_up_disk(replica)
    region.lab.start(replica)
    region.lab.wait_until_ready(replica)
    for slot in range(2):
        replace_replica(region, slot)
    region.lab.kill(replica)
    restore_disk(replica, old_disk if has_old_disk else {})
    region.get_descriptor_file().write_text(old_descriptor)
    region.lab.start(replica)
    region.lab.wait_until_ready(replica)


@pytest.mark.parametrize("is_parent_down", [True, False], ids=["parent", "child"])
def test_registry_follows_three_replacements_that_it_has_missed(region, root, is_parent_down):
    stopped, changed = (root, region) if is_parent_down else (region, root)
    stopped_replicas = stopped.list_nodes("replica")
    region.lab.kill(*stopped_replicas)
    for slot in range(3):
        replace_replica(changed, slot)
    region.lab.start(*stopped_replicas)
    region.lab.wait_until_ready(*stopped_replicas)

    # This needs a report to the parent and a grant from it.
    region.run("prefix", "relax", "as64500")


def test_outdated_descriptor_of_a_child_is_refused(region, root, tmp_path):
    outdated_file = shutil.copy(region.get_descriptor_file(), tmp_path / "outdated.toml")
    replace_replica(region, 0)
    assert_delegation_works(root, region)

    root.assert_refused("is older than", "member", "update", "north", "--child", outdated_file)


def test_replacement_with_the_endpoint_of_another_slot_is_refused(region, tmp_path):
    endpoint = region.read_config(region.list_nodes("replica")[1])["control"]
    region.assert_refused("same endpoint", "replica", "replace", 0,
                          create_identity(tmp_path / "new", "replica", "--control", endpoint))


def test_recovery_from_an_old_backup_readmits_no_removed_member(region, root, tmp_path):
    lab, replicas = region.lab, region.list_nodes("replica")
    region.run("registry", "backup", tmp_path / "backup")
    region.run("member", "remove", "as64501")
    with Traffic([lab.get_node("as64500"), lab.get_node("as64502")]) as traffic:
        destroy_data(region, *replicas)
        assert read_replica_states(region, "--timeout", 1, expected_status=1) == ["unreachable"] * 3
        result = region.read_json("registry", "recover", "--backup", tmp_path / "backup",
                                  "--data-directory", replicas[0].data_directory,
                                  "--output", tmp_path / "north.toml")
        assert result["incarnation"] > 1
        shutil.copy(tmp_path / "north.toml", region.get_descriptor_file())
        lab.start(*replicas)
        assert list(region.read_members()) == ["as64500"]
        assert [entry["change"] for entry in region.read_audit_log()] == [
            "alliance init", "registry recover"]
        assert_delegation_works(root, region)
    traffic.report.assert_delivered()


def test_recovery_onto_new_replicas_from_a_state_file(region, root, tmp_path):
    lab, replicas = region.lab, region.list_nodes("replica")
    state_file = lab.get_node("as64500").data_directory / "upper.state"
    wait_until(state_file.exists, "the router has stored its state")
    destroy_data(region, *replicas)
    shutil.rmtree(lab.directory / "recovery")
    result = region.run(
        "registry", "recover", "--state", state_file,
        *(f"--replica={replace_identity(region, replica)}" for replica in replicas),
        "--data-directory", replicas[0].data_directory, "--output", tmp_path / "north.toml")
    assert "no node trusts the new registry" in result.stderr
    shutil.copy(tmp_path / "north.toml", region.get_descriptor_file())
    lab.start(*replicas)
    root.run("member", "update", "north", "--child", tmp_path / "north.toml")
    for router in region.list_nodes("member") + region.list_nodes("border"):
        lab.kill(router)
        lab.start(router)
    lab.wait_until_ready()
    assert_delegation_works(root, region)


@pytest.mark.parametrize("signer", ["recovery key", "two replicas", "one replica"])
def test_running_routers_follow_only_a_certified_recovery(region, tmp_path, signer):
    lab, replicas = region.lab, region.list_nodes("replica")
    region.run("registry", "recovery-key", create_identity(tmp_path / "offline", "recovery"))
    region.run("registry", "backup", tmp_path / "backup")
    shutil.copytree(region.get_identity_directory(replicas[1]), tmp_path / "old")
    # `lab admin` adds the key of the replica that remains, and the lab's former recovery key.
    signer_options = {"recovery key": ["--sign-with", tmp_path / "offline"],
                      "two replicas": ["--sign-with", tmp_path / "old"]}.get(signer, [])
    replica_files = [tmp_path / "remaining.toml"]
    run_zanmere("identity", "export", "replica", region.get_identity_directory(replicas[0]),
                *replica_files, "--control", region.read_config(replicas[0])["control"])

    with Traffic(lab.list_nodes("member")) as traffic:
        destroy_data(region, *replicas)
        replica_files += [replace_identity(region, replica) for replica in replicas[1:]]
        region.run("registry", "recover", "--backup", tmp_path / "backup", *signer_options,
                   *(f"--replica={path}" for path in replica_files),
                   "--data-directory", replicas[0].data_directory, "--output", tmp_path / "new")
        shutil.copy(tmp_path / "new", region.get_descriptor_file())
        lab.start(*replicas)
        lab.wait_until_ready(*replicas)
        # The routers confirm a change only if they have accepted its state.
        result = region.read_json("seed", "rotate", "--all", "--timeout", 10, expected_status=None)
        assert result["status"] == ("complete" if signer_options else "saved")
    traffic.report.assert_delivered()


def test_recovery_replaces_the_lost_key_of_the_last_administrator(region, tmp_path):
    lab, replicas = region.lab, region.list_nodes("replica")
    (administrator,) = region.read_json("admin", "list")["administrators"]
    state_file = lab.get_node("as64500").data_directory / "upper.state"
    wait_until(state_file.exists, "the router has stored its state")
    new_identity = ["--identity", tmp_path / "new"]
    command = ["registry", "recover", "--state", state_file,
               "--admin", administrator["name"], create_identity(tmp_path / "new", "admin"),
               "--data-directory", replicas[0].data_directory, "--output", tmp_path / "north.toml"]
    region.assert_refused("still has a leader", *command, *new_identity, "--force")

    with Traffic(lab.list_nodes("member")) as traffic:
        destroy_data(region, *replicas)
        region.run(*command, "--identity", region.get_identity_directory("as64500"))
        shutil.copy(tmp_path / "north.toml", region.get_descriptor_file())
        lab.start(*replicas)
        region.run("seed", "rotate", "--all", *new_identity)
    traffic.report.assert_delivered()
    assert "registry recover: admin revoke" in region.run("registry", "audit", *new_identity).stdout
    assert "access denied" in region.run("member", "list", expected_status=1).stderr


@pytest.mark.asan
def test_recovery_refuses_unsafe_input(region, root, tmp_path):
    backup_file = tmp_path / "backup"
    command = ["registry", "recover", "--backup", backup_file,
               "--data-directory", tmp_path / "data", "--output", tmp_path / "north.toml"]
    root.run("registry", "backup", backup_file)
    region.assert_refused("another alliance", *command)
    backup_file.write_bytes(backup_file.read_bytes().replace(b"north", b"forth"))
    region.assert_refused("checksum", *command)
    backup_file.unlink()
    region.run("registry", "backup", backup_file)
    region.assert_refused("still has a leader", *command)

    region.lab.kill(*region.list_nodes("replica"), *region.list_nodes("border")[:2])
    assert "2 of 3 witnesses" in region.run(*command, expected_status=1).stderr
    assert not (tmp_path / "data").exists()
    region.run(*command, "--force")


def test_removed_alliance_detaches_and_assigns_its_own_space(region, root):
    root.run("member", "remove", "north")
    region.run("alliance", "detach")
    assert region.read_json("registry", "status")["parent"] is None
    with Traffic(region.list_nodes("member")) as traffic:
        region.run("prefix", "add", "as64500", "192.0.2.0/24")
    traffic.report.assert_delivered()
