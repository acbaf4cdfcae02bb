"""The record of one run. Times are Unix times in seconds."""

import math
from dataclasses import dataclass, field, fields

COMPLETE, REFUSED, UNKNOWN = 0, 1, 3


@dataclass
class Change:
    """An administration command. `kind` is "join", "remove" or "rotate"; `status` is its exit."""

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


@dataclass
class Membership:
    """A member that joined and was removed, and whose key was used throughout."""

    join: Change
    removal: Change
    # To and from its router.
    router_flows: list
    # Tagged with its key by the checker, which ignores the removal.
    keyed_flows: list


@dataclass
class History:
    changes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    memberships: list = field(default_factory=list)
    # The `SendLog` of each permanent member, by name.
    member_logs: dict = field(default_factory=dict)
    # The `SendLog`s of temporary members.
    other_logs: list = field(default_factory=list)
    # The `deliveries` of each recorder.
    recordings: list = field(default_factory=list)

    def merge(self, other):
        for item in fields(self):
            own, added = getattr(self, item.name), getattr(other, item.name)
            setattr(self, item.name, own | added if item.type is dict else own + added)
