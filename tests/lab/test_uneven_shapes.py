"""Federations whose alliances and members differ greatly in size."""

import ipaddress
import itertools

import pytest

from support.mesh import assert_mesh_delivers

LARGE_PREFIX_COUNT = 10_000


@pytest.mark.parametrize("region_size", [40, pytest.param(400, marks=pytest.mark.long)])
def test_uneven_federation_works_and_recovers_from_killing_every_process(
        lab, write_members_file, region_size):
    path = write_members_file(["/a/large"] * region_size + ["/a/small"] * 5 + ["/b/single"])
    subnets = ipaddress.ip_network("10.0.0.0/8").subnets(new_prefix=24)
    prefixes = list(itertools.islice(subnets, 0, 2 * LARGE_PREFIX_COUNT, 2))
    with path.open("a") as file:
        file.writelines(f"/a/large,as0,{prefix}\n" for prefix in prefixes)
    lab.up("--members", path)
    members = [lab.get_node(f"as{index}")
               for index in (0, region_size - 1, region_size, region_size + 5)]
    assert len(members[0].prefixes) == LARGE_PREFIX_COUNT + 2
    assert [member.peer_count for member in members] == [region_size + 2] * 2 + [7, 3]
    assert_mesh_delivers(members)

    lab.kill(*lab.list_nodes())
    lab.up()
    assert_mesh_delivers(members)
