"""`news`: a generated trace that was written once the staleness rules were final, to try them on new data.

Unlike the workloads of `embank bench`, it has no Zipf law and no lasting hot set. Stories are published all
the time, read for a short while and then forgotten, so the hot rows are always young. And the workers do not
see the same data: each serves one region, whose taste for a story is its own and is not a feature.
"""

import numpy as np

SAMPLES, HELDOUT = 4_000_000, 400_000
STORIES, READERS, TOPICS, AUTHORS, SLOTS = 4000, 200_000, 40, 500, 10
MEAN_AGE = 150  # In stories published since.


def write(folder, workers, seed):
    random = np.random.default_rng(seed)
    stories = STORIES + 20 * MEAN_AGE
    topic, author = random.integers(TOPICS, size=stories), random.integers(AUTHORS, size=stories)
    appeal = random.normal(0, 0.7, stories) + random.normal(0, 0.4, AUTHORS)[author]
    regional_taste = random.normal(0, 0.5, (workers, stories))
    interests, subjects = random.normal(0, 0.6, (READERS, 4)), random.normal(0, 0.6, (TOPICS, 4))
    eagerness = random.normal(0, 0.6, READERS)

    def save(name, regions, times):
        count = len(times)
        age = random.exponential(MEAN_AGE, count).astype(int) % (20 * MEAN_AGE)
        story = 20 * MEAN_AGE + (times * (STORIES - 1)).astype(int) - age
        local_readers = READERS // workers
        reader = regions * local_readers + (random.beta(1, 4, count) * local_readers).astype(int)
        slot = random.integers(SLOTS, size=count)
        logit = appeal[story] + regional_taste[regions, story] + eagerness[reader] - 0.15 * slot - 1
        logit += (interests[reader] * subjects[topic[story]]).sum(1)
        fields = [story, topic[story], author[story], reader, slot, topic[story] * SLOTS + slot]
        ids = np.stack(fields, axis=1) + (np.arange(len(fields)) << 40)
        np.save(folder / f"{name}.ids.npy", ids.astype(np.uint64))
        np.save(folder / f"{name}.labels.npy", (random.logistic(size=count) < logit).astype(np.float32))

    each = SAMPLES // workers
    for worker in range(workers):
        save(f"worker-{worker:05}", np.full(each, worker), np.linspace(0, 1, each))
    save("heldout", random.integers(workers, size=HELDOUT), np.ones(HELDOUT))
