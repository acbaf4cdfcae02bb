"""The record of one run. Times are Unix times in seconds."""

import math
from dataclasses import dataclass, field, fields

from support.report import SendLog

COMPLETE, REFUSED, UNKNOWN = 0, 1, 3


@dataclass
class Change:
    """An administration command. `kind` is "join", "remove", "rotate" or a life cycle step."""

    kind: str
    alliance: str
    member: str
    start_time: float
    end_time: float
    status: int
    message: str = ""


@dataclass
class Read:
    """A successful `member list`: the seed generation of each active member."""

    alliance: str
    start_time: float
    end_time: float
    revision: int
    generations: dict


@dataclass
class Fault:
    """A fault of `nodes`, which have one kind and alliance. Its repair begins at `end_time`."""

    kind: str
    nodes: list
    start_time: float
    end_time: float
    ready_time: float = math.inf

    def overlaps(self, start_time, end_time):
        return self.start_time < end_time and start_time <= self.end_time


@dataclass
class Membership:
    """A member that joined and was removed, and whose key was used throughout."""

    join: Change
    removal: Change
    # To and from its router.
    router_flows: list
    # Tagged with its key by the checker, which ignores the removal.
    keyed_log: SendLog


@dataclass
class LifeCycle:
    """The steps of one network, and for each flow of `log` its allowed receivers after each."""

    changes: list = field(default_factory=list)
    expected_receivers: dict = field(default_factory=dict)
    log: SendLog | None = None
    end_time: float = -math.inf


@dataclass
class CounterSample:
    """The counters of `router` that have grown since its previous sample."""

    router: str
    time: float
    increments: dict


@dataclass
class History:
    changes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    memberships: list = field(default_factory=list)
    life_cycles: list = field(default_factory=list)
    # The `SendLog`s of the packets between permanent members.
    member_logs: list = field(default_factory=list)
    # Those of their packets from and to non-members.
    non_member_logs: list = field(default_factory=list)
    # The `SendLog`s of temporary members and of floods.
    other_logs: list = field(default_factory=list)
    # The `deliveries` of each recorder.
    recordings: list = field(default_factory=list)
    counter_samples: list = field(default_factory=list)
    # Descriptions of what prevented a part of the run, such as a crashed node.
    errors: list = field(default_factory=list)

    def merge(self, other):
        for item in fields(self):
            getattr(self, item.name).extend(getattr(other, item.name))
