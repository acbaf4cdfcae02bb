"""Fixtures of the lab's tests."""

import pytest


@pytest.fixture
def write_members_file(tmp_path):
    """Writes one member, with an IPv4 and an IPv6 prefix, for each element of `alliances`."""
    def write(alliances):
        path = tmp_path / "members.csv"
        path.write_text("alliance,member,prefix\n" + "".join(
            f"{alliance},as{index},{prefix}\n" for index, alliance in enumerate(alliances)
            for prefix in (f"172.{16 + index // 256}.{index % 256}.0/24",
                           f"2001:db8:{index}::/48")))
        return path

    return write
