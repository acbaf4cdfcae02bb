"""Reads the state of a running router's direct peers."""

import json

from support.program import run_zanmere
from support.waiting import wait_until


def read_peers(config_path):
    return json.loads(run_zanmere("router", "peers", config_path, "--json").stdout)["peers"]


def wait_for_cause(expected_cause, *config_paths):
    """Waits for the first peer of each router. The cause of a direct path is None."""
    wait_until(lambda: all(read_peers(path)[0]["cause"] == expected_cause for path in config_paths),
               f"the cause is {expected_cause}")
