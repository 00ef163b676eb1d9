"""Shards suspend the default slack where gradients show that it harms, and the job's bits still repeat."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank
from harness import Cluster
from known_issues import expect, known_issue

ROWS, DIM, SHARDS = 400, 8, 4
# Shards begin to measure in step 128, and need 32 rounds for a verdict.
AMID_MEASURING, AFTER_VERDICT = 140, 300


def create(client, **settings):
    client.table("ads", dim=DIM, optimizer=embank.Adagrad(0.02), **settings)


def train(address, job_name, steps, *, mood=0.7, before_step=None):
    """Rows are drawn to targets that change every 32 steps. Returns all rows, and how many had no slack."""

    def run(host):
        with embank.connect(address) as client:
            table = client.table("ads")
            with client.job(job_name, [table], host=host, hosts=2) as job:
                for step in steps:
                    if host == 0:
                        (before_step or {}).get(step, lambda: None)()
                    rng = np.random.default_rng([host, step])
                    ids = rng.integers(ROWS, size=100)
                    targets = mood * np.random.default_rng(step // 32).normal(size=(ROWS, DIM))[ids]
                    gradients = table.lookup(ids) - targets - rng.normal(size=targets.shape)
                    job.step([(table, ids, gradients.astype(np.float32))])
                job.drain()
                assert table.stats().unrepeatable_events == 0
                return table.stats().rows_without_slack

    with ThreadPoolExecutor(2) as pool:
        without_slack = sum(pool.map(run, range(2)))
    with embank.connect(address) as reader:
        return reader.table("ads").read(np.arange(ROWS))[0].tobytes(), without_slack


def test_only_the_default_slack_is_suspended_and_only_for_moods():
    def outcome(mood, slack):
        with embank.local(shards=SHARDS) as client:
            create(client, staleness=embank.Staleness(slack=slack))
            return train(client.address, "job", range(AFTER_VERDICT), mood=mood)

    (rows, without_slack), given = outcome(0.7, None), outcome(0.7, 0.045)
    assert without_slack > 10_000
    assert (given[0] == rows, given[1]) == (False, 0)
    assert outcome(0, None) == outcome(0, 0.045)


def test_a_failover_and_a_restart_amid_the_measuring_change_no_bit(tmp_path):
    with embank.local(shards=SHARDS) as client:
        create(client)
        calm, without_slack = train(client.address, "job", range(AFTER_VERDICT))
    assert without_slack > 0
    with Cluster(tmp_path, shards=SHARDS) as cluster, embank.connect(cluster.address) as client:
        create(client)

        def restart():
            cluster.kill_all()
            cluster.start_all()

        faults = {AMID_MEASURING: cluster.servers[0].kill, AMID_MEASURING + 10: restart, 250: restart}
        assert train(cluster.address, "job", range(AFTER_VERDICT), before_step=faults)[0] == calm


def test_a_checkpoint_keeps_a_measurement_and_a_suspension(tmp_path):
    with embank.local(shards=SHARDS) as client:
        create(client)
        begun = 0
        for end in AMID_MEASURING, AFTER_VERDICT:
            train(client.address, f"until-{end}", range(begun, end))
            client.checkpoint(tmp_path)
            begun, steps = end, range(end, end + 100)
            expected = train(client.address, f"after-{end}", steps)
            assert expected[1] > 0
            client.restore(tmp_path, overwrite=True)
            assert train(client.address, f"again-{end}", steps) == expected
            client.restore(tmp_path, overwrite=True)


@known_issue("The default slack can be suspended where it does no harm")
def test_independent_samples_with_little_noise_keep_their_slack():
    """The README's data. A row's gradients agree from step to step, although no sample depends on another."""

    def logits_and_labels(rows, ids):
        return rows.sum((1, 2)) / 2, (ids > 500).mean(1)

    def run(address, host):
        batches = np.random.default_rng(host).integers(1000, size=(402, 256, 4))
        with embank.connect(address) as client:
            table = client.table("bags")
            with client.job("job", [table], host=host, hosts=2) as job:
                for ids, later in zip(batches, batches[2:], strict=False):
                    rows = table.lookup(ids)
                    table.prefetch(later, 2)
                    logits, labels = logits_and_labels(rows, ids)
                    errors = 1 / (1 + np.exp(-logits)) - labels
                    job.step([(table, ids, np.ones_like(rows) * errors[:, None, None].astype(np.float32))])
                job.drain()
                return table.stats().rows_without_slack

    def outcome(slack):
        with embank.local(shards=SHARDS) as client, ThreadPoolExecutor(2) as pool:
            settings = {"init": embank.Normal(std=1), "staleness": embank.Staleness(slack=slack)}
            table = client.table("bags", dim=DIM, optimizer=embank.Adagrad(0.05), **settings)
            without_slack = sum(pool.map(run, [client.address] * 2, range(2)))
            ids = np.random.default_rng(9).integers(1000, size=(50_000, 4))
            logits, labels = logits_and_labels(table.read(ids)[0], ids)
            return np.mean(np.logaddexp(0, logits) - labels * logits), without_slack

    (loss, without_slack), (loss_with_slack, _) = outcome(None), outcome(0.045)
    assert loss_with_slack / loss - 1 < 0.0005
    expect(without_slack == 0, f"{without_slack} rows had no slack")
