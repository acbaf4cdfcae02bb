"""Polling for conditions that become true asynchronously."""

import time

# Bounds a wait whose duration is not under test. Sized for a sanitized build on a busy machine.
DEFAULT_TIMEOUT_S = 90


class WaitTimeoutError(AssertionError):
    """The predicate of `wait_until` has stayed false."""


def wait_until(predicate, description, timeout_s=DEFAULT_TIMEOUT_S, interval_s=0.05):
    """Returns the first true result of `predicate`, or fails with `description`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise WaitTimeoutError(f"timeout_s={timeout_s} expired before: {description}")
        time.sleep(interval_s)
    return result


def sleep_until(unix_time):
    time.sleep(max(0.0, unix_time - time.time()))
