"""An evaluator with the readers' token cannot load a state dict whose rows are the very ones that the table has.

`load_state_dict` raises `Denied`, although it has nothing to change. The control gives the evaluator the workers' token,
with which it could spoil any table.

Cause: `_load` (python/embank/_generations.py) calls `announce_generation`, which needs `Access::Worker`, even if no row differs.
Right: a load that changes no row needs only the right to read, or the documents say that it needs more.
"""

import copy

import _rig

import embank


def main():
    with _rig.Cluster(servers=2, shards=2) as cluster:
        with cluster.connect("worker") as client:
            model, optimizer = _rig.model_on(client)
            _rig.train(model, optimizer, 5)
            state = copy.deepcopy(model.state_dict())
        with cluster.connect("worker" if _rig.CONTROL else "reader") as client:
            model, _ = _rig.model_on(client, trains=False)
            model.requires_grad_(False)
            try:
                model.load_state_dict(state)
            except embank.Denied as error:
                _rig.traceback.print_exc()
                is_stated = "load_state_dict" in (_rig.ROOT / "docs/operate/security.md").read_text()
                return is_stated, f"loading the table's own rows raised {error!r}"
        return True, "the evaluator loaded the state dict"


_rig.run(main)
