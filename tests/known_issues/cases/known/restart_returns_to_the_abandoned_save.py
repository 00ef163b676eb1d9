"""After a job has gone back to an earlier save, its next automatic restart returns to the save that it had abandoned.

Symptom: a job saves at steps 10 and 20. The second is bad, so it is resumed from the first, and trains 3 steps. It crashes
before its next save. The usual `resume(folder, tables="roll back")` puts the abandoned rows of step 20 back, with no
error or warning. The guide says to "save again soon", as the control does.

Cause: `resume` (python/embank/torch/_resume.py) takes a folder's highest number, and a roll-back records nothing there
about the later saves with tables that it has given up.

Right: the restart goes on from step 10, or raises.
"""

from _rig import *

START = f"""{MODEL}
model, folder = make("ads", if_exists="keep"), sys.argv[2]
state = dict(model=model, optimizer=embank.torch.Optimizer(model))
"""
FIRST = f"""
for step in 10, 20:
    train(model.ads, state["optimizer"], 10)
    embank.torch.save(folder, state | dict(step=step), keep=5)
embank.torch.resume(embank.saves(folder)[0], state, tables="roll back")
if {CONTROL}:
    embank.torch.save(folder, state | dict(step=10), keep=5)
train(model.ads, state["optimizer"], 3)
os._exit(0)
"""
RESTART = """
try:
    print("step", embank.torch.resume(folder, state, tables="roll back")["step"])
except (embank.Error, embank.torch.RowsMismatch, ValueError) as error:
    print(type(error).__name__)
"""


def check(folder):
    with Cluster(folder / "cluster", 1, 2) as cluster:
        python(START + FIRST, cluster.address, folder / "saves")
        assert values_of(cluster.address, "ads", 10) == [13.0]
        said = python(START + RESTART, cluster.address, folder / "saves")
        found = values_of(cluster.address, "ads", 10)
    return found in (
        [10.0],
        [13.0],
    ), f"after going back to step 10, the restart gave {said}, and rows of {found} steps"


run(check)
