"""Signal handlers that run at a chosen place, so that a test can try every one in turn."""

import itertools
import sys
from contextlib import contextmanager


class Alarm(Exception):
    pass


def raise_alarm():
    raise Alarm


@contextmanager
def handler_at(place, handler):
    """Runs `handler` at one of the package's places where Python can run a signal's. Yields if it did."""
    places, calls = itertools.count(), []

    def profile(frame, event, _):
        is_ours = frame.f_globals.get("__name__", "").startswith("embank")
        is_ours &= frame.f_code.co_name != "<genexpr>"  # Python ignores what one raises while it is dropped.
        if event in ("call", "c_return") and is_ours and next(places) == place:
            calls.append(place)
            handler()

    sys.setprofile(profile)
    try:
        yield calls
    finally:
        sys.setprofile(None)
