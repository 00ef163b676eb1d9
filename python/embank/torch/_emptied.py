"""Notes that a separate dense optimizer, which holds tables, has had its state emptied.

It only ever leads to an error, never to a reset of the rows. A state that is put back before the next step
was not emptied.
"""

from __future__ import annotations

import torch

from embank.torch._weight import Weight

# Attributes of an optimizer: whether its last step or load left a state, and whether a step then found none.
_WAS_FILLED, _HAS_RESTARTED = "_embank_was_filled", "_embank_has_restarted"
# The tables' entries at that step or load. They are empty, so only identity shows that they stayed.
_OF_TABLES = "_embank_entries_of_tables"


def has_entries(dense: torch.optim.Optimizer) -> bool:
    return any(isinstance(it, dict) and it for it in getattr(dense, "state", {}).values())


def was_emptied(dense: torch.optim.Optimizer) -> bool:
    if has_restarted(dense):
        return True
    if not vars(dense).get(_WAS_FILLED) or has_entries(dense):
        return False
    trained = (it for it in vars(dense)[_OF_TABLES] if it[0].requires_grad or it[0] in dense.state)
    have_stayed = [dense.state.get(weight) is entry for weight, entry in trained]
    return not (have_stayed and all(have_stayed))


def has_restarted(dense: torch.optim.Optimizer) -> bool:
    """Whether it has begun a step from an emptied state, which it may have filled again by now."""
    return bool(vars(dense).get(_HAS_RESTARTED))


def forget_restart(dense: torch.optim.Optimizer) -> None:
    vars(dense)[_HAS_RESTARTED] = False


def before_step(dense: torch.optim.Optimizer) -> None:
    _follow(dense)
    vars(dense)[_HAS_RESTARTED] = was_emptied(dense)


def after_step(dense: torch.optim.Optimizer) -> None:
    if _WAS_FILLED in vars(dense):
        _note_state(dense)


def after_load(dense: torch.optim.Optimizer) -> None:
    _follow(dense)
    _note_state(dense)
    forget_restart(dense)


def after_resume(dense: torch.optim.Optimizer) -> None:
    """The optimizer that steps may be inside a wrapper that shares its state, as Accelerate's does."""
    after_load(dense)
    inner = vars(dense).get("optimizer")
    if isinstance(inner, torch.optim.Optimizer) and inner.state is getattr(dense, "state", None):
        after_resume(inner)


def _note_state(dense: torch.optim.Optimizer) -> None:
    vars(dense)[_WAS_FILLED] = has_entries(dense)
    vars(dense)[_OF_TABLES] = [it for it in getattr(dense, "state", {}).items() if type(it[0]) is Weight]


def _follow(dense: torch.optim.Optimizer) -> None:
    if _WAS_FILLED not in vars(dense):
        vars(dense)[_WAS_FILLED] = False
        if "_optimizer_load_state_dict_post_hooks" in vars(dense):  # A wrapper may have none.
            dense.register_load_state_dict_post_hook(after_load)
