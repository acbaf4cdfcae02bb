"""Expected failures. Each belongs to an entry of docs/known-issues.md."""

import contextlib

import pytest

from support.waiting import WaitTimeoutError


class KnownIssueError(AssertionError):
    """Only the final check of a test raises a subclass, so a fault of its set-up still fails it."""


class PacketLossError(KnownIssueError):
    """Genuine packets have not arrived, and nothing wrong was delivered."""


class SpoofedDeliveryError(KnownIssueError):
    """A spoofed or replayed packet was delivered."""


class ReadinessError(KnownIssueError):
    """A router that could carry traffic is not ready."""


class IncompleteChangeError(KnownIssueError):
    """A change of a registry has not taken effect in time."""


class HostSetupError(KnownIssueError):
    """A gateway has accepted or created a harmful configuration of its host."""


def mark_known_issue(reason, raises, is_deterministic=True):
    """Returns the marker of a test that fails with `raises` because of an open bug.

    Any other exception fails the test. If `is_deterministic`, so does its success, because the
    bug's entry and the marker must then be removed.
    """
    assert KnownIssueError in raises.__mro__[1:], f"{raises=} is no subclass of KnownIssueError"
    return pytest.mark.xfail(reason=reason, raises=raises, strict=is_deterministic)


def check_no_loss(delivered_count, sent_count=50):
    assert delivered_count <= sent_count, f"{delivered_count=} exceeds {sent_count=}"
    if delivered_count < sent_count:
        raise PacketLossError(f"{delivered_count} of {sent_count} packets arrived")


def check_no_spoofing(delivered_count):
    if delivered_count > 0:
        raise SpoofedDeliveryError(f"{delivered_count} spoofed packets arrived")


@contextlib.contextmanager
def convert_timeout(error_class):
    """Raises `error_class` in place of the timeout of a socket or of `wait_until`."""
    try:
        yield
    except (TimeoutError, WaitTimeoutError) as error:
        raise error_class(str(error)) from error
