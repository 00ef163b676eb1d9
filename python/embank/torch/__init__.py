"""PyTorch modules whose rows live on an embank cluster.

A step has three parts. A module's ``forward`` pulls the distinct rows of its input and expands
them on the model's device; ``backward`` leaves their gradients with the module; and
:meth:`Optimizer.step` pushes those to the shards, which own the optimizer's arithmetic::

    bag = embank.torch.EmbeddingBag(table, mode="sum")
    sparse = embank.torch.Optimizer(bag)
    for ids, labels in embank.torch.prefetch(loader, {bag: lambda batch: batch[0]}):
        loss(bag(ids), labels).backward()
        sparse.step()
"""

from embank.torch._checkpoint import resume, save
from embank.torch._collection import EmbeddingBagCollection, KeyedTensor
from embank.torch._fingerprint import RowsMismatch, accept_current_rows
from embank.torch._modules import Embedding, EmbeddingBag
from embank.torch._optimizer import Optimizer, clip_grad_norm_
from embank.torch._prefetch import prefetch

__all__ = [
    "Embedding",
    "EmbeddingBag",
    "EmbeddingBagCollection",
    "KeyedTensor",
    "Optimizer",
    "RowsMismatch",
    "accept_current_rows",
    "clip_grad_norm_",
    "prefetch",
    "resume",
    "save",
]
