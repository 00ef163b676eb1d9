"""What a team that trains every day waits for: the example's reader, `load_version` and `Reader.scan`."""

import gzip
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import torch
from runner import ROOT, Options, save
from torch import nn

import embank

sys.path += [str(ROOT / "tests"), str(ROOT / "examples")]
from days import Days

from harness import Node

WANTED_SAMPLES_S = 50_000
FIELDS = 26


def daily():
    """Times the example's reader on one core, and then loading, scoring with and scanning a version.

    The reader's rate includes counting the day's samples. Ids follow Zipf's law. The exit status is 1 if a
    day of 100,000 samples or more is read at under 50,000 a second.
    """
    parser = Options(daily)
    parser.add("--samples", [10_000, 1_000_000], "in a day")
    parser.add("--rows", [10_000, 5_000_000], "in a version")
    parser.add("--dim", 64)
    parser.add("--seed", 0)
    args = parser.parse(["reader", "scorer"])
    rng, is_slow = np.random.default_rng(args.seed), False
    torch.set_num_threads(1)
    for samples in args.samples if "reader" in args.names else ():
        with tempfile.TemporaryDirectory() as folder:
            for path in write_day(Path(folder), samples, rng):
                rate = read_on_one_core(path, samples)
                is_slow |= samples >= 100_000 and rate < WANTED_SAMPLES_S
                save("daily-reader", {"samples": samples, "file": path.name, "samples_s": rate})
    for rows in args.rows if "scorer" in args.names else ():
        with tempfile.TemporaryDirectory() as folder:
            save("daily-scorer", {"rows": rows, "dim": args.dim} | score(Path(folder), rows, args.dim, rng))
    return is_slow


def zipf(rng, keys, shape):
    return np.exp(rng.random(shape) * np.log(keys)).astype(np.int64) * 1_000_003 % keys


def write_day(folder, samples, rng):
    def with_gaps(values):
        return pa.array(values, mask=rng.random(samples) < 0.1)

    numbers = {"label": rng.integers(2, size=samples)}
    numbers |= {f"I{at}": with_gaps(zipf(rng, 5000, samples)) for at in range(1, 14)}
    ids = {f"C{at}": zipf(rng, 2 ** (at + 4), samples) for at in range(1, FIELDS + 1)}
    digits = {
        name: np.frombuffer(it.astype(">u4").tobytes().hex().encode(), "S8") for name, it in ids.items()
    }
    table = pa.table(numbers | {name: with_gaps(it).cast("string") for name, it in digits.items()})
    pq.write_table(pa.table(numbers | ids), folder / "integers.parquet", row_group_size=100_000)
    pq.write_table(table, folder / "strings.parquet", row_group_size=100_000)
    plain = pyarrow.csv.WriteOptions(include_header=False, delimiter="\t", quoting_style="none")
    pyarrow.csv.write_csv(table, folder / "text.tsv", plain)
    (folder / "text.gz").write_bytes(gzip.compress((folder / "text.tsv").read_bytes(), 1))
    return sorted(folder.iterdir())


def read_on_one_core(path, samples):
    """By the CPU time of all threads, which a busy machine does not lengthen."""
    began, days = time.process_time(), Days([path], 512)
    assert days.open_next() and sum(len(it.labels) for it in days) == samples
    return samples / (time.process_time() - began)


class ByField(nn.Sequential):
    """It makes a lookup for each field."""

    def forward(self, ids):
        return self[2](torch.cat([self[0](it) for it in ids.T], 1))


def score(folder, rows, dim, rng):
    def new():
        return nn.Sequential(nn.Embedding(rows, dim, device="meta"), nn.Flatten(), nn.Linear(FIELDS * dim, 1))

    def milliseconds(model, samples):
        batches = torch.from_numpy(zipf(rng, rows, (200, samples, FIELDS)))
        return 1e3 * float(np.median([timed(model, it) for it in batches]))

    with embank.local() as client:
        weights = rng.random((rows, 1), np.float32) * rng.random(dim, np.float32)
        client.import_table("0", weights, optimizer=embank.Sgd(0.1))
        dense = {name: it.numpy() for name, it in new().state_dict().items() if not it.is_meta}
        embank.serving.publish(url := folder / "served", [client.table("0")], dense)
    found = {
        "cores": len(os.sched_getaffinity(0)),
        "load_s": timed(embank.torch.load_version, url, local := new()),
    }
    reader = embank.serving.Reader(url)
    found["scan_rows_s"] = rows / timed(lambda: [len(ids) for ids, _ in reader.scan()])
    node = Node(folder / "reader", ["serve", url]).spawn()
    try:
        address = f"grpc://{node.wait_until_ready().address}"
        found["load_served_s"] = timed(embank.torch.load_version, address, remote := new())
        for samples in 1, 512:
            found[f"call_{samples}_ms"] = milliseconds(local, samples)
            found[f"served_call_{samples}_ms"] = milliseconds(remote, samples)
        embank.torch.load_version(address, by_field := ByField(*new()))
        found["served_by_field_ms"] = milliseconds(by_field, 1)
    finally:
        node.kill()
    return found


def timed(function, *args):
    began = time.perf_counter()
    function(*args)
    return time.perf_counter() - began
