"""Keeps chosen tables of a TorchRec model on an embank cluster. TorchRec shards the others as before::

rows = embank.torchrec.Rows(client, include=lambda table: table.num_embeddings > 1_000_000)
model = DistributedModelParallel(model, sharders=rows.sharders())
"""

from embank.torchrec._rows import Rows

__all__ = ["Rows"]
