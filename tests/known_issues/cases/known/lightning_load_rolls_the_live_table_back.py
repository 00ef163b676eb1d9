"""With the guide's Lightning hooks, looking at an old checkpoint by `load_from_checkpoint` destroys the newer rows.

Symptom: a job checkpoints at step 6 and trains on to step 10. Another program calls `load_from_checkpoint` to evaluate that
file. The live table goes back to step 6, with no error or warning. The hooks are read from docs/guide/saving.md, which
states this effect. In the control the second program only builds the model.

Cause: `restore_tables` (python/embank/torch) restores in place for any caller, and the guide calls it from
`on_load_checkpoint`, which Lightning also runs for evaluation.

Right: only resuming a fit rolls live rows back. Any other load raises, or leaves them alone.
"""

import re
import textwrap

from _rig import *

MODULE = """
import lightning
class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.model = make("ads", if_exists="keep")
    def training_step(self, batch, _):
        return -self.model.ads(torch.arange(10)).sum()
    def configure_optimizers(self):
        return embank.torch.Optimizer(self.model)
"""
FIT = """
every = lightning.pytorch.callbacks.ModelCheckpoint(sys.argv[2], "old", every_n_train_steps=6)
trainer = lightning.Trainer(accelerator="cpu", max_steps=10, callbacks=[every], logger=False, enable_progress_bar=False)
trainer.fit(Module(), torch.utils.data.DataLoader(range(100)))
trainer.optimizers[0].drain()
client.close()
"""
LOOK = f"""
try:
    Module() if {CONTROL} else Module.load_from_checkpoint(sys.argv[2] + "/old.ckpt").eval()
    print("no error")
except Exception as error:
    print(repr(error)[:200])
"""


def check(folder):
    blocks = re.findall(r"```py\w*\n(.*?)```", Path("docs/guide/saving.md").read_text(), re.S)
    hooks = next(it for it in blocks if "def on_load_checkpoint" in it)
    code = MODEL + MODULE + textwrap.indent(re.sub(r"s3://[\w/-]+", str(folder / "rows"), hooks), "    ")
    with Cluster(folder / "cluster", 1, 2) as cluster:
        python(code + FIT, cluster.address, folder)
        assert values_of(cluster.address, "ads", 10) == [10.0] and (folder / "old.ckpt").exists()
        said = python(code + LOOK, cluster.address, folder)
        found = values_of(cluster.address, "ads", 10)
    return found == [10.0], f"the second program had {said}, and the live rows of 10 steps hold {found}"


run(check)
