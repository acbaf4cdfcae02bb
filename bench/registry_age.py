"""Measures a registry's rate of changes and its writes per change as it grows old."""

import argparse
import contextlib
import itertools
import re
import statistics
import tempfile
import time
import uuid
from pathlib import Path

from support.control import Change, ControlConnection, Message, encode_prefix, sign_request
from support.lab import Lab

ALLIANCE = "/north"
MEMBERS = "alliance,member,prefix\n/north,first,10.1.0.0/16\n/north,second,10.2.0.0/16\n"
# Between measurements this many clients make changes at once, so that they share writes.
AGEING_CLIENT_COUNT = 200
SAMPLE_COUNT = 5
CHANGES_PER_SAMPLE = 400
STATUS_SAVED, STATUS_COMPLETE = 1, 2


class Registry:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        self.change_count = 0
        self._key = lab.read_administrator_key()
        self._alliance_id = lab.read_alliance_id(ALLIANCE)

    def make_changes(self, client_count: int, change_count: int) -> float:
        """Each client adds and removes its own prefix in a loop. Returns the changes per second."""
        endpoint = self.lab.wait_for_leader(ALLIANCE).find_control_endpoint()
        round_count = 2 * -(-change_count // (2 * client_count))
        with contextlib.ExitStack() as stack:
            links = [stack.enter_context(ControlConnection(endpoint, self._key))
                     for _ in range(client_count)]
            start_time = time.monotonic()
            for action in itertools.islice(itertools.cycle([0, 1]), round_count):
                for index, link in enumerate(links):
                    self._send_change(link, action, f"10.1.{index}.0/24")
                for link in links:
                    wait_for_completion(link)
            duration_s = time.monotonic() - start_time
        self.change_count += round_count * client_count
        return round_count * client_count / duration_s

    def _send_change(self, link: ControlConnection, action: int, prefix: str) -> None:
        change = [Change.UPDATE_PREFIXES, ["first", action, [encode_prefix(prefix)]]]
        link.send(Message.CHANGE_REQUEST,
                  *sign_request(self._key, self._alliance_id, uuid.uuid4().hex, [change]))

    def take_sample(self) -> tuple[float, float]:
        """Returns one client's changes per second, and the KiB that the leader writes for each."""
        leader = self.lab.wait_for_leader(ALLIANCE)
        initial_size = read_process_value(leader.pid, "io", "write_bytes")
        rate = self.make_changes(1, CHANGES_PER_SAMPLE)
        size = read_process_value(leader.pid, "io", "write_bytes") - initial_size
        return rate, size / 1024 / CHANGES_PER_SAMPLE


def wait_for_completion(link: ControlConnection) -> None:
    while (reply := link.receive_reply(Message.CHANGE_REPLY)[1])[0] == STATUS_SAVED:
        pass
    if reply[0] != STATUS_COMPLETE:
        raise RuntimeError(f"a change failed: {reply=}")


def read_process_value(pid: int, file_name: str, key: str) -> int:
    return int(re.findall(rf"(?m)^{key}:\s*(\d+)", Path(f"/proc/{pid}", file_name).read_text())[0])


def start_registry(stack: contextlib.ExitStack) -> Registry:
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="zanmere-")))
    (directory / "members.csv").write_text(MEMBERS)
    lab = stack.enter_context(Lab(directory / "lab"))
    lab.up("--members", directory / "members.csv")
    return Registry(lab)


def compare_with_new_registry(old_registry: Registry) -> None:
    """Alternates between both, so that they see the same load on the machine."""
    with contextlib.ExitStack() as stack:
        registries = [start_registry(stack), old_registry]
        ages = [registry.change_count for registry in registries]
        rounds = [[registry.take_sample() for registry in registries] for _ in range(SAMPLE_COUNT)]
        for registry, age, samples in zip(registries, ages, zip(*rounds)):
            rates, sizes_kib = zip(*samples)
            leader = registry.lab.wait_for_leader(ALLIANCE)
            disk_size = sum(path.stat().st_size for path in leader.data_directory.iterdir())
            print(f"after {age:>9,} changes: {statistics.median(rates):.0f} changes/s "
                  f"({min(rates):.0f} to {max(rates):.0f}), "
                  f"{statistics.mean(sizes_kib):.1f} KiB written per change, "
                  f"{read_process_value(leader.pid, 'status', 'VmRSS') >> 10} MiB of memory, "
                  f"{disk_size >> 20} MiB of disk", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ages", type=int, nargs="*", default=[100_000, 1_000_000],
                        metavar="CHANGES", help="the ages at which to measure, ascending")
    ages = parser.parse_args().ages
    with contextlib.ExitStack() as stack:
        registry = start_registry(stack)
        for age in ages:
            registry.make_changes(AGEING_CLIENT_COUNT, max(age - registry.change_count, 1))
            compare_with_new_registry(registry)


if __name__ == "__main__":
    main()
