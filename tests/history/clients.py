"""Clients that change and read a registry, and record each outcome."""

import json
import time

from history.events import COMPLETE, Change, Read
from history.record_files import record_errors
from support.traffic import BackgroundTask


def record_change(history, kind, alliance, member, run_command):
    start_time = time.time()
    result = run_command()
    change = Change(kind, alliance, member, start_time, time.time(), result.returncode,
                    result.stderr)
    history.changes.append(change)
    return change


def record_read(lab, history, alliance, expected_status=None):
    start_time = time.time()
    result = lab.administer(alliance, "member", "list", "--json", expected_status=expected_status)
    if result.returncode == COMPLETE:
        listing = json.loads(result.stdout)
        generations = {member["name"]: member["seed_generation"]
                       for member in listing["members"] if member["state"] == "active"}
        history.reads.append(
            Read(alliance, start_time, time.time(), listing["revision"], generations))


class Reader(BackgroundTask):
    """Lists the members of one alliance again and again."""

    def __init__(self, lab, history, alliance, interval_s):
        self._lab, self._history, self._alliance = lab, history, alliance
        self._interval_s = interval_s

    def _run(self):
        with record_errors(self._history):
            while not self._stop_event.wait(self._interval_s):
                record_read(self._lab, self._history, self._alliance)


class SeedRotator(BackgroundTask):
    """Changes the seed of the last participant again and again."""

    def __init__(self, lab, history, alliance, interval_s):
        self._lab, self._history, self._alliance = lab, history, alliance
        self._interval_s = interval_s
        self.participant = lab.read_registry(alliance)["members"][-1]["name"]

    def _run(self):
        with record_errors(self._history):
            while not self._stop_event.wait(self._interval_s):
                record_change(self._history, "rotate", self._alliance, self.participant,
                              self._rotate)

    def _rotate(self):
        return self._lab.administer(self._alliance, "seed", "rotate", self.participant,
                                    expected_status=None)
