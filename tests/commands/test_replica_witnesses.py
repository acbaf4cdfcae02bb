"""`witness off` and `witness on` in an alliance whose witnesses are its replicas."""

import re

from support.administration import Alliance
from support.waiting import wait_until


def test_witness_on_accepts_a_replica_after_the_confirmation(lab, tmp_path):
    members_file = tmp_path / "members.csv"
    members_file.write_text("alliance,member,prefix\n/,a,10.1.0.0/16\n/,b,10.2.0.0/16\n")
    lab.up("--members", members_file)
    root = Alliance(lab, "/")
    wait_until(lambda: root.read_json("registry", "status")["witness_count"] == 5,
               "the replicas and both members are witnesses")
    nodes = [lab.list_nodes("replica")[2], *lab.list_nodes("member")]
    lab.kill(*nodes)
    removal = ["member", "remove", "b", "--idempotency-key", "removal"]
    message = root.run(*removal, "--timeout", 15, expected_status=3).stderr
    witness = re.search(r"@replica2-\w+", message)[0]
    root.run("witness", "off", witness)
    lab.start(*nodes[:2])
    root.run(*removal)
    wait_until(lambda: root.read_routers()["a"]["online"], "the router a has restarted")
    root.run("witness", "on", witness)
    root.assert_refused("is not a witness", "witness", "on", "@replica2-00000000")
