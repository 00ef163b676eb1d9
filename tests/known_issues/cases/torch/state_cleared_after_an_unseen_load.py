"""Some ways to empty a separate dense optimizer's state leave the rows' state.

Causes: PyTorch has no global hook for loads, so one that was loaded by hand looks at its first step like one
that never had a state. Loading an empty state looks like going back to an early save. A state that was
cleared and filled again before a save looks like one that was put back. The table's own entry is empty, so
emptying every entry in place looks like a reset of the dense weights' alone.
Right: the row moves by 1 as in PyTorch, or `RowsMismatch`. `--control` clears the state after `resume`.
"""

import sys
import tempfile

import torch

import embank
import embank.torch


def is_right(client, folder, way):
    table = client.table(way, 1, optimizer=embank.Adagrad(1.0), init=embank.Zeros())
    model, bias = embank.torch.Embedding(table), torch.nn.Parameter(torch.zeros(1))
    dense, rows = torch.optim.Adam([bias, *model.parameters()]), embank.torch.Optimizer(model)

    def step(has_rows=True):
        dense.zero_grad()
        (bias - (model(torch.tensor([1])) if has_rows else 0)).sum().backward()
        dense.step()
        rows.step()
        rows.drain()

    empty = dense.state_dict()
    step()
    if way == "refilled_before_a_save":
        dense.state.clear()
        step(has_rows=False)
    embank.torch.save(folder, {"model": model, "dense": dense, "rows": rows})
    saved, dense = dense.state_dict(), torch.optim.Adam([bias, *model.parameters()])
    loaded = {} if way == "loaded_by_hand" else {"dense": dense}
    embank.torch.resume(folder, {"model": model, "rows": rows, **loaded}, tables="roll back")
    if not loaded:
        dense.load_state_dict(saved)
    if way == "empty_state_dict":
        dense.load_state_dict(empty)
    elif way == "in_place":
        for entry in dense.state.values():
            entry.clear()
    elif way != "refilled_before_a_save":
        dense.state.clear()
    try:
        step()
    except embank.torch.RowsMismatch as error:
        print(way, "is refused:", error)
        return True
    print(way, "leaves row 1 at", found := table.read([1])[0][0, 0])
    return abs(found - 2) < 0.01


ways = ["loaded_by_hand", "empty_state_dict", "refilled_before_a_save", "in_place"]
with embank.local() as client, tempfile.TemporaryDirectory() as folder:
    found = [is_right(client, f"{folder}/{it}", it) for it in (["control"] if sys.argv[1:] else ways)]
sys.exit(int(not all(found)))
