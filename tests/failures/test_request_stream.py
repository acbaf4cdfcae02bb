"""A child gets its grants although its requests arrive faster than its parent confirms them."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.administration import Alliance
from support.internet import accepts_untagged
from support.program import run_zanmere

REQUEST_INTERVAL_S = 0.25
ENFORCEMENT_TIMEOUT_S = 50
MAX_REQUEST_COUNT = 256


def test_enforcement_reaches_a_region_that_keeps_sending_requests(lab, tmp_path, firewall):
    path = tmp_path / "members.csv"
    path.write_text("alliance,member,prefix\n/north,a,10.1.0.0/16\n/south,b,10.2.0.0/16\n"
                    "/,relay,10.3.0.0/16\n")
    lab.up("--members", path)
    replicas, borders = lab.list_nodes("replica", "/"), lab.list_nodes("border")
    firewall.track(*replicas, *borders)
    south, is_finished = Alliance(lab, "/south"), threading.Event()
    options = ["--descriptor", Alliance(lab, "/north").get_descriptor_file(),
               "--identity", lab.directory / "administrator", "--timeout", 1]

    def relax_prefix(index):
        if not is_finished.wait(start_time + index * REQUEST_INTERVAL_S - time.monotonic()):
            run_zanmere("prefix", "relax", "a", f"10.1.{index}.128/25", *options,
                        expected_status=None)

    south.run("prefix", "relax", "b")
    # The root now confirms slowly, because it reaches its borders only through its member.
    firewall.partition(replicas, borders)
    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as pool:
        pool.map(relax_prefix, range(MAX_REQUEST_COUNT))
        try:
            time.sleep(8)
            south.run("prefix", "enforce", "b", "--timeout", ENFORCEMENT_TIMEOUT_S)
        finally:
            is_finished.set()
    assert not accepts_untagged(lab, lab.get_node("b").get_address(), lab.get_node("a"))
