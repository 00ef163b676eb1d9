"""An evaluator's `load_state_dict()` takes a running job's table back to an old step, with no error or warning for it.

Symptom: a job keeps its best state dict at step 3, trains to step 10 and drains. It is still connected. Another program
builds the same model, calls `eval()` and loads that file, as in any PyTorch evaluation. It has no optimizer and never
trains. The job's seven acknowledged steps are gone for good. The guide says to freeze such tables, as the control does.

Cause: the load calls `_refuse_if_anothers` (python/embank/torch/_loading.py) only for frozen tables. It takes
`requires_grad`, which is PyTorch's default, as the claim that the table is this program's own.

Right: a load over rows that another program has trained is refused unless the caller asks to replace them, or leaves the
live rows alone.
"""

from _rig import *

JOB = f"""
import sys, embank
{MODEL}
model = make("ads")
optimizer = embank.torch.Optimizer(model)
train(model.ads, optimizer, 3)
torch.save(model.state_dict(), sys.argv[2])
train(model.ads, optimizer, 7)
print("trained", flush=True)
input()
"""
EVALUATOR = f"""{MODEL}
model = make("ads", if_exists="keep").eval().requires_grad_({not CONTROL})
try:
    print(model.load_state_dict(torch.load(sys.argv[2])))
except Exception as error:
    print(type(error).__name__)
"""


def check(folder):
    with Cluster(folder / "cluster", 1, 2) as cluster:
        job = start(
            sys.executable, "-c", JOB, cluster.address, folder / "best.pt", stdin=subprocess.PIPE, stderr=None
        )
        assert job.stdout.readline() == "trained\n" and values_of(cluster.address, "ads", 10) == [10.0]
        said = python(EVALUATOR, cluster.address, folder / "best.pt")
        found = values_of(cluster.address, "ads", 10)
    return found == [
        10.0
    ], f"the evaluator's load gave {said}, and the running job's rows of 10 steps hold {found}"


run(check)
