"""The metric behind the alert ZanmereRegistryWithoutLeader."""

from support.administration import create_identity
from support.waiting import wait_until


def test_replaced_leader_knows_no_leader(lab, tmp_path):
    lab.up("--shape", "1x1x2")
    alliance = lab.list_nodes("member")[0].alliance
    leader = lab.wait_for_leader(alliance)
    slot = [replica.name for replica in lab.list_nodes("replica", alliance)].index(leader.name)

    lab.administer(alliance, "replica", "replace", slot,
                   create_identity(tmp_path / "new", "replica", "--control", "127.0.0.1:1"))

    wait_until(lambda: "has been replaced" in leader.fetch_page("/readyz")[1],
               "the replica knows of its replacement")
    assert [value for series, value in leader.fetch_metrics().items()
            if series.startswith("zanmere_replica_has_leader")] == [0]
