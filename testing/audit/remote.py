"""The audit on separate machines, where something else injects the faults and lists them after."""

import signal
import threading
import time
from contextlib import suppress
from pathlib import Path

from testing.audit import clocks, oracle
from testing.audit.operations import NotRecovered, Operator
from testing.audit.record import Call, Recorder

_CHECKPOINT_PERIOD_S = 60.0


def attend(out: Path, address: str, beacon: clocks.Address, bounds: oracle.Bounds) -> None:
    """Proves full redundancy over and over, and saves checkpoints, whatever is going on.

    On SIGUSR1 it reads everything. On SIGTERM it does so too, restores each checkpoint, and leaves.
    """
    signals: list[int] = []
    for number in (signal.SIGUSR1, signal.SIGTERM):
        signal.signal(number, lambda number, _: signals.append(number))
    clocks.start_beacon(beacon)
    recorder = Recorder(out, "operator", beacon)
    operator = Operator(recorder, address, None, checkpoints=(out / "checkpoints").resolve().as_uri())
    ending = threading.Event()

    def keep_saving() -> None:
        while not ending.wait(_CHECKPOINT_PERIOD_S):
            operator.checkpoint()

    with recorder.call("run", unix_time=time.time()):
        saver = threading.Thread(target=keep_saving, daemon=True)
        saver.start()
        while not ending.wait(0.3):
            with suppress(NotRecovered):  # It is on record, and the beacon must go on.
                operator.await_redundancy()
            if signals:
                operator.read_everything(bounds)
                if signals.pop(0) == signal.SIGTERM:
                    ending.set()
        saver.join()
        for checkpoint in operator.saved:
            operator.restore(checkpoint)
            operator.read_everything(bounds, restored=checkpoint)


def with_listed_faults(calls: list[Call], directory: Path) -> list[Call]:
    """Adds the faults of `faults.csv`, if there is one, and keeps the recovery that followed each.

    Its lines are `began,healed,kind,victim`, in Unix time by the attendant's clock.
    """
    listing = directory / "faults.csv"
    if not listing.exists():
        return calls
    run = next(call for call in calls if call.kind == "run")
    proofs = [call for call in calls if call.kind == "recovery"]
    calls = [call for call in calls if call.kind != "recovery" or call.error]
    for line in listing.read_text().splitlines():
        *times, kind, victim = line.split(",")
        began, healed = (float(each) - run.data["unix_time"] + run.earliest for each in times)
        proof = next(call for call in proofs if call.earliest > healed)
        facts = {"name": f"{kind} {victim}", "fault": kind}
        for what, start, end in [
            ("fault", began, healed),
            ("recovery", healed, proof.latest),
            ("episode", began, proof.latest),
        ]:
            calls.append(Call("operator", what, start, end, start, end, None, facts))
    return calls
