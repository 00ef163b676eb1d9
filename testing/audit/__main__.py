"""python -m testing.audit: see testing/audit/README.md."""

import argparse
import json
import pickle
import sys
from dataclasses import replace
from pathlib import Path

from testing.audit import background, chaos, clocks, deltas, fleeting, large, remote, two_losses, workers
from testing.audit.cluster import ROLES
from testing.audit.episodes import SCENARIOS
from testing.audit.jobs import episodes, members, trainers
from testing.audit.jobs.kinds import KINDS, Attempt
from testing.audit.plan import Plan
from testing.audit.record import Recorder
from testing.audit.saves.episodes import READERS
from testing.audit.saves.ledger import Model


def main() -> bool:
    options = _parser().parse_args()
    match options.command:
        case "sandbox":
            chaos.run(pickle.loads((options.out / "plan.pickle").read_bytes()))
            return True
        case "background":
            background.run(options.address, options.size)
            return True
        case "work":
            recorder = Recorder(options.out, options.name, options.beacon)
            arguments = (
                recorder,
                ROLES[options.role],
                options.writer,
                1000 * options.seed + options.life,
                options.load_factor,
            )
            if options.role in deltas.ROLES:
                worker: workers.Worker = deltas.Worker(options.out / f"{options.name}.deltas", *arguments)
            elif options.role in large.ROLES:
                worker = large.Worker(options.large_rows, *arguments)
            else:
                worker = (fleeting.Worker if options.role in fleeting.ROLES else workers.Worker)(*arguments)
            worker.run(options.address, Plan(options.out, options.seed, []).bounds)
            return True
        case "train":
            recorder = Recorder(options.out, options.name, options.beacon)
            if options.place:
                host, trainer = options.place
                trainers.Trainer(recorder, options.attempt, (host, trainer)).run(options.address, options.out)
            else:
                trainers.Onlooker(recorder, options.attempt, None).run(options.address)
            return True
        case "member":
            recorder = Recorder(options.out, options.name, options.beacon)
            members.Member(recorder, options.seat, options.out).run(options.address)
            return True
        case "rank":
            from testing.audit.saves.ranks import Rank  # The others start faster without PyTorch.

            recorder = Recorder(options.out, options.name, options.beacon)
            rank = Rank(recorder, Model(options.folder), options.attempt, options.rank)
            rank.run(options.address, options.far_back)
            return True
        case "score":
            from testing.audit.saves.scorer import Scorer

            Scorer(Recorder(options.out, options.name, options.beacon), Model(options.folder), READERS).run()
            return True
        case "module":
            from testing.audit.modules import model

            recorder = Recorder(options.out, options.name, options.beacon)
            model.Model(recorder, options.table, options.mode == "train").run(options.address)
            return True
        case "attend":
            remote.attend(_plan(options), options.batches, options.address, options.beacon)
            return True
        case "drive":
            remote.drive(_plan(options), options.machine, options.batches, options.address, options.beacon)
            return True
    return _judge(options)


def _judge(options: argparse.Namespace) -> bool:
    from testing.audit import campaign  # Workers start faster without matplotlib.

    match options.command:
        case "chaos":
            plans = [
                replace(
                    _plan(options),
                    out=options.out / f"seed-{seed}",
                    seed=seed,
                    scenarios=_scenarios(options, seed),
                    background_workers=options.background_workers,
                    memory_mib=options.memory_mib,
                    tolerate=options.tolerate,
                    full_copies=options.full_copies,
                )
                for seed in range(options.seed, options.seed + options.runs)
            ]
            return campaign.chaos(plans, options.jobs)
        case "planted":
            bugs = options.bugs or list(campaign.ALL_PLANTED)
            return campaign.planted(options.out, bugs, options.jobs)
    outcome = campaign.judge(options.out)
    print(outcome.report)
    return not outcome.broken.total()


def _plan(options: argparse.Namespace) -> Plan:
    return Plan(
        options.out,
        options.seed,
        [],
        options.load_factor,
        jobs=options.declare,
        retention=options.retention,
        large_rows=options.large_rows,
    )


