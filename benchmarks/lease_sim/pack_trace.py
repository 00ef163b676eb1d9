#!/usr/bin/env python3
"""pack_trace.py TRACE_DIR OUT: turns a labelled trace of `embank bench` into the one file that lease_sim.cpp reads."""
import sys
from pathlib import Path

import numpy as np

folder, out = Path(sys.argv[1]), sys.argv[2]
stems = [path.name.removesuffix(".ids.npy") for path in sorted(folder.glob("worker-*.ids.npy"))] + ["heldout"]
ids = np.concatenate([np.load(folder / f"{stem}.ids.npy") for stem in stems])
labels = [np.load(folder / f"{stem}.labels.npy") for stem in stems]
rows, dense = np.unique(ids, return_inverse=True)
held = len(labels[-1])
with open(out, "wb") as file:
    np.array([ids.shape[1], len(rows), len(ids) - held, held, len(stems) - 1], np.uint32).tofile(file)
    np.column_stack([dense.reshape(ids.shape), np.concatenate(labels)]).astype(np.uint32).tofile(file)
