"""A small click model, as one trainer of a job trains it, and as one NumPy loop would for all of them."""

import hashlib
import time

import numpy as np

import embank

ROWS, DIM, SAMPLES, FIELDS = 3000, 16, 16, 4
ALL_IDS = np.arange(ROWS)
DIRECTION = np.linspace(-1, 1, DIM, dtype=np.float32)


def batch(host: int, trainer: int, step: int) -> np.ndarray:
    """Skewed ids: a few rows are in every batch, and most are in none."""
    random = np.random.default_rng([host, trainer, step])
    return (ROWS * random.random((SAMPLES, FIELDS)) ** 5).astype(np.int64)


def gradients(ids: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Those of a logistic loss. They depend on the rows, so a stale row changes the result."""
    errors = 1 / (1 + np.exp(-(rows * DIRECTION).sum(axis=(1, 2)))) - (ids.sum(axis=1) % 3 == 0)
    return (errors[:, None, None] * DIRECTION + rows) / SAMPLES


def rate(optimizer, step: int) -> float:
    return optimizer.lr / (1 + step // 20 / 10)


def train(table: embank.Table, steps: int, steps_ahead: int = 0, longest_pause_s: float = 0) -> str:
    """Takes some steps, and returns a digest of every row that was served."""
    job, served, pauses = table.job, hashlib.sha256(), np.random.default_rng()
    for step in range(job.next_step, job.next_step + steps):
        ids = batch(job.host, job.trainer, step)
        rows = table.lookup(ids)
        served.update(rows.tobytes())
        time.sleep(longest_pause_s * pauses.random() ** 4)
        if steps_ahead:
            table.prefetch(batch(job.host, job.trainer, step + steps_ahead), steps_ahead)
        table.update(ids, gradients(ids, rows), lr=rate(table.optimizer, step))
        job.step()
    return served.hexdigest()


def reference(first_rows: np.ndarray, optimizer, sizes: list[int], steps: int):
    """The rows, their versions and the count of updates after so many steps on the joint batch."""
    rows, versions, updates = first_rows.astype(np.float64), np.zeros(ROWS, np.int64), 0
    means, squares = np.zeros_like(rows), np.full_like(rows, getattr(optimizer, "initial_accumulator", 0))
    for step in range(steps):
        batches = [batch(host, trainer, step) for host, size in enumerate(sizes) for trainer in range(size)]
        updates += sum(len(np.unique(ids)) for ids in batches)
        ids, total = np.concatenate(batches), np.zeros_like(rows)
        np.add.at(total, ids, gradients(ids, rows[ids]))
        used = np.unique(ids)
        move = total[used]
        versions[used] += 1
        match optimizer:
            case embank.Adagrad(eps=eps):
                squares[used] += move**2
                move /= np.sqrt(squares[used]) + eps
            case embank.RowwiseAdagrad(eps=eps):
                squares[used] += np.mean(move**2, axis=1, keepdims=True)
                move /= np.sqrt(squares[used]) + eps
            case embank.Adam(betas=(beta1, beta2), eps=eps):
                means[used] += (1 - beta1) * (move - means[used])
                squares[used] += (1 - beta2) * (move**2 - squares[used])
                taken = versions[used, None]
                unbias = np.sqrt(1 - beta2**taken) / (1 - beta1**taken)
                move = unbias * means[used] / (np.sqrt(squares[used]) + eps)
        rows[used] -= rate(optimizer, step) * move
    return rows, versions, updates
