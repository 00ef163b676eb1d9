"""Weights of ids that the model learns get no gradient once the table moves, with no error.

The model computes a weight for each id and gives it to a weighted `EmbeddingBagCollection`. FBGEMM returns
those weights' gradient, and sharded TorchRec trains them on one rank, as the unsharded collection does. With
`Rows` they stay at their first values. (On several ranks TorchRec's all-to-all drops that gradient too.)

Cause: `_copy` (python/embank/torchrec/_inputs.py) detaches the weights, although
`EmbeddingBagCollection._pool_with_trained_weights` (python/embank/torch/_collection.py) could train them.
Right: TorchRec's weights, or an error.
"""

from _rig import (
    CONTROL,
    META,
    Head,
    batches,
    brief,
    distance,
    embank,
    main,
    nn,
    on_ranks,
    pair,
    torch,
    torchrec,
)


class Weighted(nn.Module):
    def __init__(self):
        super().__init__()
        self.bags = torchrec.EmbeddingBagCollection(
            [torchrec.EmbeddingBagConfig(300, 8, "users")], True, META
        )
        self.head, self.importance = Head(["users"]), nn.Parameter(torch.ones(300), requires_grad=not CONTROL)

    def forward(self, batch):
        given = batch.features
        weights = self.importance[given.values()]
        features = torchrec.KeyedJaggedTensor(given.keys(), given.values(), weights, given.lengths())
        loss = self.head(self.bags(features), batch.labels)
        return loss, loss.detach()


def work(client, _folder):
    def train(job):
        job.train(1, 60, lambda *it: batches(*it, {"users": 300}))
        return job.weights()

    plain, ours = pair(client, make=Weighted)
    expected = train(plain)
    try:
        found = train(ours)
    except (ValueError, embank.torch.WeightError) as error:
        return False, f"it is refused: {brief(error)}"
    moved = [float((it["importance"] - 1).abs().max()) for it in (found, expected)]
    assert CONTROL or moved[1] > 2e-5
    return distance(
        expected, found
    ) > 5e-6, f"the ids' weights moved by {moved[0]:.1e}, and under TorchRec by {moved[1]:.1e}"


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
