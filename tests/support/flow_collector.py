"""Collects a router's IPFIX export with nfcapd, and reads it with nfdump."""

import json
import re
import subprocess

from support.program import REPOSITORY_ROOT
from support.tools import run_tool
from support.waiting import wait_until

TOOL_DIRECTORY = REPOSITORY_ROOT / "build/tools/usr/bin"
# Below the ephemeral ports, and outside those of a lab.
COLLECTOR_PORT = 4739


class FlowCollector:
    """Listens on loopback. `launcher` precedes the programs, such as `ip netns exec NAME`."""

    def __init__(self, directory, port=COLLECTOR_PORT, launcher=()):
        self.directory = directory
        self.endpoint = f"127.0.0.1:{port}"
        directory.mkdir()
        self._process = subprocess.Popen(
            [*launcher, TOOL_DIRECTORY / "nfcapd", "-b", "127.0.0.1", "-p", str(port), "-t", "2",
             "-B", str(32 << 20), "-w", directory], stderr=subprocess.DEVNULL)
        self._listing_command = [*launcher, "ss", "-Hlun", f"sport = {port}"]

    def __enter__(self):
        try:
            wait_until(lambda: run_tool(*self._listing_command), "nfcapd listens")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()

    def read_flows(self, expression="any"):
        """Returns the records that match the nfdump filter `expression`, in nfdump's JSON form."""
        texts = (self._run_nfdump("-r", path, "-o", "json", expression)
                 for path in sorted(self.directory.glob("nfcapd.2*")))
        return [json.loads(record) for text in texts for record in re.findall(r"\{[^}]*\}", text)]

    def read_interface_names(self, expression="any"):
        """Returns the pairs of input and output names among the matching records.

        One process reads all files, because a name can be in an earlier file than its record.
        """
        text = self._run_nfdump("-R", self.directory, "-o", "fmt:%inam %onam", expression)
        return {tuple(line.split()) for line in text.splitlines()}

    def wait_for_flows(self, expression, min_count):
        """Returns the matching records, once there are `min_count`."""
        wait_until(lambda: len(self.read_flows(expression)) >= min_count,
                   f"{min_count} flows match {expression}", interval_s=0.5)
        return self.read_flows(expression)

    @staticmethod
    def _run_nfdump(*arguments):
        return run_tool(TOOL_DIRECTORY / "nfdump", "-q", *arguments)
