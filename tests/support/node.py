"""One process of a lab, as `lab status` describes it."""

import copy
import http.client
import ipaddress
import subprocess
from pathlib import Path

ENDPOINT_FIELDS = ("metrics", "outside", "inside", "deliver", "upstream")
HTTP_TIMEOUT_S = 10
# Above the ports of a lab of up to 1,000 nodes.
SECOND_ROUTER_PORT_OFFSET = 5000


def parse_endpoint(text):
    """Converts "address:port" to the tuple that the socket module takes."""
    host, _, port = text.rpartition(":")
    return host.strip("[]"), int(port)


def format_endpoint(address, port):
    return f"[{address}]:{port}" if ":" in address else f"{address}:{port}"


def is_process_running(pid):
    """Returns whether any thread of process `pid` is alive, and so may still hold its sockets."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)


class Node:
    """A snapshot with one attribute per status field. Endpoints are (host, port) tuples."""

    def __init__(self, fields):
        # The name of the member, if this is one of its routers.
        self.member_name = fields["name"]
        for key, value in fields.items():
            setattr(self, key, parse_endpoint(value) if key in ENDPOINT_FIELDS and value else value)
        self.data_directory = self.data_directory and Path(self.data_directory)

    def __repr__(self):
        return self.name

    def __eq__(self, other):
        return self.name == other.name

    def __hash__(self):
        return hash(self.name)

    def replace(self, **attributes):
        """Returns a copy with other or further `attributes`."""
        node = copy.copy(self)
        vars(node).update(attributes)
        return node

    def describe_second_router(self):
        """Returns another router of this member, with endpoints of its own."""
        endpoints = {key: (self.outside[0], getattr(self, key)[1] + SECOND_ROUTER_PORT_OFFSET)
                     for key in ENDPOINT_FIELDS}
        return self.replace(name=f"{self}-second", **endpoints)

    def get_address(self, version=4):
        """Returns the second address of the member's first prefix of that IP version."""
        networks = map(ipaddress.ip_network, self.prefixes)
        return next(network[1] for network in networks if network.version == version)

    def list_endpoints(self, protocol):
        """Returns the endpoints of the node's listening "tcp" or unconnected "udp" sockets."""
        command = ["ss", f"--{protocol}", "--listening", "--numeric", "--processes"]
        rows = subprocess.check_output(command, text=True).splitlines()
        return {parse_endpoint(row.split()[3]) for row in rows if f"pid={self.pid}," in row}

    def find_control_endpoint(self):
        """Returns where a running replica or border listens for control connections."""
        (endpoint,) = self.list_endpoints("tcp") - {self.metrics}
        return endpoint

    def read_nonce(self):
        """Returns the nonce of the router's last process, or any one if its disk is lost.

        The disk of a router on another host is unknown too, so no data tag for it is valid.
        """
        if self.data_directory is None:
            return 1
        try:
            return int((self.data_directory / "nonce").read_bytes())
        except (FileNotFoundError, ValueError):
            return 1

    def fetch_page(self, path):
        """Returns the status and the body of an HTTP GET on the metrics endpoint."""
        connection = http.client.HTTPConnection(*self.metrics, timeout=HTTP_TIMEOUT_S)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()

    def is_ready(self):
        """Queries /readyz now, whereas `ready` dates from the snapshot."""
        try:
            return self.fetch_page("/readyz")[0] == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False

    def fetch_metrics(self):
        """Returns the current samples, keyed by name and labels as the node prints them."""
        lines = self.fetch_page("/metrics")[1].splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {series: float(value) for series, value in samples}
