"""The audit on separate machines, where something else injects the faults and lists them after."""

import os
import signal
import tempfile
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from testing.audit import clocks, fleeting, large, workers
from testing.audit.cluster import ROLES, roles_in, start_worker
from testing.audit.hosts import ThisMachine, await_ready
from testing.audit.jobs.crew import Site, Team, calm_cluster, read_table
from testing.audit.jobs.kinds import Attempt
from testing.audit.jobs.trainers import last_batch_file
from testing.audit.liveness import SLACK_S
from testing.audit.operations import NotRecovered, Operator
from testing.audit.plan import Plan
from testing.audit.record import Call, Recorder

MACHINES = 3
"""How many machines run workers: as many as the largest job has hosts."""

_CHECKPOINT_PERIOD_S = 60.0


def drive(plan: Plan, machine: int, batches: int, address: str, beacon: clocks.Address) -> None:
    """Runs one host of each job and a share of the other workers, until the jobs have ended."""
    site, attempts = _prepare(plan, f"machine{machine}", batches, address, beacon)
    here, roles = ThisMachine(), roles_in(plan)
    if plan.retention:
        fleeting.create(address, plan.bounds)
    trainers = [role for role in roles if ROLES[role].job == "train"]
    mine = [
        start_worker(site, plan, here, role, life, trainers.index(role) if role in trainers else None)
        for life, role in enumerate(roles)
        if life % MACHINES == machine
    ]
    hosts = {machine: here, machine + MACHINES: here}  # The second can be an onlooker's.
    teams = [Team(site, attempt, hosts) for attempt in attempts]
    await_ready(mine)
    for team in teams:
        team.await_ready()
    print("training", flush=True)
    while any(team.is_training() for team in teams):
        time.sleep(0.5)
    for worker in mine:  # They fall idle with updates in hand, which must leave without a flush.
        if worker.name.rpartition("-")[0] in workers.TRAINERS:
            worker.send(signal.SIGUSR1)
    time.sleep(2 * SLACK_S)
    for worker in mine:
        if status := worker.stop(signal.SIGTERM):
            site.recorder.note("exit", name=worker.obituary(status), excused=False)
    for team in teams:
        team.await_end()


def attend(plan: Plan, batches: int, address: str, beacon: clocks.Address) -> None:
    """Proves full redundancy over and over, and saves checkpoints, whatever is going on.

    On SIGTERM it reads everything, restores each checkpoint, makes the calm runs, and leaves.
    """
    ending = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: ending.set())
    clocks.start_beacon(beacon)
    site, attempts = _prepare(plan, "operator", batches, address, beacon)
    recorder = site.recorder

    def keep_saving() -> None:
        while not ending.wait(_CHECKPOINT_PERIOD_S):
            operator.checkpoint()

    def read_everything(restored: int | None = None) -> None:
        facts = {} if restored is None else {"name": restored}
        operator.read_everything(plan.bounds, restored)
        if plan.retention:
            fleeting.read_everything(recorder, address, **facts)
        if plan.large_rows:
            large.read_everything(recorder, address, plan.large_rows, **facts)
        for attempt in attempts:
            read_table(site, attempt, restored)

    with tempfile.TemporaryDirectory() as scratch, recorder.call("run", unix_time=time.time()):
        operator = Operator(recorder, address, None, checkpoints=f"file://{scratch}/checkpoints")
        saver = threading.Thread(target=keep_saving, daemon=True)
        saver.start()
        while not ending.wait(0.3):
            with suppress(NotRecovered):  # It is on record, and the beacon must go on.
                operator.await_redundancy()
        saver.join()
        read_everything()
        for checkpoint in operator.saved:
            operator.restore(checkpoint)
            read_everything(checkpoint)
        shards, here = len(operator.status()["shards"]), ThisMachine()
        for name in [name for name in os.environ if name.startswith("EMBANK_")]:
            del os.environ[name]  # Any certificate is for the other cluster.
        with calm_cluster(Path(scratch, "calm"), shards, here.address) as calm:
            everywhere = dict.fromkeys(range(MACHINES), here)
            for attempt in [replace(each, calm=True) for each in attempts if each.kind.is_repeated]:
                team = Team(replace(site, address=calm), attempt, everywhere)
                team.await_ready()
                team.await_end()


def _prepare(
    plan: Plan, who: str, batches: int, address: str, beacon: clocks.Address
) -> tuple[Site, list[Attempt]]:
    (plan.out / "logs").mkdir(parents=True)
    attempts = [Attempt(job, 0, plan.seed, plan.load_factor) for job in plan.jobs]
    for attempt in attempts:
        last_batch_file(plan.out, attempt).write_text(str(batches))
    return Site(plan.out, Recorder(plan.out, who, beacon), address, f"{beacon[0]}:{beacon[1]}"), attempts


def with_listed_faults(calls: list[Call], directory: Path) -> list[Call]:
    """Adds the faults of `faults.csv`, if there is one, and keeps the recovery that followed each.

    Its lines are `began,healed,kind,victim`, in Unix time by the attendant's clock.
    """
    listing = directory / "faults.csv"
    if not listing.exists():
        return calls
    run = next(call for call in calls if call.kind == "run")
    proofs = [call for call in calls if call.kind == "recovery"]
    calls = [call for call in calls if call.kind != "recovery" or call.error]
    for line in listing.read_text().splitlines():
        *times, kind, victim = line.split(",")
        began, healed = (float(each) - run.data["unix_time"] + run.earliest for each in times)
        proof = next(call for call in proofs if call.earliest > healed)
        facts = {"name": f"{kind} {victim}", "fault": kind}
        for what, start, end in [
            ("fault", began, healed),
            ("recovery", healed, proof.latest),
            ("episode", began, proof.latest),
        ]:
            calls.append(Call("operator", what, start, end, start, end, None, facts))
    return calls
