"""Router and replica processes, each with the files that an operator writes."""

import json
import os
import signal
import subprocess

from support.namespaces import enter_network_namespace
from support.node import Node, format_endpoint
from support.program import BINARY, SANITIZER_ENVIRONMENT, run_zanmere
from support.waiting import wait_until

READY_TIMEOUT_S = 40


def format_value(value):
    if isinstance(value, dict):
        return "{%s}" % ", ".join(f"{key} = {format_value(item)}" for key, item in value.items())
    if isinstance(value, list):
        return "[%s]" % ", ".join(map(format_value, value))
    return json.dumps(value, default=str)


def format_toml(settings):
    """Returns a document in which each dictionary among `settings` is a table."""
    tables = {key: value for key, value in settings.items() if isinstance(value, dict)}
    return "".join([f"{key} = {format_value(value)}\n"
                    for key, value in settings.items() if key not in tables]
                   + [f"[{key}]\n{format_toml(table)}" for key, table in tables.items()])


class NodeProcess(Node):
    """A node on `host`. `role` is "router" or "replica", and `settings` is its configuration.

    On exit from its context, it is killed, and fails the test if it had exited by itself.
    """

    def __init__(self, directory, host, role, metrics_port):
        super().__init__({"name": directory.name, "metrics": f"127.0.0.1:{metrics_port}",
                          "data_directory": directory / "data"})
        self.host, self.role = host, role
        self.config_path, self.public_path = directory / "config.toml", directory / "public.toml"
        self.settings = {"format": f"zanmere-{role}-config/1",
                         "identity_directory": directory / "identity",
                         "data_directory": self.data_directory,
                         "metrics": format_endpoint(*self.metrics)}
        # Precedes the program on its command line.
        self.launcher = []
        self._log_path = directory / "node.log"
        self._process = None
        run_zanmere("identity", "create", directory / "identity")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        status = self._process and self._process.poll()
        self.kill()
        assert status is None, f"{self} exited with {status=}:\n{self._log_path.read_text()}"

    def export_identity(self, *options):
        self.public_path.unlink(missing_ok=True)
        run_zanmere("identity", "export", self.role, self.settings["identity_directory"],
                    self.public_path, *options)

    def start(self):
        self.config_path.write_text(format_toml(self.settings))
        run_zanmere("config", "check", self.config_path)
        with self._log_path.open("a") as log:
            self._process = subprocess.Popen(
                ["ip", "netns", "exec", self.host.namespace, *self.launcher, BINARY, self.role,
                 "run", self.config_path], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                env=os.environ | SANITIZER_ENVIRONMENT,
                # With scheduler autogroups, the processes of one session share one CPU weight.
                start_new_session=True)

    def reload_config(self):
        self.config_path.write_text(format_toml(self.settings))
        self.host.run(BINARY, "config", "reload", self.config_path, self._process.pid)

    def get_pid(self):
        return self._process.pid

    def send_signal(self, signal_number):
        self._process.send_signal(signal_number)

    def kill(self, signal_number=signal.SIGKILL):
        if self._process:
            self.send_signal(signal_number)
            self._process.wait()
            self._process = None

    def fetch_page(self, path):
        with enter_network_namespace(self.host.namespace):
            return super().fetch_page(path)

    def wait_until_started(self):
        self._wait_until(lambda: self.host.run("ss", "-Hltn", f"sport = {self.metrics[1]}"),
                         f"{self} serves its metrics")

    def wait_until_ready(self):
        self._wait_until(self.is_ready, f"{self} is ready")

    def _wait_until(self, predicate, description):
        try:
            wait_until(predicate, description, READY_TIMEOUT_S)
        except AssertionError as error:
            error.add_note(self._log_path.read_text())
            raise
