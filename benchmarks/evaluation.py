"""How much held-out log loss do the gradients make that a job's hosts still hold?"""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
from runner import Options, print_table, spread

import embank
from embank.workloads import Stream

DIM, HELD_OUT = 9, 100_000


def logits_and_slopes(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Of a factorization machine. A row's first float is its linear weight, and the others its factors."""
    factors = rows[..., 1:]
    others = factors.sum(1, keepdims=True) - factors
    logits = rows[..., 0].sum(1) + (factors * others).sum((1, 2)) / 2
    return logits, np.concatenate([np.ones_like(rows[..., :1]), others], -1)


def log_loss(table: embank.Table, ids: np.ndarray, labels: np.ndarray) -> float:
    logits = logits_and_slopes(table.read(ids.ravel())[0].reshape(*ids.shape, DIM))[0].astype(np.float64)
    return float(np.mean(np.logaddexp(0, logits) - labels * logits))


def train(data: str, seed: int, hosts: int, batch: int, lr: float, stops: list[int]) -> list[list[float]]:
    """At each of the `stops`: the held-out loss before a drain, and after it."""
    held_out, meeting = Stream(data, seed=seed, worker=None).take(HELD_OUT), Barrier(hosts, timeout=600)

    def host(number: int) -> list[list[float]]:
        stream, losses = Stream(data, seed=seed, worker=number), []
        with embank.connect(cluster.address) as client:
            table = client.table("ads")

            def evaluate() -> float:
                loss = log_loss(table, *held_out) if number == 0 else np.nan
                meeting.wait()
                return loss

            with client.job("run", [table], host=number, hosts=hosts) as job:
                for step in range(max(stops)):
                    ids, labels = stream.take(batch, clock=step * hosts * batch)
                    logits, slopes = logits_and_slopes(table.lookup(ids.ravel()).reshape(*ids.shape, DIM))
                    errors = (1 / (1 + np.exp(-logits)) - labels) / (hosts * batch)
                    job.step([(table, ids.ravel(), (errors[:, None, None] * slopes).reshape(-1, DIM))])
                    if step + 1 in stops:
                        before = evaluate()
                        job.drain()
                        losses.append([before, evaluate()])
        return losses

    with embank.local() as cluster, ThreadPoolExecutor(hosts) as pool:
        cluster.table("ads", DIM, optimizer=embank.RowwiseAdagrad(lr), init=embank.Normal(0, 0.01, seed=seed))
        first, *_ = pool.map(host, range(hosts))
    return first


def evaluation() -> None:
    """Trains a factorization machine on several hosts, and evaluates it before a drain and after it."""
    options = Options(evaluation)
    for name, default in {"data": "clicks", "seeds": 3, "hosts": 4, "batch": 256, "lr": 0.04}.items():
        options.add(f"--{name}", default)
    options.add("--steps", [100, 1000, 4000], "after how many it evaluates")
    args = options.parse()
    stops = sorted(set(args.steps))
    runs = np.array(
        [train(args.data, it, args.hosts, args.batch, args.lr, stops) for it in range(args.seeds)]
    )
    print_table(
        [
            {
                "steps": stop,
                "before drain()": f"{before.mean():.5f}",
                "after": f"{after.mean():.5f}",
                "excess, %": spread(list(100 * (before / after - 1)), "{:+.4f}"),
            }
            for stop, (before, after) in zip(stops, runs.transpose(1, 2, 0), strict=True)
        ]
    )
