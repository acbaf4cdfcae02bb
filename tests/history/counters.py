"""Samples the routers' drop and recovery counters, which explain a loss but decide no verdict."""

import contextlib
import http.client
import time

from history.events import CounterSample
from history.record_files import record_part
from support.traffic import BackgroundTask

SAMPLE_INTERVAL_S = 1
COUNTER_PREFIXES = ("zanmere_dropped_", "zanmere_socket_dropped_", "zanmere_failovers_",
                    "zanmere_resent_", "zanmere_held_")


class CounterSampler(BackgroundTask):
    def __init__(self, record_directory, router):
        self._record_directory, self._router = record_directory, router

    def _run(self):
        previous = {}
        with record_part(self._record_directory) as history:
            while not self._stop_event.wait(SAMPLE_INTERVAL_S):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    current = self._router.fetch_metrics()
                    increments = {name: value - previous.get(name, 0)
                                  for name, value in current.items()
                                  if name.startswith(COUNTER_PREFIXES)
                                  and value > previous.get(name, 0)}
                    history.counter_samples.append(
                        CounterSample(self._router.name, time.time(), increments))
                    previous = current
