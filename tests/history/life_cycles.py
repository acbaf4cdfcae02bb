"""A client that takes networks through trial, enforcement, sharing, a transfer and their exit."""

import ipaddress
import itertools
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from history.clients import record_change
from history.events import COMPLETE, UNKNOWN, LifeCycle
from history.record_files import record_errors, record_part
from support.flows import Flow, build_template
from support.traffic import BackgroundTask, Recorder, Sender

RATE_PER_FLOW = 50
# How long the effect of each step is observed before the next starts.
STEP_INTERVAL_S = 2
STEPS = ("trial", "enforce", "share", "unshare", "transfer", "leave")
MAX_CYCLE_COUNT = 256


class Prefixes(NamedTuple):
    kept: object
    shared: object
    transferred: object


def create_prefixes(index):
    """Returns portable prefixes, of alternating IP versions. `shared` is a part of `kept`."""
    texts = ([f"198.18.{index}.0/24", f"198.19.{index}.0/24"] if index % 2 == 0
             else [f"2001:db8:{0x1000 + index:x}::/48", f"2001:db8:{0x2000 + index:x}::/48"])
    kept, transferred = map(ipaddress.ip_network, texts)
    return Prefixes(kept, list(kept.subnets())[1], transferred)


def list_expected_receivers(member, prefixes, partner, observer):
    """Yields (target, source, destination, the allowed receivers after each of `STEPS`).

    `partner` gets the shared and the transferred prefix. The receiver None stands for a drop.
    """
    kept, shared, transferred = (prefix[1] for prefix in prefixes)
    remote = observer.get_address(kept.version)
    own, other, native, drop = {member.name}, {observer.name}, {f"{member}.upstream"}, {None}
    # A router passes another network's source natively while that is announced or on trial.
    tolerated = {f"{partner}.upstream"}
    yield member.inside, kept, remote, [other] * 5 + [native]
    yield observer.inside, remote, kept, [own] * 5 + [{f"{observer}.upstream"}]
    yield observer.outside, kept, remote, [other, drop, drop, drop, drop, other]
    yield member.outside, remote, kept, [own, drop, drop, drop, drop, own]
    yield partner.inside, shared, remote, [tolerated, drop, other, drop, drop, tolerated | drop]
    yield partner.inside, kept, remote, [tolerated, drop, drop, drop, drop, tolerated | drop]
    yield observer.inside, remote, transferred, [own] * 4 + [{partner.name}] * 2
    yield partner.inside, transferred, remote, [tolerated, drop, drop, drop, other, other]
    yield member.inside, transferred, remote, [other] * 4 + [drop, native]
    yield observer.outside, transferred, remote, [other] + [drop] * 5


def create_expectations(member, prefixes, partner, observers):
    expectations = {}
    for observer in observers:
        for target, source, destination, receivers in list_expected_receivers(
                member, prefixes, partner, observer):
            first, *others = dict.fromkeys(filter(None, itertools.chain(*receivers)))
            flow = Flow(f"{source}>{destination} at {target}", target,
                        build_template(source, destination), first, tuple(others))
            expectations[flow] = receivers
    return expectations


class LifeCycleRecorder(NamedTuple):
    lab: object
    record_directory: object
    members: list
    end_time: float

    def record_life_cycle(self, index):
        name, prefixes = f"portable-{index}", create_prefixes(index)
        # Members are sorted by alliance, so the partner is sometimes near and sometimes distant.
        neighbour = self.members[index % len(self.members)]
        distant = next(other for other in self.members if other.alliance != neighbour.alliance)
        candidates = [other for other in self.members if other not in (neighbour, distant)]
        partner = candidates[-1 - index % len(candidates)]
        commands = iter(zip(STEPS, [
            ["join", name, "--alliance", neighbour.alliance, "--trial",
             f"--prefix={prefixes.kept}", f"--prefix={prefixes.transferred}"],
            ["enforce", name],
            ["share", prefixes.shared, "--with", partner],
            ["unshare", prefixes.shared, "--with", partner],
            ["transfer", prefixes.transferred, "--to", partner],
            ["leave", name]]))
        with record_part(self.record_directory) as history:
            cycle = LifeCycle()
            history.life_cycles.append(cycle)

            def run_step(kind, command):
                return record_change(cycle, kind, neighbour.alliance, name,
                                     lambda: self._repeat_command(command)).status == COMPLETE

            if not run_step(*next(commands)):
                return
            member = self.lab.get_node(name)
            cycle.expected_receivers = create_expectations(member, prefixes, partner,
                                                           [neighbour, distant])
            flows = list(cycle.expected_receivers)
            with Recorder([member]) as recorder:
                history.recordings.append(recorder.deliveries)
                with Sender(flows, RATE_PER_FLOW * len(flows)) as sender:
                    cycle.log = sender.log
                    history.other_logs.append(sender.log)
                    time.sleep(STEP_INTERVAL_S)
                    for step in commands:
                        if time.time() > self.end_time or not run_step(*step):
                            break
                        time.sleep(STEP_INTERVAL_S)
                    cycle.end_time = min(self.end_time, time.time())
                time.sleep(STEP_INTERVAL_S)
            return name

    def _repeat_command(self, command):
        while True:
            result = self.lab.run(*command, expected_status=None)
            if result.returncode != UNKNOWN or time.time() > self.end_time:
                return result


class LifeCycleClient(BackgroundTask):
    """Records one life cycle after another, in a process of its own."""

    def __init__(self, history, recorder):
        self._history, self._recorder = history, recorder

    def _run(self):
        with (record_errors(self._history),
              ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor):
            for index in itertools.takewhile(lambda _: not self._stop_event.is_set(),
                                             range(MAX_CYCLE_COUNT)):
                if name := executor.submit(self._recorder.record_life_cycle, index).result():
                    self._recorder.lab.kill(name)
