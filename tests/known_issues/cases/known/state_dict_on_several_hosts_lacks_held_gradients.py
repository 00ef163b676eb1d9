"""On several hosts, `torch.save(model.state_dict())` after the last step lacks the gradients that caches hold, in silence.

Symptom: two hosts train with default settings. Rank 0 saves the state dict, as any DDP script does. The file's rows are
some steps older than the job's, with no warning, and the job then closes without an error. The guide says to call `drain()`
first, as the control does. The lag is bounded by `write_bound`, so the harm is small.

Cause: the copy (python/embank/torch/_state_dict.py) reads from the servers, and does not look whether the job has stepped
since its last drain.

Right: the copy has all steps, or making it warns or raises.
"""

from concurrent.futures import ThreadPoolExecutor

from _rig import *

RANK = f"""
import warnings, torch.distributed as dist
{MODEL.replace("timeout=15", "cache=embank.CacheConfig(shared='host' + sys.argv[3])")}
folder, rank = sys.argv[2], int(sys.argv[3])
dist.init_process_group("gloo", init_method=f"file://{{folder}}/store", rank=rank, world_size=2)
model = embank.torch.convert(torch.nn.ModuleDict(dict(ads=torch.nn.Embedding(10, 4))), client, optimizer=embank.Adagrad(lr=0.1))
optimizer = embank.torch.Optimizer(model)
for step in range(3000):
    optimizer.zero_grad()
    (-model.ads(torch.arange(10)).sum()).backward()
    optimizer.step()
if {CONTROL}:
    optimizer.drain()
with warnings.catch_warnings(record=True) as told:
    warnings.simplefilter("always")
    try:
        rank or torch.save(model.state_dict(), folder + "/last.pt")
    except Exception as error:
        told.append(error)
dist.barrier()
optimizer.drain()
lag = 0 if told or rank else (model.ads.weight.detach().clone() - torch.load(folder + "/last.pt")["ads.weight"]).abs().max()
print(round(float(lag) / (0.1 / 3000**0.5), 1), len(told))
dist.barrier()
client.close()
"""


def check(folder):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    with Cluster(folder / "cluster", 1, 1) as cluster, ThreadPoolExecutor(2) as pool:
        lag, told = list(pool.map(lambda rank: python(RANK, cluster.address, folder, rank), range(2)))[
            0
        ].split()
    return float(
        lag
    ) < 0.5, f"the saved rows lack up to {lag} steps' movement, and saving gave {told} warnings or errors"


run(check)
