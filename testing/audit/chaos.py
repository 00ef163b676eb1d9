"""One seeded run: a cluster under load meets episode after episode, and is then read to the end.

The seed fixes the table's bounds, the episodes, their victims and durations, and the workers'
rows. It cannot fix how real processes interleave, so a violation's evidence is the record.
"""

import os
import random
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from testing.audit import clocks, deltas, fleeting, large, oracle, two_losses, workers
from testing.audit.cluster import BEACON, SHARDS, Cluster
from testing.audit.episodes import SCENARIOS, Episode
from testing.audit.faults import Faults
from testing.audit.hosts import Network, await_ready
from testing.audit.jobs import episodes as job_episodes
from testing.audit.jobs.crew import calm_cluster
from testing.audit.jobs.kinds import KINDS
from testing.audit.liveness import SLACK_S
from testing.audit.plan import Plan
from testing.audit.record import Recorder


def scenarios_for(seed: int, jobs: Sequence[str], tolerate: int = 1) -> list[str]:
    scenarios = SCENARIOS + [each for each in job_episodes.SCENARIOS if each.partition(":")[2] in jobs]
    scenarios += two_losses.SCENARIOS if tolerate == 2 else []
    return random.Random(seed).sample(scenarios, len(scenarios))


def run(plan: Plan) -> None:
    """Leaves records and logs in `plan.out`. Must be the first process of a sandbox."""
    seed = plan.seed
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    network = Network()
    clocks.start_beacon(BEACON)
    recorder, bounds = Recorder(plan.out, "operator", BEACON), plan.bounds
    with recorder.call("run", name=f"of seed {seed}", is_saturated=plan.large_rows > 0):
        cluster = Cluster(plan, network, recorder)
        cluster.start()
        if plan.background_workers:
            cluster.start_background_workers(plan.background_workers)
        time.sleep(1.0)
        for index, scenario in enumerate(plan.scenarios):
            draw, (name, _, job) = random.Random(f"{seed} {index}"), scenario.partition(":")
            kind = two_losses.DoubleEpisode if name in two_losses.SCENARIOS else Episode
            (job_episodes.JobEpisode(cluster, draw, job) if job else kind(cluster, draw)).play(name)
            time.sleep(0.5)
            cluster.replace_leavers()
            if plan.retention:
                cluster.operator.bury_and_dig()
        _final_reads(cluster, bounds)
        _change_history(cluster, bounds, random.Random(seed))
        if any(KINDS[job].is_repeated for job in plan.jobs):
            with calm_cluster(cluster.scratch / "calm", SHARDS) as address:
                for team in [team for crew in cluster.crews.values() for team in crew.repeat_calmly(address)]:
                    team.await_ready()
                    team.await_end()


def _final_reads(cluster: Cluster, bounds: oracle.Bounds) -> None:
    plan, attempts = cluster.plan, [crew.team.attempt for crew in cluster.crews.values()]
    forgetful = [each.table for each in attempts if each.kind.forgets] + [fleeting.TABLE] * plan.retention
    if forgetful:
        # So the last checkpoint is one of changes, with rows that have gone since this one.
        cluster.operator.checkpoint()
        time.sleep(SLACK_S)
        fleeting.settle(cluster.recorder, cluster.operator.address, forgetful)
    if not cluster.operator.checkpoint():
        raise RuntimeError("a calm cluster failed to save a checkpoint")
    for crew in cluster.crews.values():
        crew.team.ask_to_finish()
    # Trainers fall idle with updates in hand, which must leave without a flush.
    for role in workers.TRAINERS:
        cluster.workers[role].send(signal.SIGUSR1)
    time.sleep(max(role.flush_interval for role in workers.ROLES.values()) + SLACK_S + 0.3)
    cluster.operator.read_everything(bounds)
    cluster.stop_workers(*workers.TRAINERS, "bulk")
    cluster.operator.read_everything(bounds)
    if plan.retention:
        cluster.stop_workers(*fleeting.ROLES, *deltas.ROLES)
        fleeting.read_everything(cluster.recorder, cluster.operator.address)
    if plan.large_rows:
        cluster.stop_workers(*large.ROLES)
        large.read_everything(cluster.recorder, cluster.operator.address, plan.large_rows)
    for crew in cluster.crews.values():
        crew.close(crew.team)


def _read_restored(cluster: Cluster, bounds: oracle.Bounds, restored: int | str) -> None:
    cluster.operator.read_everything(bounds, restored=restored)
    if cluster.plan.retention:
        fleeting.read_everything(cluster.recorder, cluster.operator.address, name=restored)
    if size := cluster.plan.large_rows:
        large.read_everything(cluster.recorder, cluster.operator.address, size, name=restored)
    for crew in cluster.crews.values():
        crew.read_restored(restored)


def _change_history(cluster: Cluster, bounds: oracle.Bounds, draw: random.Random) -> None:
    """Restores each checkpoint under workers that carry on, often after a disaster."""
    operator, faults = cluster.operator, Faults(cluster)
    cluster.start_workers("cached", columns_kept=0)
    crews = [crew for crew in cluster.crews.values() if crew.team.attempt.kind.oracle == "counts"]
    for crew in crews:
        crew.start()
        crew.team.await_ready()
    with cluster.recorder.call("episode", name="change_history"):
        if disks_lost := draw.randrange(3):
            _lose_a_shard(cluster, bounds, draw, disks_lost)
        for checkpoint in operator.saved:
            with ThreadPoolExecutor(1) as background:
                restoring = background.submit(operator.restore, checkpoint)
                time.sleep(draw.uniform(0, 0.2))
                if checkpoint != operator.saved[0]:
                    with faults.kill(draw.choice(cluster.servers)):
                        time.sleep(draw.uniform(0, 2))
                restoring.result()
            time.sleep(SLACK_S)  # Time for a stray retry to cross over, if it can.
            _read_restored(cluster, bounds, checkpoint)
            operator.await_redundancy(cluster.supervise)
        cluster.stop_workers(*cluster.workers)
        for crew in crews:
            crew.team.abandon()
            crew.team.await_end()


def _lose_a_shard(cluster: Cluster, bounds: oracle.Bounds, draw: random.Random, disks_lost: int) -> None:
    """All its holders restart, at most one of them with its disk, so nobody can prove what it held.

    Workers keep asking, and must not be served older rows. Then the operator accepts the loss,
    which must lose nothing if one disk was sound.
    """
    operator, faults = cluster.operator, Faults(cluster)
    holders = draw.choice(list(cluster.holders().values()))
    draw.shuffle(holders)
    holders[-1].send(signal.SIGSTOP)  # Or it would find a new backup while a large disk is being wiped.
    with faults.wipe(*holders[:-1]), (faults.wipe if disks_lost == 2 else faults.kill)(holders[-1]):
        pass
    await_ready(holders)  # A shard is not lost while its holder reads its disk.
    time.sleep(4.0)
    lost = [shard["id"] for shard in operator.status()["shards"] if shard["state"] == "lost"]
    with cluster.recorder.call("salvage", name="what was salvaged"):
        operator.command("accept-loss", *lost)
    if disks_lost == 1:
        _read_restored(cluster, bounds, "what was salvaged")
