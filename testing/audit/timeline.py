"""Draws a run: its faults above the throughput and the waits that they caused."""

from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from testing.audit.history import History
from testing.audit.record import GAVE_UP

_BIN_S = 0.25


def draw(history: History, title: str, path: Path) -> None:
    end = float(history.earliest.max())
    faults = history.of("fault", "checkpoint", "drain", "restore")
    lanes = sorted({call.data.get("fault", call.kind) for call in faults})
    figure = Figure(figsize=(min(max(end / 10, 10), 30), 5 + len(lanes) / 5), layout="constrained")
    figure.suptitle(title)
    struck, throughput, waits = figure.subplots(3, sharex=True)

    for call in faults:
        lane = lanes.index(call.data.get("fault", call.kind))
        width = max(min(call.latest, end) - call.earliest, end / 1000)
        colour = "tab:red" if call.kind == "fault" else "tab:blue"
        struck.barh(lane, width, left=call.earliest, height=0.6, color=colour)
    struck.set_yticks(range(len(lanes)), lanes, fontsize=8)
    struck.set_title("faults; grey runs from the last heal to full redundancy", fontsize=9)
    for call in history.of("recovery"):
        for axes in (struck, throughput, waits):
            axes.axvspan(call.earliest, min(call.latest, end), color="0.88", zorder=0, linewidth=0)

    bins = np.arange(0, end + _BIN_S, _BIN_S)
    for kind, label in [("lookup", "looked up"), ("update", "updated")]:
        done = [call for call in history.of(kind) if call.error is None]
        rows = [len(call.data["rows"]) / _BIN_S for call in done]
        rates, _ = np.histogram([call.latest for call in done], bins, weights=rows)
        throughput.plot(bins[1:], rates, linewidth=0.8, label=label)
    throughput.set_ylabel("audited rows a second")
    throughput.legend(loc="upper right", fontsize=8)

    ended = [call for call in history.of("lookup", "update", "flush") if call.error in (None, *GAVE_UP)]
    for failed, colour, label in [(False, "tab:blue", "returned"), (True, "tab:red", "timed out")]:
        chosen = [call for call in ended if bool(call.error) == failed and call.seconds > 1e-3]
        times, seconds = [call.latest for call in chosen], [call.seconds for call in chosen]
        waits.scatter(times, seconds, s=3, color=colour, label=label, linewidths=0)
    waits.set(yscale="log", ylim=(1e-3, 30), ylabel="wait, s", xlabel="seconds", xlim=(0, end))
    waits.legend(loc="upper right", fontsize=8, markerscale=3)
    figure.savefig(path, dpi=110)
