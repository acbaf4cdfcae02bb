"""Two members in network namespaces, for the tests of a gateway's host."""

import pytest

from carrier.gateways import TunGateway
from carrier.testbed import CarrierTestbed


@pytest.fixture
def testbed(require_namespaces, tmp_path):
    with CarrierTestbed(tmp_path, TunGateway, outer_version=4) as instance:
        yield instance


@pytest.fixture
def pair(testbed):
    return testbed.build_pair()
