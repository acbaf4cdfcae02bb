"""The shortest check that a federation works."""

from support.traffic import Traffic


def assert_mesh_delivers(members):
    """Waits until each of `members` reaches every other, and fails on any spoofed delivery."""
    with Traffic(members) as traffic:
        traffic.wait_for_delivery()
    traffic.report.assert_no_violation()
