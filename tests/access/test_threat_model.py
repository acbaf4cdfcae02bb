"""Each "cannot" of the threat model names a test that exists."""

import re

from support.program import REPOSITORY_ROOT

TESTS_DIRECTORY = REPOSITORY_ROOT / "tests"


def test_every_claim_names_an_existing_test():
    document = (REPOSITORY_ROOT / "docs/trust.md").read_text()
    rows = document.split("| Party | Cannot | Test |\n")[1].split("\n\n")[0].splitlines()[1:]
    sources = "".join(path.read_text() for path in TESTS_DIRECTORY.rglob("*_test.cpp"))
    cpp_tests = re.findall(r"^TEST\w*\((\w+),\s+(\w+)\)", sources, re.MULTILINE)
    cpp_names = {suite for suite, _ in cpp_tests} | set(map(".".join, cpp_tests))

    assert rows
    for row in rows:
        references = re.findall("`(.+?)`", row.split("|")[3])
        assert references, row
        for reference in references:
            path, _, function = reference.partition("::")
            if function:
                assert f"def {function}(" in (TESTS_DIRECTORY / path).read_text(), reference
            else:
                assert reference in cpp_names
