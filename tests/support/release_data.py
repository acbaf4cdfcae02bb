"""The files that an earlier release wrote, and the listings that it printed for them."""

import json
import tarfile

from support.administration import Alliance
from support.program import REPOSITORY_ROOT

DATA_DIRECTORY = REPOSITORY_ROOT / "tests/data"
ARCHIVE_NAME = "files.tar.xz"
ALLIANCE_PATHS = ("/", "/t0", "/t0/r0", "/t0/r1")
REGION = "/t0/r0"
LISTING_COMMANDS = ("member list --verbose", "prefix list", "router list", "admin list",
                    "registry audit")
# These advance when a registry or router merely runs.
VOLATILE_FIELDS = {"revision", "confirmed_revision", "settled_revision", "enforced_revision",
                   "witness", "online", "release"}


def extract_files(release, directory):
    """Extracts the archive into `directory` and returns the release's listings, by alliance."""
    with tarfile.open(DATA_DIRECTORY / release / ARCHIVE_NAME) as archive:
        archive.extractall(directory)
    listings = json.loads((directory / "listings.json").read_text())
    for listing in listings.values():
        sort_routers(listing["router list"])
    return listings


def sort_routers(router_listing):
    """Moves an alliance's own borders to the end. Releases up to 0.3.0 list them first."""
    router_listing["routers"].sort(key=lambda router: router["participant"] == "@edge")


def read_listings(lab, path):
    """Returns the JSON output of each listing command of one alliance."""
    return {command: Alliance(lab, path).read_json(*command.split())
            for command in LISTING_COMMANDS}


def assert_preserved(expected, actual, location):
    """Checks that `actual` has every lasting value of `expected`. It may have further fields."""
    if isinstance(expected, dict):
        is_audit_entry = "change" in expected
        for field, value in expected.items():
            if is_audit_entry or field not in VOLATILE_FIELDS:
                assert field in actual, f"{location} lacks {field=}"
                assert_preserved(value, actual[field], f"{location}.{field}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), location
        for index, (expected_element, element) in enumerate(zip(expected, actual)):
            assert_preserved(expected_element, element, f"{location}[{index}]")
    else:
        assert actual == expected, location
