"""A trained TorchRec model that uses `values()` whole gives other predictions once its tables are moved, with no error.

Symptom: on two ranks, TorchRec's plan has `users` on rank 1, so its output has that table last. The tables are moved with
`rows.import_from`, and the dense weights are copied. Every weight is equal, but the same batch has another loss, since the
columns now come in the order of the configs. The guide states this. In the control the plan has the configs' order.

Cause: the sharded collection (python/embank/torchrec/_sharded.py) orders its output by the configs, and `import_from`
(_moving.py) does not compare that with the order of the model that it reads.

Right: the same loss, or an error or a warning when the two orders differ.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "torchrec"))
from _rig import *

TWO = {"users": 300, "ads": 200}


class Whole(Model):
    def __init__(self):
        super().__init__(TWO)

    def forward(self, batch):
        scores = self.head.top(self.bags(batch.features).values())
        self.scores = scores.detach()
        loss = nn.functional.mse_loss(scores, batch.labels)
        return loss, loss.detach()


def work(client, folder):
    old = Job(make=Whole, replan=placing(**{"ads" if CONTROL else "users": table_wise(1)}))
    old.train(0, 30, lambda seed, steps: batches(seed, steps, TWO))
    new = Job(Rows(client), make=Whole)
    new.model.module.head.load_state_dict(old.model.module.head.state_dict())
    with warnings.catch_warnings(record=True) as told, torch.no_grad():
        warnings.simplefilter("always")
        try:
            new.rows.import_from(old.model)
            for job in old, new:
                job.model(next(batches(1, 1, TWO)))
        except (ValueError, embank.torch.RowsMismatch) as error:
            assert "order" in str(error) and not CONTROL, error
            return 0.0, True
    before, after = old.model.module.scores, new.model.module.scores
    return float((after - before).std() / before.std()), any("order" in str(it.message) for it in told)


def check(cluster, folder):
    error, is_told = on_ranks(2, work, cluster, folder)[0]
    return (
        error > 1e-3 and not is_told,
        f"the scores changed by {error:.2f} of their own spread; told of the order: {is_told}",
    )


main(check)
