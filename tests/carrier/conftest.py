"""Gives each test a testbed of its own."""

import pytest

from carrier.gateways import TunGateway
from carrier.testbed import CarrierTestbed


@pytest.fixture
def gateway_class():
    """A test or module overrides this fixture to use another packet back end."""
    return TunGateway


@pytest.fixture
def outer_version():
    return 4


@pytest.fixture
def testbed(require_namespaces, tmp_path, gateway_class, outer_version):
    with CarrierTestbed(tmp_path, gateway_class, outer_version) as instance:
        yield instance
