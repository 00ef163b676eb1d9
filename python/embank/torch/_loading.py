"""Puts the rows of a state dict back in a small converted table, as early stopping does at its end."""

from __future__ import annotations

import torch
from torch import Tensor, nn

from embank._batch import as_weights
from embank.torch._fingerprint import RowsMismatch
from embank.torch._weight import Weight


def load_rows(weight: Weight, rows: Tensor) -> None:
    """Gives the weight's table these ``rows``. In a job every rank calls it, and the first rank's count."""
    table, membership = weight.table, weight.owner()._gradients.membership
    for owner in weight.owners:
        owner._calls.ready.clear()  # Rows that were fetched ahead are about to be out of date.
        padding = owner.padding_idx if isinstance(owner, nn.Embedding) else None
        if padding is not None and rows[padding].any():  # PyTorch returns the padding's row as it is.
            owner._pads_with_zeros = False
    if membership is None or membership.job.closed:
        return _overwrite(weight, rows)
    # No host may still hold a gradient, which would land on the new rows, nor keep a copy of the old ones.
    ranks = membership.ranks
    ranks.on_all(membership.job.drain)
    is_first = ranks.gather(table.name).index(table.name) == ranks.rank
    ranks.on_all(lambda: _overwrite(weight, rows) if is_first else table.overwrite([], []))


def _overwrite(weight: Weight, rows: Tensor) -> None:
    """Writes only the rows that differ.

    So loading a table's own state changes nothing: it raises no version, stores no row that was never
    updated, and does not round the table to the dtype of the model.
    """
    table, now = weight.table, weight.read()
    ids = torch.nonzero((rows.to(now) != now).any(dim=1)).flatten().cpu()
    if len(ids) and not weight.owner()._value.is_checked:
        raise RowsMismatch(
            f"this copy of a model shares the live rows of {table.name!r}, so loading other rows would "
            "change the original too. Load them into the original, or into a model that is not converted."
        )
    table.overwrite(ids.numpy(), as_weights(rows[ids]))
