"""On two hosts, a state dict no longer fits its own optimizer after a drain, though no step came between.

Cause: `_is_fresh` compares the label's step with `_joint_step`, which is None once the job is drained. That
also holds for a label from before the drain, which takes no step without leases. One from right after the
first step then passes for untrained: its host sets out to reset the rows' state alone, and the job ends with
wrong rows. With `--later` it is from after the second step, and is refused.
Right: PyTorch's rows. `--control` leaves out the drain before the load.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier, Event

import torch

import embank
import embank.torch

IDS, STEPS, is_named, both = torch.arange(4), 1 + ("--later" in sys.argv), Event(), Barrier(2, timeout=30)


def backward(model, optimizer, step):
    optimizer.zero_grad()
    (model(IDS).sum() * (1.0, -0.2, -0.3)[step]).backward()


def host(number):
    with embank.connect(cluster.address, cache=embank.CacheConfig(shared=False), timeout=15) as client:
        client.job("run", [table := client.table("ads")], host=number, hosts=2)
        optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(table))
        for step in range(STEPS):
            backward(model, optimizer, step)
            if number == 1 and step == STEPS - 1:
                is_named.wait(30)  # It is the slower host.
            optimizer.step()
        if number == 1:
            optimizer.drain() if "--control" not in sys.argv else table.flush()
        state = optimizer.state_dict()
        is_named.set()
        if number == 0 and "--control" not in sys.argv:
            optimizer.drain()
        both.wait()
        optimizer.load_state_dict(state)
        both.wait()
        backward(model, optimizer, STEPS)
        optimizer.step()
        optimizer.drain()


plain = torch.nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False)
adam = torch.optim.Adam(plain.parameters(), 0.1)
for at in range(STEPS + 1):
    backward(plain, adam, at)
    adam.step()

with embank.local() as cluster, ThreadPoolExecutor(2) as pool:
    ads = cluster.table("ads", 1, optimizer=embank.Adam(0.1), init=embank.Zeros())
    errors = [it.exception() for it in [pool.submit(host, number) for number in range(2)]]
    found, right = ads.read([0])[0][0, 0], plain.weight[0, 0].item()
print(f"the row is {found:.4f}, and PyTorch's {right:.4f}; the hosts raised {errors}")
sys.exit(any(errors) or bool(abs(found - right) > 1e-3))
