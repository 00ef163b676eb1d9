"""Under `TrainPipelineSparseDist`, a model that hashes its ids in `forward` looks up and trains the unhashed ids.

The model assigns `features._values` twice, as in "multiply, then take the remainder". TorchRec's own tables
get the new ids. Those on the cluster get the ids as they were one step earlier, with no error. A change
through `values().data` or `values().numpy()` does the same.

Cause: `Remote.look_up` (python/embank/torchrec/_sharded.py) parses the next batch early, and `receive` uses
that if `versions_of` (_inputs.py) is unchanged. It compares `id()` and `_version`, but keeps no reference, so
the second new tensor gets the freed one's address, and version 0. Other writes raise no version at all.
Right: TorchRec's weights.
"""

from _rig import CONTROL, CPU, Model, batches, distance, main, nn, on_ranks, pair
from torchrec.distributed import TrainPipelineSparseDist

STEPS = 40


class Hashing(nn.Module):
    def forward(self, features):
        if CONTROL:
            features._values = features._values * 7 % 23
        else:
            features._values = features._values * 7
            features._values = features._values % 23
        return features


class Hashed(Model):
    def __init__(self):
        super().__init__()
        self.hashing = Hashing()

    def forward(self, batch):
        loss = self.head(self.bags(self.hashing(batch.features)), batch.labels)
        return loss, loss.detach()


def work(client, _folder):
    jobs = pair(client, make=Hashed)
    first = jobs[0].weights()
    for job in jobs:
        pipeline, source = TrainPipelineSparseDist(job.model, job.optimizer, CPU), batches(1, STEPS)
        for _ in range(STEPS):
            pipeline.progress(source)
    expected, found = (it.weights() for it in jobs)
    key = "bags.embedding_bags.users.weight"
    trained = [int((it[key] != first[key]).any(1).sum()) for it in (found, expected)]
    apart = distance(expected, found)
    return (
        apart > 1e-5,
        f"{trained[0]} rows were trained, and under TorchRec {trained[1]}. The weights are {apart:.1e} apart",
    )


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
