"""Fixtures of the tests of trials, shares, transfers and departures."""

import pytest


@pytest.fixture
def federation(lab):
    """Two top-level alliances of two regions, each with one member and one border."""
    lab.up("--shape", "2x2x1", "--borders", "1")
    return lab
