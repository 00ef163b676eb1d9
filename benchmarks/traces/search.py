"""`search`: a generated trace that was written once the staleness rules were final, to try them on new data.

A sample is a query of six words and a page with four words in its title. All words are rows of one hashed
vocabulary, so a row has several meanings and may occur twice in a sample. Pages have log-normal popularity.
Two thirds of the way through, a third of the topics give way to new ones at once. Each eighth of the workers
serves mostly one language. Clicks are rare, and follow from matches and thresholds, not from dot products.
"""

import numpy as np

SAMPLES, HELDOUT = 6_000_000, 600_000
LANGUAGES, TOPICS, WORDS_A_TOPIC, COMMON_WORDS, BUCKETS, PAGES, RANKS = 8, 300, 60, 25, 1 << 16, 150_000, 8
QUERY_WORDS, TITLE_WORDS = 6, 4


def write(folder, workers, seed):
    random = np.random.default_rng(seed)
    topics = TOPICS + TOPICS // 3
    vocabulary = random.integers(BUCKETS, size=(LANGUAGES, topics, WORDS_A_TOPIC))
    common = random.integers(BUCKETS, size=(LANGUAGES, COMMON_WORDS))
    is_buying_word, urgency = random.random(BUCKETS) < 0.1, random.normal(0, 0.6, topics)
    pages_a_topic = PAGES // topics
    popularity = np.cumsum(random.lognormal(0, 2, pages_a_topic))
    quality = random.normal(0, 1, topics * pages_a_topic)
    title = random.geometric(0.1, (len(quality), TITLE_WORDS)) % WORDS_A_TOPIC

    def save(name, homes, is_after_change):
        count = len(homes)
        language = np.where(random.random(count) < 0.7, homes, random.integers(LANGUAGES, size=count))
        topic = (TOPICS * random.random(count) ** 2).astype(int)
        topic = np.where(is_after_change & (topic % 3 == 0), TOPICS + topic // 3, topic)
        page = topic * pages_a_topic + np.searchsorted(popularity, random.random(count) * popularity[-1])
        words = language[:, None], topic[:, None]
        query = vocabulary[(*words, random.geometric(0.1, (count, QUERY_WORDS)) % WORDS_A_TOPIC)]
        filler = common[language[:, None], random.geometric(0.3, query.shape) % COMMON_WORDS]
        query = np.where(random.random(query.shape) < 0.3, filler, query)
        heading, rank = vocabulary[(*words, title[page])], random.integers(RANKS, size=count)

        matches = (query[:, :, None] == heading[:, None, :]).any(1).sum(1)
        logit = -3 + 0.5 * np.minimum(matches, 2) + urgency[topic] - 0.6 * np.log1p(rank)
        logit += np.where(quality[page] > 0.5, 1.2, 0.3 * quality[page]) * (1 + is_buying_word[query].any(1))
        others = np.stack([page, rank, language], axis=1) + (np.arange(1, 4) << 40)
        np.save(folder / f"{name}.ids.npy", np.hstack([query, heading, others]).astype(np.uint64))
        np.save(folder / f"{name}.labels.npy", (random.logistic(size=count) < logit).astype(np.float32))

    each = SAMPLES // workers
    for worker in range(workers):
        save(
            f"worker-{worker:05}",
            np.full(each, worker * LANGUAGES // workers),
            np.arange(each) > each * 2 / 3,
        )
    save("heldout", random.integers(LANGUAGES, size=HELDOUT), np.full(HELDOUT, True))
