"""Runs `zanmere filter` and `zanmere trace` at a lab's routers."""

import json
import re

from support.program import run_zanmere
from support.waiting import wait_until


def run_filter(lab, router, command, *arguments, **options):
    return run_zanmere("filter", command, lab.get_config_path(router), *arguments, **options)


def list_filters(lab, router):
    return json.loads(run_filter(lab, router, "list", "--json").stdout)


def run_trace(lab, router, source, destination, *arguments):
    """Returns the JSON document, after checking that the exit status agrees with it."""
    result = run_zanmere("trace", source, destination, lab.get_config_path(router), "--json",
                         *arguments, expected_status=None)
    document = json.loads(result.stdout)
    assert result.returncode == (0 if document["result"] == "delivered" else 1), result
    return document


def wait_for_trace(lab, router, source, destination, expected, *arguments):
    """Returns the first trace whose result, reason and hop count are `expected`."""
    def find_trace():
        trace = run_trace(lab, router, source, destination, *arguments)
        return (trace["result"], trace["reason"], len(trace["hops"])) == expected and trace

    return wait_until(find_trace, f"a trace to {destination} gives {expected}")


def reload_contact(lab, router, contact, **options):
    """`router` must be a current snapshot."""
    path = lab.get_config_path(router)
    other_lines = re.sub(r"(?m)^contact\b.*\n", "", path.read_text())
    path.write_text(f"contact = {json.dumps(contact)}\n{other_lines}")
    return run_zanmere("config", "reload", path, router.pid, **options)
