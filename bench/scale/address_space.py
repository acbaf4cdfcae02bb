"""Address space for joins that neither routing tables nor generated labs use."""

import functools
import ipaddress
from concurrent.futures import ThreadPoolExecutor
from pathlib import PurePosixPath

from scripts.lab_client import CommandError, Lab, wait_until

BLOCKS = zip(ipaddress.ip_network("100.64.0.0/10").subnets(new_prefix=18),
             ipaddress.ip_network("fc00::/16").subnets(new_prefix=32))
PORTABLE_PREFIXES = ipaddress.ip_network("198.18.0.0/15").subnets(new_prefix=24)
NEW_BLOCKS = ipaddress.ip_network("240.0.0.0/5").subnets(new_prefix=22)


def allocate_portable_prefix() -> str:
    """Returns a prefix that no alliance has, and that touches no earlier result."""
    next(PORTABLE_PREFIXES)
    return str(next(PORTABLE_PREFIXES))


def allocate_new_block() -> str:
    """Like `allocate_portable_prefix`, from a pool that lasts for hours."""
    next(NEW_BLOCKS)
    return str(next(NEW_BLOCKS))


def try_adding_prefixes(lab: Lab, alliance: PurePosixPath, prefixes: tuple[object, ...]) -> bool:
    try:
        lab.administer(str(alliance.parent), "prefix", "add", alliance.name, *prefixes)
    except CommandError as error:
        if "not yet settled" not in str(error):
            raise
        return False
    return True


def delegate_block(lab: Lab, alliance: str, block: tuple[object, ...]) -> list[float]:
    """Returns the seconds that each level took, from the root down."""
    path = PurePosixPath(alliance)
    return [wait_until(lambda: try_adding_prefixes(lab, level, block), f"{level} has the block")
            for level in [*reversed(path.parents), path][1:]]


def delegate_blocks(lab: Lab, alliances: list[str]) -> None:
    """Gives each of `alliances` space for 64 joins."""
    with ThreadPoolExecutor(len(alliances)) as executor:
        list(executor.map(functools.partial(delegate_block, lab), alliances, BLOCKS))
