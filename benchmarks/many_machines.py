"""Keeps the figures and timelines of runs on separate machines, for plot.py.

    python benchmarks/many_machines.py main.json no-cache.json ...

Each file is what a collector printed with --json; docs/performance.md has the commands.
"""

import json
import sys
from pathlib import Path

from runner import figures, save

for path in map(Path, sys.argv[1:]):
    report = json.loads(path.read_text())
    assert report["verified"], path
    sizes = {name: report["setting"][name] for name in ("servers", "workers")}
    save("many_machines", {"run": path.stem, **sizes, "seconds": round(report["seconds"]), **figures(report)})
    for second, entry in enumerate(report["timeline"]):
        waits = {f"wait_{name}_ms": round(entry["wait_ms"][name]) for name in ("p99", "max")}
        row = {"run": path.stem, "second": second, "k_samples": entry["samples"] // 1000, **waits}
        save("timelines", row, show=False)
