"""Times joins with new address space and the other life cycle steps, while routers are dead."""

import argparse
import collections
import os
import random
import signal
import statistics
import time

from scripts.lab_client import Lab, open_temporary_lab

DEAD_ROUTER_COUNT = 10
# Longer than a lease, after which no change waits for a dead router.
LEASE_EXPIRY_S = 20


def kill_routers(lab: Lab) -> list[tuple[str, str]]:
    """Kills member routers and one border. Returns the name and alliance of each other member."""
    nodes = list(lab.fetch_nodes().values())
    members = [node for node in nodes if node["kind"] == "member"]
    dead = random.Random(1).sample(members, DEAD_ROUTER_COUNT - 1)
    dead.append(next(node for node in nodes if node["kind"] == "border"))
    for node in dead:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(LEASE_EXPIRY_S)
    return [(node["name"], node["alliance"]) for node in members if node not in dead]


def list_steps(index: int, region: str, remote_member: str) -> dict[str, str]:
    """Returns the lab commands of one round, by label."""
    prefix = f"198.19.{index}.0/24"
    return {"join": f"join plain{index} --alliance {region} --prefix 198.18.{index}.0/24",
            "join --trial": f"join trial{index} --alliance {region} --prefix {prefix} --trial",
            "enforce": f"enforce trial{index}",
            "share": f"share {prefix} --with {remote_member}",
            "unshare": f"unshare {prefix} --with {remote_member}",
            "transfer": f"transfer 198.18.{index}.0/24 --to {remote_member}",
            "leave": f"leave trial{index}"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", default="5x12x50")
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    durations_s: dict[str, list[float]] = collections.defaultdict(list)
    with open_temporary_lab() as lab:
        lab.run("up", "--shape", arguments.shape)
        (_, region), *_, (remote_member, _) = kill_routers(lab)
        for index in range(arguments.rounds):
            for label, command in list_steps(index, region, remote_member).items():
                start_time = time.monotonic()
                lab.run(*command.split(), "--timeout", 120)
                durations_s[label].append(time.monotonic() - start_time)
    print(f"{'COMMAND':16}{'MEDIAN_S':>10}{'WORST_S':>10}")
    for label, values in durations_s.items():
        print(f"{label:16}{statistics.median(values):10.2f}{max(values):10.2f}")


if __name__ == "__main__":
    main()
