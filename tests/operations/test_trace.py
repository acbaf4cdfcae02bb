"""`zanmere trace` on a lab of three levels."""

import pytest

from support.firewall import run_nft
from support.program import run_zanmere
from support.signals import reload_contact, run_trace, wait_for_trace

# Each part would have an effect in a shell, a format string or a web page.
CONTACT_SUFFIX = ' "NOC" <b>$(id)</b> {} %n Müller'


@pytest.mark.asan
@pytest.mark.tsan
def test_a_trace_tells_three_remote_faults_apart(require_namespaces, lab):
    lab.up("--shape", "2x1x1", "--borders", 1, "--workers", 2)
    sender, receiver = lab.list_nodes("member")
    borders = {border.alliance: border for border in lab.list_nodes("border")}
    path = [sender, *(borders[name] for name in ("/t0/r0", "/t0", "/t1", "/t1/r0")), receiver]
    source, destination = sender.get_address(), receiver.get_address()

    trace = wait_for_trace(lab, sender, source, destination, ("delivered", None, 6))
    assert [hop["verdict"] for hop in trace["hops"]] == ["tag"] * 5 + ["deliver"]
    assert [hop["contact"] for hop in trace["hops"]] == [None] * 6
    assert all(hop["rtt_ms"] > 0 for hop in trace["hops"][1:])

    for router in path:
        reload_contact(lab, router, router.name + CONTACT_SUFFIX)
    trace = wait_for_trace(lab, sender, sender.get_address(6), receiver.get_address(6),
                           ("delivered", None, 6))
    assert [hop["contact"] for hop in trace["hops"]] == [
        router.name + CONTACT_SUFFIX for router in path]
    assert receiver.name + CONTACT_SUFFIX in run_zanmere(
        "trace", source, destination, lab.get_config_path(sender), expected_status=None).stdout
    assert "not printable" in reload_contact(lab, receiver, "\x1b[2J", expected_status=1).stderr
    reload_contact(lab, receiver, "")

    for addresses, result, verdict in [((destination, source), "dropped", "drop"),
                                       ((source, "192.0.2.1"), "no_answer", "upstream"),
                                       ((source, source + 1), "delivered", "deliver")]:
        trace = run_trace(lab, sender, *addresses)
        assert (trace["result"], [hop["verdict"] for hop in trace["hops"]]) == (result, [verdict])
    for router, address in (path[1], destination), (sender, receiver.get_address(6)):
        run_zanmere("trace", source, address, lab.get_config_path(router), expected_status=1)

    lab.administer(receiver.alliance, "prefix", "remove", receiver, receiver.prefixes[1])
    wait_for_trace(lab, sender, sender.get_address(6), receiver.get_address(6),
                   ("dropped", "no_route", 5))

    lab.kill(receiver)
    wait_for_trace(lab, sender, source, destination, ("no_answer", None, 5))

    run_nft(f"""table inet trace_test {{ chain input {{
                    type filter hook input priority filter
                    udp dport {borders["/t1"].outside[1]} drop
                }}; }}""")
    try:
        wait_for_trace(lab, sender, source, destination, ("no_answer", None, 3))
    finally:
        run_nft("delete table inet trace_test")
