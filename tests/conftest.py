"""Fixtures of all process-level tests."""

import contextlib
import itertools
import os
import time
from pathlib import Path

import pytest

from support.firewall import Firewall
from support.lab import Lab
from support.namespaces import enter_private_namespaces
from support.report import AvailabilityError

# The timestamp tolerance. A smaller step must lose no packet.
MAX_CLOCK_STEP_S = 1.5


def pytest_collection_modifyitems(items):
    """Starts the slowest directories first, so that the others run beside them.

    The files that build networks are spread over the whole run. All namespaces share one kernel
    lock for their links and routes, and waiting for it delays the failovers under test.
    """
    names = "history federation failures carrier differential life_cycle operations".split()
    ranks = {name: rank for rank, name in enumerate(names)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))
    file_positions = {}
    for builds_networks in True, False:
        paths = [item.path for item in items
                 if (item.path.parent.name in ("carrier", "tun")) == builds_networks]
        for index, path in enumerate(paths):
            file_positions.setdefault(path, index / len(paths))
    items.sort(key=lambda item: (file_positions[item.path], item.path))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.clock_offset_s = time.time() - time.monotonic()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Reports packet loss as inconclusive if the machine's own clock stepped during the test.

    That happens when a virtual machine is suspended, and makes every router drop packets. A test
    marked `long` measures a promise, so it fails even then.
    """
    report = (yield).get_result()
    has_lost_packets = call.excinfo and call.excinfo.errisinstance(AvailabilityError)
    if has_lost_packets and not item.get_closest_marker("long"):
        step_s = time.time() - time.monotonic() - item.clock_offset_s
        if abs(step_s) > MAX_CLOCK_STEP_S:
            report.outcome = "skipped"
            report.longrepr = (*item.location[:2], f"the machine's clock stepped: {step_s=:.1f}")


@pytest.fixture(scope="session", autouse=True)
def is_isolated():
    """Moves each test process into namespaces of its own, where that is permitted."""
    return enter_private_namespaces()


@pytest.fixture
def require_namespaces(is_isolated):
    """Skips a test that changes firewall rules, devices or mounts unless they are private."""
    if not is_isolated:
        pytest.skip("creating network and mount namespaces needs root")


@pytest.fixture
def require_loop_devices(require_namespaces):
    if not os.path.exists("/dev/loop-control"):
        pytest.skip("/dev/loop-control is absent")


@pytest.fixture(scope="session")
def routing_data_directory():
    """The directory of public routing tables that ZANMERE_DATA names. Skips if it is absent."""
    directory = os.environ.get("ZANMERE_DATA", "")
    if not os.path.isdir(directory):
        pytest.skip(f"ZANMERE_DATA={directory!r} is not a directory")
    return Path(directory).resolve()


@pytest.fixture
def create_lab(tmp_path):
    """A factory of labs that are not up yet. Each is stopped and checked after the test."""
    indices = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(Lab(tmp_path / f"lab{next(indices)}"))


@pytest.fixture
def lab(create_lab):
    return create_lab()


@pytest.fixture
def firewall(lab, require_namespaces):
    with Firewall(lab) as instance:
        yield instance
