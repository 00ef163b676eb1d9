"""An optimizer's state dict that was taken undrained in a job of several hosts is refused after a drain.

Cause: it names the table's moment while the last step is still on its way to the shards. Only the optimizer
that made it knows that, and only until the job's next step, which includes a drain's empty ones. One from
right after the first step passes for untrained, so that loading it resets the rows' state.
Right: training goes on, as in PyTorch. `--control` drains first.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import torch

import embank
import embank.torch

is_control, is_named = "--control" in sys.argv, Event()


def host(number):
    client = embank.connect(cluster.address, cache=embank.CacheConfig(shared=False))
    table = client.table("ads")
    client.job("run", [table], host=number, hosts=2)
    optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(table))

    def step(waits=False):
        optimizer.zero_grad()
        model(torch.arange(20)).sum().backward()
        if waits:
            is_named.wait(60)
        optimizer.step()

    step()
    optimizer.drain()
    step(waits=number == 1 and not is_control)
    if is_control:
        optimizer.drain()
    state = optimizer.state_dict()
    is_named.set()
    optimizer.drain()
    if number == 0:
        optimizer.load_state_dict(state)
    return client, step


with embank.local() as cluster, ThreadPoolExecutor(2) as pool:
    cluster.table("ads", 2, optimizer=embank.Adagrad(0.1))
    (first, first_step), (second, second_step) = pool.map(host, range(2))
    status = 0
    try:
        first_step()
    except embank.torch.RowsMismatch as error:
        print("refused:", error)
        status = 1
    else:
        second_step()
    list(pool.map(embank.Client.close, (first, second)))
sys.exit(status)
