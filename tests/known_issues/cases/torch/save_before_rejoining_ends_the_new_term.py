"""A host that closes its job, saves and joins the next term stalls until its peer gives that term up.

Cause: the save waits for all holders of gradients. The peer has regrouped, which delivered all of the closed
term's, but its first step of the new term makes it a holder again. That step waits for the saving host, so
the table's count of steps cannot rise, and only the timeout ends the wait.
Right: both hosts train in term 2. With `--control` the host does not save.
"""

import multiprocessing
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
        place = {"host": host, "hosts": 2}
        barrier.wait()
        job = client.job("run", [table], term=1, host_timeout=5, **place)
        train(job)
        if host == 0:
            job.close()
        barrier.wait()
        if host == 1:
            job.regroup(term=2, first_step=10, **place)
        else:
            time.sleep(1)
            began = time.monotonic()
            if "--control" not in sys.argv:
                embank.torch.save(folder, {"model": embank.torch.Embedding(table)})
            print(f"the save took {time.monotonic() - began:.1f} s", flush=True)
            job = client.job("run", [table], term=2, first_step=10, host_timeout=5, **place)
        try:
            with job:
                train(job)
                job.drain()
        except embank.Error as error:
            sys.exit(f"host {host}: {error!r}")


if __name__ == "__main__":
    context = multiprocessing.get_context("spawn")
    with embank.local() as cluster, tempfile.TemporaryDirectory() as folder:
        barrier = context.Barrier(2, timeout=40)
        hosts = [context.Process(target=run, args=(cluster.address, folder, it, barrier)) for it in (0, 1)]
        for it in hosts:
            it.start()
        for it in hosts:
            it.join()
    sys.exit(int(any(it.exitcode for it in hosts)))
