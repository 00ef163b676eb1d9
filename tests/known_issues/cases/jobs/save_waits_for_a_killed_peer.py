"""After an undrained close, a save waits 35 s for a peer that was killed.

Cause: a shard gives a host whose connection has ended the time of a heartbeat and a redial to come back.
Right: it warns within seconds, as `HostMissing` would.
"""

import multiprocessing
import signal
import sys
import tempfile
import time

import numpy as np

import embank
import embank.torch

IDS = np.arange(16)


def train(client, host):
    table = client.table("ads", 1, optimizer=embank.Sgd(1.0), staleness=embank.Staleness(adaptive=False))
    job = client.job("run", [table], host=host, hosts=2)
    for _ in range(5):
        job.step([(table, IDS, table.lookup(IDS) - 1)])
    return table, job


def hold_gradients(address):
    _kept = train(embank.connect(address), 1)
    signal.pause()


if __name__ == "__main__":
    with embank.local() as local, embank.connect(local.address, timeout=60) as client:
        peer = multiprocessing.get_context("spawn").Process(target=hold_gradients, args=(client.address,))
        peer.start()
        table, job = train(client, 0)
        job.close()
        peer.kill()
        began = time.monotonic()
        with tempfile.TemporaryDirectory() as folder:
            embank.torch.save(folder, {"model": embank.torch.Embedding(table)})
        is_wrong = time.monotonic() - began > 20
    sys.exit(is_wrong)
