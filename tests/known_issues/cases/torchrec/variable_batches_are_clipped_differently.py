"""With variable batches, `gradient_clipping` lets a row move several times as far as under TorchRec.

A variable batch has each distinct bag once. FBGEMM adds up the gradients of the samples that share a bag, and
clips the sum. The tables on the cluster clip each sample's, and add afterwards.

Cause: `_with_all_samples` (python/embank/torchrec/_inputs.py) repeats the bags before the lookup, and
`Remote._on_gradient` (_sharded.py) clamps that output's gradient.
Right: TorchRec's weights, or an error.
"""

from _rig import (
    CONTROL,
    SAMPLES,
    TABLES,
    Batch,
    batches,
    brief,
    distance,
    main,
    on_ranks,
    pair,
    torch,
    torchrec,
)


def variable_batches(seed, count):
    random, keys, bags = torch.Generator().manual_seed(seed), list(TABLES), [2, 4, 5, 6]
    for _ in range(count):
        ids = torch.cat(
            [torch.randint(rows, (2 * it,), generator=random) for rows, it in zip(TABLES.values(), bags)]
        )
        inverse = torch.stack([torch.randint(it, (SAMPLES,), generator=random) for it in bags])
        more = {"stride_per_key_per_rank": [[it] for it in bags], "inverse_indices": (keys, inverse)}
        features = torchrec.KeyedJaggedTensor(keys, ids, lengths=torch.full((sum(bags),), 2), **more)
        yield Batch(features, torch.randn(SAMPLES, 1, generator=random))


def work(client, _folder):
    source = batches if CONTROL else variable_batches
    plain, ours = pair(
        client, None, fused={"learning_rate": 0.5, "gradient_clipping": True, "max_gradient": 1e-3}
    )
    first = {key: it for key, it in plain.weights().items() if "users" in key}
    plain.train(1, 6, source)
    try:
        ours.train(1, 6, source)
    except ValueError as error:
        return False, f"it is refused: {brief(error)}"
    expected, found = plain.weights(), ours.weights()
    seen = f"rows moved by up to {distance(first, found):.4f}, and under TorchRec {distance(first, expected):.4f}"
    return distance(expected, found) > 1e-5, seen


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
