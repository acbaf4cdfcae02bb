"""Measures what congested links, overloaded borders and starved hosts cost. Needs root and 8 CPUs.

The variable ZANMERE_BINARY selects another build than build/bin/zanmere.
"""

import argparse
import os
import sys

from bench.congestion import native_traffic, overload, starved_hosts
from bench.congestion.testbed import run_command
from scripts.lab_client import open_temporary_lab

CASES = {
    "starved-host": starved_hosts.measure_starved_host,
    "bursts": starved_hosts.measure_bursts,
    "overloaded-border": overload.measure_overloaded_border,
    "overloaded-link": overload.measure_overloaded_link,
    "dead-member": overload.measure_dead_member,
    "native-flood": native_traffic.measure_native_flood,
    "reverse-flood": native_traffic.measure_reverse_flood,
    "tcp-share": native_traffic.measure_tcp_share,
}


def enter_namespaces() -> None:
    """Restarts the program with its own network, whose processes all end with it."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount-proc", "--pid", "--kill-child",
                              *sys.orig_argv])
    run_command("mount -t tmpfs tmpfs /run")
    run_command("ip link set lo mtu 1500 up")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--duration", type=int, default=15, help="seconds of each measurement")
    parser.add_argument("--queue-ms", type=int, default=20, help="of a limited link")
    group = parser.add_argument_group("starved-host and bursts")
    group.add_argument("--shape", default="3x3x12")
    group.add_argument("--cpus", type=int, default=3, help="of the nodes; the load has the others")
    group.add_argument("--rates", type=int, nargs="+", default=[20_000, 70_000, 140_000])
    group.add_argument("--flood", action="store_true", help="add as many spoofed packets")
    group = parser.add_argument_group("overloaded-border and overloaded-link")
    group.add_argument("--hop", choices=("first", "later"), default="first")
    group.add_argument("--borders", type=int, default=1, help="of each alliance")
    group.add_argument("--workers", type=int, default=1, help="of each router")
    options = parser.parse_args()
    enter_namespaces()
    with open_temporary_lab() as lab:
        CASES[options.case](lab, options)


if __name__ == "__main__":
    main()
