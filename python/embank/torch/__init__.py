"""PyTorch modules whose rows live on an embank cluster.

A step has three parts. A module's ``forward`` pulls the distinct rows of its input and expands
them on the model's device; ``backward`` leaves their gradient in the weight's ``.grad``; and
:meth:`Optimizer.step` pushes those to the shards, which own the optimizer's arithmetic::

    model = embank.torch.convert(model, client)
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
    for ids, labels in embank.torch.prefetch(loader, model):
        optimizer.zero_grad()
        loss = loss_function(model(ids), labels)
        loss.backward()
        optimizer.step()
    optimizer.drain()
"""

from embank.torch import serialization as serialization
from embank.torch._errors import RowsMismatch, WeightError, accept_current_rows, replace_current_rows
from embank.torch.modules._collection import EmbeddingBagCollection, KeyedTensor
from embank.torch.modules._convert import convert
from embank.torch.modules._converted import revert
from embank.torch.modules._modules import Embedding, EmbeddingBag
from embank.torch.prefetching._prefetch import prefetch
from embank.torch.saves._checkpoint import save
from embank.torch.saves._publish import publish
from embank.torch.saves._resume import resume
from embank.torch.saves._saved import Saved
from embank.torch.saves._saving import Saving
from embank.torch.saves._table_checkpoint import restore_tables, save_tables
from embank.torch.saves._warm_start import warm_start
from embank.torch.scoring._export import Exported, export
from embank.torch.scoring._loading import LoadedVersion, load_version
from embank.torch.scoring._modules import ServedTable
from embank.torch.training._clipping import clip_grad_norm_
from embank.torch.training._dense import dense_parameters
from embank.torch.training._optimizer import Optimizer

__all__ = [
    "Embedding",
    "EmbeddingBag",
    "EmbeddingBagCollection",
    "Exported",
    "KeyedTensor",
    "LoadedVersion",
    "Optimizer",
    "RowsMismatch",
    "Saved",
    "Saving",
    "ServedTable",
    "WeightError",
    "accept_current_rows",
    "clip_grad_norm_",
    "convert",
    "dense_parameters",
    "export",
    "load_version",
    "prefetch",
    "publish",
    "replace_current_rows",
    "restore_tables",
    "resume",
    "revert",
    "save",
    "save_tables",
    "warm_start",
]
