"""An RPKI cache for the tests: StayRTR on loopback, which serves a local file."""

import json
import subprocess

from support.program import REPOSITORY_ROOT
from support.tools import run_tool
from support.waiting import wait_until

STAYRTR = REPOSITORY_ROOT / "build/tools/usr/bin/stayrtr"
# Below the ephemeral ports, and outside those of a lab.
CACHE_PORT = 3323


class RpkiCache:
    """A ROA is a pair of an AS number and a prefix. StayRTR reads the file every second."""

    def __init__(self, directory, port=CACHE_PORT):
        self.path = directory / "vrps.json"
        self.port = port
        self._process = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()

    def publish_roas(self, roas):
        rows = [{"asn": asn, "prefix": prefix, "maxLength": int(prefix.partition("/")[2])}
                for asn, prefix in roas]
        draft_path = self.path.with_suffix(".draft")
        draft_path.write_text(json.dumps({"metadata": {"vrps": len(rows)}, "roas": rows}))
        draft_path.replace(self.path)

    def start(self):
        self._process = subprocess.Popen(
            [STAYRTR, "-bind", f"127.0.0.1:{self.port}", "-cache", self.path, "-metrics.addr", "",
             "-checktime=false", "-refresh", "1"], stderr=subprocess.DEVNULL)
        wait_until(lambda: run_tool("ss", "-Hltn", f"sport = {self.port}"), "StayRTR listens")

    def stop(self):
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    def write_sync_file(self, path, asns_by_participant, **settings):
        """Writes a file for `prefix sync` that follows this cache, and returns `path`."""
        lines = [f'rtr = "127.0.0.1:{self.port}"', *(f"{key} = {value}"
                                                     for key, value in settings.items())]
        for name, asns in asns_by_participant.items():
            lines += ["[[participant]]", f'name = "{name}"', f"asns = {list(asns)}"]
        path.write_text("\n".join(lines) + "\n")
        return path
