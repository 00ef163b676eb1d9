"""A forward pass of TorchRec's dates its gradient, as any other lookup does."""

import numpy as np
import pytest
from pair import one_table

import embank
from harness import keep_training, wait_until


@pytest.mark.parametrize("is_discarded", [False, True])
def test_a_gradient_is_reported_if_expiry_has_passed_its_own_forward_pass(
    alone, client, recwarn, is_discarded
):
    look_up, rows = one_table(client)
    table = client.table(rows.tables[0].name, retention=embank.Retention(ttl=1))
    loss = look_up([7]).sum()
    with keep_training(client.address, table.name), embank.connect(client.address) as other:
        theirs, on_all_shards = other.table(table.name), np.arange(100, 300)
        theirs.update(on_all_shards, np.ones((200, 4), np.float32))
        theirs.flush()
        wait_until(lambda: not (theirs.read(on_all_shards)[1] % 2**36).any(), "the expiry of later rows")
    (look_up([7]).sum() if is_discarded else loss).backward()
    table.flush()
    stats = table.stats()
    assert (stats.updates_acknowledged, stats.updates_overtaken) == (1, 0 if is_discarded else 1)
