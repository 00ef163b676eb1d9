"""A reader serves a random row for a module's `padding_idx`, where the published model gives zeros.

Symptom: `embank.torch.EmbeddingBag(table, padding_idx=0)` is trained and published in `f32`. The model gives zeros for id 0.
The reader gives that id's initial value, so each padded bag scores differently in serving than in evaluation, with no
error. The guide says to mask the id by hand. The control's module has no `padding_idx`.

Cause: `publish` (python/embank/torch/_publish.py) records no `padding_idx` in a version, and the module only masks the id.

Right: the reader gives what the model gives, or `publish` refuses.
"""

from _rig import *

PROGRAM = f"""{MODEL}
import embank.serving
model = embank.torch.EmbeddingBag(client.table("ads", 4), mode="sum", padding_idx={None if CONTROL else 0})
optimizer = embank.torch.Optimizer(model)
train(lambda ids: model(ids[:, None]), optimizer, 3)
embank.torch.publish(sys.argv[2], model, dtype="f32")
served = embank.serving.Reader(sys.argv[2]).lookup(np.arange(10), table="ads")
evaluated = model.eval()(torch.arange(10)[:, None]).detach().numpy()
print(np.allclose(served, evaluated, atol=1e-6), "for id 0 the model gives", evaluated[0], "and the reader", served[0])
client.close()
"""


def check(folder):
    with Cluster(folder / "cluster", 1, 2) as cluster:
        verdict, seen = python(PROGRAM, cluster.address, folder / "served").split(" ", 1)
    return verdict == "True", seen


run(check)
