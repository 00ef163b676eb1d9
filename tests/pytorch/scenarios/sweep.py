"""Calls every method of `Tensor`, and the functions of `torch`, on a table's gradient or on its weight.

Each call must do what it does to a plain tensor, or raise and change nothing.

For the part of a gradient that one of two ranks has, the call is made on both parts. A result that is again a
part must average to the plain one, and any other must equal it on both ranks.
"""

from collections import defaultdict

import torch
from torch import nn
from torch.overrides import get_overridable_functions
from torch.utils._pytree import tree_leaves

from embank.torch.tensors._gradient import Sparse
from embank.torch.tensors._hollow import Hollow

SIZE = 4
ARGUMENTS = {
    "x": lambda x, y: (x,),
    "x, 0": lambda x, y: (x, 0),
    "x, 2": lambda x, y: (x, 2),
    "x, -0.5": lambda x, y: (x, -0.5),
    "x, 0, 1": lambda x, y: (x, 0, 1),
    "x, 0, 1, 2": lambda x, y: (x, 0, 1, 2),
    "x, x": lambda x, y: (x, x),
    "x, y": lambda x, y: (x, y),
    "x, y, y": lambda x, y: (x, y, y),
    "x, y, 0.5": lambda x, y: (x, y, 0.5),
    "x, scalar": lambda x, y: (x, torch.tensor(0.5)),
    "scalar, x": lambda x, y: (torch.tensor(0.5), x),
    "x, 3-D scalar": lambda x, y: (x, torch.full((1, 1, 1), 0.5)),
    "x, matrix": lambda x, y: (x, torch.eye(SIZE)),
    "matrix, x": lambda x, y: (torch.eye(SIZE), x),
    "x, mask, 1": lambda x, y: (x, torch.eye(SIZE).bool(), 1.0),
    "x, 0, ids": lambda x, y: (x, 0, torch.tensor([1, 3])),
    "x, float64": lambda x, y: (x, torch.float64),
    "[x, y]": lambda x, y: ([x, y],),
    "[x, y], 2": lambda x, y: ([x, y], 2),
    "[x, y], [2, 3]": lambda x, y: ([x, y], [2, 3]),
    "[x], [y]": lambda x, y: ([x], [y]),
    "[x], [y], [y]": lambda x, y: ([x], [y], [y]),
}
# They tell of a tensor's identity or memory, give memory that was never written, or crash on plain tensors.
LEFT_OUT = """
    empty data_ptr storage __repr__ __str__ __format__ __hash__ __dir__ __sizeof__ __reduce _reduce_ex
    __getstate__ __setstate__ __init __class__ __dlpack__ is_shared is_set_to resize batch_norm fbgemm
    quantize lstsq _make_ _view_func _rev_view _use_count _sparse _nested _weight_ _cudnn _fused _cummax
    _cummin mkldnn _pad_packed _pack_padded gru rnn lstm native_ _remove_batch _add_batch _dirichlet _is_view
"""


def all_functions():
    found = {f"Tensor.{it}": getattr(torch.Tensor, it) for it in dir(torch.Tensor) if it != "new"}
    for module in torch, torch.linalg, torch.special, torch.fft, nn.functional:
        found |= {f"{module.__name__}.{it.__name__}": it for it in get_overridable_functions()[module]}
    others = (it for it in dir(torch) if it.startswith("_foreach") or "_like" in it)
    found |= {f"torch.{it}": getattr(torch, it) for it in others}
    found |= {f"nn.init.{it}": getattr(nn.init, it) for it in dir(nn.init) if it[0] != "_" == it[-1]}
    words = LEFT_OUT.split()
    return {name: it for name, it in found.items() if callable(it) and not any(w in name for w in words)}


def sweep(functions, make):
    """The calls by their outcome. `make()` gives each rank's two tensors, with the same values every time."""
    first, calls = _means(make()), defaultdict(list)
    for name, function in functions.items():
        for label, arguments in ARGUMENTS.items():
            try:
                expected = [*map(value_of, _call(function, arguments, [it.clone() for it in first]))]
            except Exception:
                continue
            calls[_outcome(function, arguments, make(), first, expected)].append(f"{name}({label})")
    return dict(calls)


def value_of(it):
    """As a plain tensor, even where the layer refuses that."""
    if not isinstance(it, Hollow):
        return it.detach().clone() if isinstance(it, torch.Tensor) else it
    bank = it.source.bank
    before, (bank.trainer, bank.is_small) = (bank.trainer, bank.is_small), (None, True)
    try:
        return it.plain().detach().clone()
    finally:
        bank.trainer, bank.is_small = before


def _outcome(function, arguments, ranks, first, expected):
    try:
        results = [_call(function, arguments, pair) for pair in ranks]
        values = [[*map(value_of, it)] for it in results]
    except Exception:
        return "raises" if _is_same(_means(ranks), first) else "raises late"
    if any(len(it) != len(expected) for it in values):
        return "differs"
    for result, wanted, *found in zip(results[0], expected, *values, strict=True):
        if isinstance(getattr(result, "source", None), Sparse) and result.is_floating_point():
            if result.dtype != result.source_dtype() and len(ranks) > 1:
                continue  # A part's bits as another type do not add up, and reading them raises.
            found = [sum(found) / len(found)]
        if not all(_is_same(it, wanted) for it in found):
            return _kind_of_difference(found[0], wanted)
    return "matches"


def _kind_of_difference(found, wanted):
    if not isinstance(wanted, torch.Tensor) or getattr(found, "shape", None) != wanted.shape:
        return "differs"
    if not wanted.isfinite().any() and not found.isfinite().all() and not found[found.isfinite()].any():
        return "unused rows stay zero"
    if wanted.element_size() == 2 and torch.allclose(found, wanted, atol=0.02):
        return "each part is rounded"
    return "differs"


def _means(ranks):
    return [sum(map(value_of, parts)) / len(ranks) for parts in zip(*ranks, strict=True)]


def _call(function, arguments, pair):
    """The results, and the arguments as they are afterwards."""
    torch.default_generator.manual_seed(0)
    result = function(*(given := arguments(*pair)))
    return tree_leaves([list(result) if hasattr(result, "__next__") else result, given])


def _is_same(found, expected):
    try:
        torch.testing.assert_close(found, expected, equal_nan=True, rtol=1e-4, atol=1e-5)
    except (TypeError, RuntimeError):  # Not tensors or numbers.
        return repr(found) == repr(expected) or " at 0x" in repr(expected)
    except AssertionError:
        return False
    return True
