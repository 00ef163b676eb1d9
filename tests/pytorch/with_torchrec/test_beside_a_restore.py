"""A model that has waited for the restore of its table takes that table as it is."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from pair import one_table

import embank
from harness import NO_CACHE
from harness.process import PATIENCE_S
from harness.wire_tap import WireTap

pytestmark = pytest.mark.filterwarnings("ignore")


def test_a_restored_table_with_another_init_is_only_warned_of(alone, client, tmp_path):
    (first,) = one_table(client)[1].tables
    name, rows = first.name, np.full((50, 4), 99, np.float32)
    client.import_table(name, rows, optimizer=first.info.optimizer, overwrite=True, progress=False)
    client.checkpoint(url := tmp_path / "saved", progress=False)
    client.drop_table(name)
    is_staged, may_go, replies = threading.Event(), threading.Event(), []

    def holds_the_restore(_):
        if any(it["loading"] for it in client.status()["tables"]):
            is_staged.set()
            may_go.wait()
        return True

    def ends_the_wait(reply):
        replies.append(reply)
        if len(replies) > 50:  # More than a trainer gets before it waits.
            may_go.set()
        return True

    with (
        WireTap(client.address, holds_the_restore) as operators_tap,
        WireTap(client.address, ends_the_wait) as trainers_tap,
        embank.connect(operators_tap.address, timeout=PATIENCE_S) as operator,
        embank.connect(trainers_tap.address, cache=NO_CACHE, timeout=PATIENCE_S) as trainer,
        ThreadPoolExecutor() as pool,
    ):
        restoring = pool.submit(operator.restore, url, tables=[name], progress=False)
        try:
            assert is_staged.wait(PATIENCE_S)
            with pytest.warns(RuntimeWarning, match="its new rows start from"):
                look_up, _ = one_table(trainer, options={"if_exists": "keep"})
        finally:
            may_go.set()
        restoring.result()
        assert look_up([0]).tolist() == [[99] * 4]
