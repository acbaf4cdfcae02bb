"""Stores a history as a directory, to which every process appends its parts as they complete."""

import contextlib
import pickle
import traceback
import uuid

from history.events import History

FORMAT_VERSION = 5
SUFFIX = f".history{FORMAT_VERSION}"


@contextlib.contextmanager
def record_errors(history):
    """Stores an exception in `history` and suppresses it, so that the rest of the run continues."""
    try:
        yield
    except Exception:
        history.errors.append(traceback.format_exc())


@contextlib.contextmanager
def record_part(record_directory):
    """Yields an empty `History`, and on exit writes it, with any exception, to a new file."""
    history = History()
    try:
        with record_errors(history):
            yield history
    finally:
        path = record_directory / uuid.uuid4().hex
        path.write_bytes(pickle.dumps(history))
        path.rename(path.with_suffix(SUFFIX))


def load_history(record_directories):
    history = History()
    for directory in record_directories:
        for path in directory.glob(f"*{SUFFIX}"):
            history.merge(pickle.loads(path.read_bytes()))
    return history
