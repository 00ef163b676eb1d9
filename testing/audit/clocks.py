"""Orders events on machines whose clocks disagree.

Every recorder times its calls by its own monotonic clock and keeps asking one beacon for the
beacon's time. The answer was given between the question and its arrival, which brackets any local
moment on the beacon's scale. One event precedes another only if their brackets do not touch. The
single assumption is the one that `max_read_delay` needs too: clocks tick at about the same rate.
"""

import socket
import struct
import threading
import time
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

DRIFT = 0.01
"""How far the rates of two clocks may differ: twenty times what NTP will slew."""

Address = tuple[str, int]
ClockProbe = tuple[float, float, float]
"""Local time of the question, the beacon's answer, local time of its arrival."""

_TIME = struct.Struct("<d")
_PERIOD_S = 0.2


def start_beacon(address: Address) -> None:
    """From now on, answers every question with the seconds since this call."""
    beacon = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    beacon.bind(address)
    threading.Thread(target=_answer, args=(beacon,), daemon=True).start()


def _answer(beacon: socket.socket) -> None:
    origin = time.monotonic()
    while True:
        question, asker = beacon.recvfrom(_TIME.size)
        try:
            beacon.sendto(question + _TIME.pack(time.monotonic() - origin), asker)
        except OSError:
            continue  # The asker is partitioned away, and will ask again.


def probes(beacon: Address) -> Iterator[ClockProbe]:
    """Asks the beacon for ever. Lost questions only widen the brackets."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
        link.settimeout(_PERIOD_S)
        while True:
            try:
                link.sendto(_TIME.pack(time.monotonic()), beacon)
                while True:  # Until the timeout, which both paces us and drains late answers.
                    asked, answer = struct.unpack("<dd", link.recv(2 * _TIME.size))
                    yield asked, answer, time.monotonic()
            except TimeoutError:
                continue
            except OSError:
                time.sleep(_PERIOD_S)


def bracket(
    taken: Sequence[ClockProbe], moments: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The earliest and latest beacon times at which local `moments` can have happened.

    The moments must follow the arrival of the first probe.
    """
    asked, answer, arrived = np.array(taken).T
    last = np.searchsorted(arrived, moments, side="right") - 1
    assert (last >= 0).all(), "a call was recorded before the first probe"
    slow, fast = 1 - DRIFT, 1 + DRIFT
    earliest = np.maximum.accumulate(answer - slow * arrived)[last] + slow * moments
    latest = np.minimum.accumulate(answer - fast * asked)[last] + fast * moments
    return earliest, latest
