"""Beside a frozen host of an earlier job, each save after a later job's undrained close takes a timeout.

Cause: the save waits for any job's holders, though all hosts of its own closed job have closed too. Nobody
trains meanwhile, so only the timeout ends the wait. A peer that has begun the next job gets HostMissing.
Right: the two sound hosts end all their epochs. With `--control` the third host is killed, and not frozen.
"""

import multiprocessing
import os
import signal
import sys
import tempfile
import time

import embank
import embank.torch


def train(job):
    for _ in range(10):
        job.tables[0].lookup([1])
        job.step([(job.tables[0], [1], [[1.0] * 4])])


def run(address, folder, host, barrier):
    with embank.connect(address, timeout=10) as client:
        table = client.table("t", 4, staleness=embank.Staleness(adaptive=False))
        barrier.wait()
        try:
            with client.job("first", [table], host=host, hosts=3, host_timeout=5) as job:
                train(job)
                if host == 2:
                    time.sleep(0.5)
                    os.kill(os.getpid(), signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
                train(job)
        except embank.HostMissing:
            pass  # The others go on in new jobs.
        try:
            for epoch in range(2):
                with client.job(f"epoch-{epoch}", [table], host=host, hosts=2, host_timeout=5) as job:
                    train(job)
                if host == 0:
                    began = time.monotonic()
                    embank.torch.save(folder, {"model": embank.torch.Embedding(table)})
                    print(f"the save took {time.monotonic() - began:.1f} s", flush=True)
        except embank.Error as error:
            sys.exit(f"host {host}: {error!r}")


if __name__ == "__main__":
    context = multiprocessing.get_context("spawn")
    with embank.local() as cluster, tempfile.TemporaryDirectory() as folder:
        barrier = context.Barrier(3, timeout=40)
        hosts = [context.Process(target=run, args=(cluster.address, folder, it, barrier)) for it in range(3)]
        try:
            for it in hosts:
                it.start()
            for it in hosts[:2]:
                it.join()
        finally:
            hosts[2].kill()
    sys.exit(int(any(it.exitcode for it in hosts[:2])))