def _scenarios(options: argparse.Namespace, seed: int) -> list[str]:
    if options.deal:
        scenarios = chaos.scenarios_for(options.seed, options.declare, options.tolerate)
        return scenarios[seed - options.seed :: options.runs]
    if options.tolerate < 2 and set(options.scenario or []) & set(two_losses.SCENARIOS):
        sys.exit("a scenario with two losses needs --tolerate 2")
    return options.scenario or chaos.scenarios_for(seed, options.declare, options.tolerate)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m testing.audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str, loaded: bool = True) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary, description=summary)
        added.add_argument("out", type=Path, help="the folder for records, logs and verdicts")
        if loaded:
            added.add_argument("--seed", type=int, default=0)
            added.add_argument("--load-factor", type=float, default=1.0, help="multiplies the load")
        return added

    runs = command("chaos", "inject faults under load, and judge every promise")
    runs.add_argument("--runs", type=int, default=1, help="with one seed after another")
    runs.add_argument("--jobs", type=int, default=1, help="runs side by side")
    scenarios = SCENARIOS + episodes.SCENARIOS + two_losses.SCENARIOS
    runs.add_argument("--scenario", action="append", choices=scenarios, help="play only these")
    runs.add_argument(
        "--tolerate", type=int, choices=[1, 2], default=1, help="2 has three holders on 6 servers"
    )
    runs.add_argument(
        "--full-copies", type=int, choices=[2, 3], default=2, help="with 2, a third holder is an archive"
    )
    runs.add_argument("--deal", action="store_true", help="deal the scenarios out among the runs")
    runs.add_argument("--background-workers", type=int, default=0, help="more workers, which record nothing")
    runs.add_argument("--memory-mib", type=int, default=0, help="of each server, to leave rows on disk")

    planted = command("planted", "see that each bug of a planted build is caught", loaded=False)
    planted.add_argument("bugs", nargs="*")
    planted.add_argument("--jobs", type=int, default=1, help="runs side by side")

    command("check", "judge records made earlier, or on other machines", loaded=False)

    work = command("work", "be one recording worker, until SIGTERM")
    work.add_argument("role", choices=ROLES)
    work.add_argument("--name", required=True, help="unique in the run")
    work.add_argument("--life", type=int, required=True, help="unique in the run")
    work.add_argument("--writer", type=int, help="a trainer's columns, unique in the run")

    attend = command("attend", "be the beacon and watch redundancy, until SIGTERM")
    drive = command("drive", "run one machine's share of the workers and jobs")
    drive.add_argument("machine", type=int, choices=range(remote.MACHINES))

    train = command("train", "be one recording member of a job", loaded=False)
    train.add_argument("--name", required=True, help="unique in the run")
    train.add_argument(
        "--attempt", type=lambda text: Attempt(**json.loads(text)), required=True, help="as JSON"
    )
    train.add_argument("--place", type=int, nargs=2, help="its host and trainer; an onlooker has none")

    member = command("member", "be one recording trainer of a job whose members change", loaded=False)
    member.add_argument("--name", required=True, help="unique in the run")
    member.add_argument("--seat", type=lambda text: members.MemberSeat(**json.loads(text)), required=True)

    rank = command("rank", "be one recording rank of a job that saves and publishes", loaded=False)
    rank.add_argument("attempt", type=int)
    rank.add_argument("rank", type=int)
    rank.add_argument("--far-back", action="store_true", help="resume from the oldest save")
    score = command("score", "record that job's versions and saves, until killed", loaded=False)
    for each in (rank, score):
        each.add_argument("--name", required=True, help="unique in the run")
        each.add_argument("--folder", type=Path, required=True, help="for its saves and versions")

    module = command("module", "record a PyTorch module's lookups, until killed", loaded=False)
    module.add_argument("table")
    module.add_argument("mode", choices=["train", "evaluate"])
    module.add_argument("--name", required=True, help="unique in the run")

    for each in (work, attend, drive, train, member, rank, score, module):
        each.add_argument("--address", required=True, help="of the coordinators")
        each.add_argument("--beacon", type=_address, required=True, help="HOST:PORT")
    for each in (attend, drive):
        each.add_argument("--batches", type=int, required=True, help="that each job takes")
    for each in (runs, attend, drive):
        jobs = [job for job, kind in KINDS.items() if each is runs or not kind.in_windows]
        each.add_argument("--declare", nargs="*", choices=jobs, default=jobs, help="only these jobs, or none")
        each.add_argument(
            "--retention",
            action=argparse.BooleanOptionalAction,
            default=True,
            help="a table that forgets rows, and deltas",
        )

    for each in (runs, attend, drive, work):
        each.add_argument("--large-rows", type=int, default=0, help="of a table that is trained flat out")

    command("sandbox", "what `chaos` runs inside its namespaces", loaded=False)

    many = commands.add_parser("background", help="be many workers that record nothing, until killed")
    many.add_argument("address", help="of the coordinators")
    many.add_argument("size", type=int)
    return parser


def _address(text: str) -> clocks.Address:
    host, _, port = text.rpartition(":")
    return host, int(port)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
