"""`save(tables=False, wait=False)` stops training until an earlier background save has uploaded all its rows.

A job that passes `wait=False` to both kinds of save stands still for the whole upload, minutes for a large table, at
the first dense save after each full one. The same dense save with `wait=True` returns at once.

Cause: python/embank/torch/_checkpoint.py, `save`, calls `await_background_save(url, to_end=tables or not wait)`,
since `_IN_BACKGROUND` in _save_writer.py has room for one writer of a folder.

Right: the dense save returns while the rows are still being written.

With --control the dense save has `wait=True`.
"""

import time

import _rig

UPLOAD_S = 12


def job(address, waits):
    import torch

    import embank

    with embank.connect(address) as client:
        model = embank.torch.Embedding(client.table("ads", dim=8))
        state = {"model": model, "optimizer": embank.torch.Optimizer(model)}
        model(torch.arange(100)).sum().backward()
        state["optimizer"].step()
        full, began = embank.torch.save("s3://models/run", state, wait=False), time.monotonic()
        embank.torch.save("s3://models/run", state, tables=False, wait=waits)
        return full.done(), time.monotonic() - began


def check(folder, is_control):
    from harness.faulty_s3 import FaultyS3

    def write_rows_slowly(method, key, stage):
        if (method, stage) == ("PUT", "before") and key.endswith(".rows"):
            time.sleep(UPLOAD_S)

    store = FaultyS3()
    store.fault = write_rows_slowly
    with _rig.cluster(folder / "cluster") as cluster:
        has_waited, seconds = _rig.run(folder, job, 1, store.env, address=cluster.address, waits=is_control)
    return (
        not has_waited,
        f"the dense save held training for {seconds:.1f} s, beside an upload of {UPLOAD_S} s",
    )


_rig.main(check)
