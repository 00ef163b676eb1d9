"""`if rank == 0: embank.torch.save(...)`, PyTorch's usual idiom, hangs the job with no message, far beyond `timeout`.

Symptom: two ranks have clients with a timeout of 5 s. Rank 0 alone saves, or loads a state dict, and both then meet at a
barrier. After eight times the timeout nothing has returned, raised or been logged. The wait ends only with the process
group's timeout, which is 30 minutes under Gloo. In the control both ranks make the call.

Cause: `Ranks` (python/embank/torch/_ranks.py) enters collectives with no limit of its own.

Right: the call works, or raises by about the client's timeout.
"""

from _rig import *

RANK = f"""
import os, sys, embank, torch.distributed as dist
{MODEL.replace("timeout=15", "timeout=5")}
folder, call, rank = sys.argv[2], sys.argv[3], int(sys.argv[4])
dist.init_process_group("gloo", init_method=f"file://{{folder}}/{{call}}.store", rank=rank, world_size=2)
model = make(call)
optimizer = embank.torch.Optimizer(model)
dist.barrier()
train(model[call], optimizer, 2)
old = {{call + ".weight": torch.zeros(10, 4)}}
print("calling", flush=True)
if rank == 0 or {CONTROL}:
    try:
        embank.torch.save(folder + "/saves", dict(model=model)) if call == "saving" else model.load_state_dict(old)
    finally:
        open(f"{{folder}}/{{call}}.ended", "w").close()
dist.barrier()
"""


def check(folder):
    os.environ["GLOO_SOCKET_IFNAME"], calls = "lo", ("saving", "loading")
    with Cluster(folder / "cluster", 1, 2) as cluster:
        ranks = [
            start(sys.executable, "-c", RANK, cluster.address, folder, it, n, stderr=None)
            for it in calls
            for n in (0, 1)
        ]
        assert all(it.stdout.readline() == "calling\n" or it.stdout.readline() == "calling\n" for it in ranks)
        deadline = time.monotonic() + 40
        while (
            hung := [it for it in calls if not (folder / f"{it}.ended").exists()]
        ) and time.monotonic() < deadline:
            time.sleep(0.2)
        for rank in ranks:
            rank.kill()
        time.sleep(2)  # Their agents leave while the cluster still answers.
    return not hung, f"with a timeout of 5 s, these calls had neither returned nor raised after 40 s: {hung}"


run(check)
