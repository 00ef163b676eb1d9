"""A timely gradient trains a fresh row, unreported, if it is added to one that outlasts the `ttl` in `.grad`.

Cause: a module's backward passes before one step share the first one's date, and expiry stops waiting a `ttl`
after that.
Right: the row has both updates, or the update counts as overtaken. With `--control` there is no earlier pass.
"""

import sys
import tempfile
import time
from pathlib import Path

import torch

import embank
from embank.torch import Embedding, Optimizer
from harness import Cluster, keep_training

TTL, RULE = 10, {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}
is_control = "--control" in sys.argv


def backward(module, row):
    (-module(torch.tensor([row])).sum()).backward()


def train_users(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        backward(users, 1)
        for_users.step()
        time.sleep(0.1)


with (
    tempfile.TemporaryDirectory() as scratch,
    Cluster(Path(scratch), 2, 1) as cluster,
    embank.connect(cluster.address, timeout=60) as client,
):
    table = client.table("ads", **RULE, retention=embank.Retention(ttl=TTL))
    ads, users = Embedding(table), Embedding(client.table("users", **RULE))
    for_ads, for_users = Optimizer(ads), Optimizer(users)
    if "--job" in sys.argv:
        client.job("run", [table, *users.tables])
    with keep_training(cluster.address, "ads"):
        backward(ads, 7)
        for_ads.step()
        table.flush()
        if not is_control:
            backward(ads, 8)  # This table is stepped rarely, and its gradients add up.
        train_users(0.65 * TTL)
        made_at = time.monotonic()
        backward(ads, 7)
        was_alive = table.read([7])[0][0, 0] == 1
        train_users(0.75 * TTL)
        for_ads.step()
        table.flush()
        age, value = time.monotonic() - made_at, table.read([7])[0][0, 0]
    overtaken = table.stats().updates_overtaken
assert was_alive and age < TTL, "the machine was too slow"
print(f"the row has {value:g} of 2 updates; the gradient was {age:.1f} s old, and {overtaken} were overtaken")
sys.exit(int(value != 2 and not overtaken))
