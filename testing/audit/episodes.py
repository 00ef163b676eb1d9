"""The scenarios that a run plays with `faults`, each ending with all of them healed.

Within an episode at most one machine loses data, which is as much as promise 1 covers. Any number
may lose power or network. Faults last from a moment to several seconds, so they fall on both sides
of the cluster's failure timeout.
"""

import random
import signal
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial

from testing.audit import workers
from testing.audit.cluster import SHARDS, Cluster
from testing.audit.faults import Faults
from testing.audit.hosts import Process
from testing.audit.jobs.launcher import EXACT, HELD, Launcher
from testing.audit.liveness import SLACK_S
from testing.audit.modules.episodes import delete_under_modules
from testing.audit.operations import CommandFailed
from testing.audit.saves.episodes import SavingJob

_LONG_S = 3.0
"""Long enough for a failover to finish."""
_SPARE_BYTES = 48 << 20
_SMALL_BUDGET_BYTES = 12 << 20
_TRIMMED_LOG_BYTES = 128 << 20


class Episode:
    """Every public method but `play` is a scenario. `draw` makes all its choices."""

    def __init__(self, cluster: Cluster, draw: random.Random) -> None:
        self._cluster, self._draw, self._faults = cluster, draw, Faults(cluster)
        self._server, self._second, *_ = draw.sample(cluster.servers, len(cluster.servers))
        self._role = draw.choice(workers.TRAINERS)
        self._workers = cluster.clients
        # Where a scenario picks on some workers, it picks on one host of each job too.
        teams, turn = [crew.team for crew in cluster.crews.values()], cluster.servers.index(self._server)
        self._job_hosts = [p for team in teams for p in team.on_host(turn % len(team.attempt.kind.layout))]
        self._control = [*cluster.coordinators, *cluster.etcd]
        self._may_exit: Process | None = None

    def play(self, name: str) -> None:
        """Plays the scenario, then waits for full redundancy."""
        cluster = self._cluster
        alone = {"worker": cluster.workers[self._role].name} if name.endswith("_worker") else {}
        with cluster.recorder.call("episode", name=name, **alone):
            getattr(self, name)()
            cluster.operator.await_redundancy(partial(cluster.supervise, self._may_exit))

    # Servers.

    def kill_server(self) -> None:
        self._hold(self._faults.kill(self._server))

    def terminate_server(self) -> None:
        self._hold(self._faults.terminate(self._server))

    def restart_servers_in_turn(self) -> None:
        """A copy waits for a restart only if it would take a while, so a first round slows the copies."""
        cluster = self._cluster
        for flags in (["--copy-rate", f"{8 * cluster.scale}MiB"], []):
            for server in cluster.servers:
                server.more_flags = flags
                self._hold(self._faults.terminate(server), 1.0)
                cluster.operator.await_redundancy(cluster.supervise)

    def pause_server(self) -> None:
        self._hold(self._faults.pause(self._server))

    def kill_two_servers(self) -> None:
        with self._faults.kill(self._server):
            self._wait()
            self._hold(self._faults.kill(self._second))
            self._wait(1.0)

    def kill_every_node(self) -> None:
        self._hold(self._faults.kill(*self._cluster.nodes), 1.0)

    def fail_over_twice(self) -> None:
        """The second server may be the first one's heir, and fail before it has a backup."""
        self._hold_long(self._harmless_fault(self._server))
        self._hold(self._harmless_fault(self._second))

    def pause_one_kill_another(self) -> None:
        with self._faults.pause(self._server):
            time.sleep(self._draw.uniform(1.0, _LONG_S))
            with ExitStack() as second:
                second.enter_context(self._faults.kill(self._second))
                still_down = second.pop_all()
        self._hold(still_down)

    # Half-broken servers, which still answer.

    def starve_server(self) -> None:
        self._ail(self._faults.starve(self._server, self._draw.uniform(0.15, 0.4)))

    def spoil_link(self) -> None:
        self._ail(self._faults.lose_packets([self._server], self._draw.choice([10, 20])))

    # The network.

    def isolate_server(self) -> None:
        self._hold(self._faults.partition([self._server]))

    def strand_primary(self) -> None:
        """Some workers stay with a primary that is being deposed, and hear nothing else."""
        stranded = [self._cluster.workers[role] for role in (self._role, "reader", "observer")]
        self._hold_long(self._faults.partition([self._server, *stranded, *self._job_hosts]))

    def strand_primary_with_all_workers(self) -> None:
        rest = [node for node in self._cluster.nodes if node is not self._server]
        self._hold_long(self._faults.partition([self._server], rest))

    def depose_primary_in_secret(self) -> None:
        """Neither it nor some workers hear of the failover, and only its backups can stop it."""
        uninformed = [self._cluster.workers[role] for role in (self._role, "cached", "observer")]
        self._hold_long(self._faults.partition([self._server, *uninformed, *self._job_hosts], self._control))

    def depose_primary_amid_flushes(self) -> None:
        """The secret lasts only until a shard moves, as its server then tells the workers of the new routes.

        That may be too soon for a trainer's occasional flush, so here they flush after every step.
        """
        trainers = [self._cluster.workers[role] for role in workers.TRAINERS]
        self._toggle_flushes()
        self._hold_long(self._faults.partition([self._server, *trainers], self._control))
        self._toggle_flushes()

    def strand_primary_amid_flushes(self) -> None:
        """It leads for about a second more, and a flush must cover whatever it acknowledges meanwhile."""
        self._toggle_flushes()
        self.strand_primary_with_all_workers()
        self._toggle_flushes()

    def _toggle_flushes(self) -> None:
        for role in workers.TRAINERS:
            self._cluster.workers[role].send(signal.SIGUSR2)

    def wake_deposed_primary(self) -> None:
        """It wakes, still uninformed, to the requests that waited in its sockets."""
        uninformed = [self._server, self._cluster.workers[self._role], *self._job_hosts]
        with self._faults.partition(uninformed, self._control):
            self._hold_long(self._faults.pause(self._server))
            time.sleep(1.0)

    def split_servers(self) -> None:
        self._hold(self._faults.partition([self._server], [self._second]))

    def hide_server_from_coordinators(self) -> None:
        self._hold_long(self._faults.partition([self._server], self._control))

    def hide_server_from_workers(self) -> None:
        self._hold(self._faults.partition([self._server], self._workers))

    def cut_one_way(self) -> None:
        peers = [server for server in self._cluster.servers if server is not self._server]
        everyone = [*peers, *self._workers, *self._control]
        sides = [[self._server], self._draw.choice([peers, self._workers, self._control, everyone])]
        self._draw.shuffle(sides)
        self._hold(self._faults.one_way(*sides))

    def lose_acknowledgements(self) -> None:
        self._hold(self._faults.lose_replies(self._cluster.servers, self._workers))

    def lose_acknowledgements_then_fail_over(self) -> None:
        """Pushes commit unacknowledged, so their retries reach another primary."""
        with self._faults.one_way([self._server], self._workers):
            self._wait(0.5)
            self._hold_long(self._faults.kill(self._server))

    def lose_replication_replies(self) -> None:
        self._hold(self._faults.lose_replies(self._cluster.servers, self._cluster.servers))

    def lose_packets(self) -> None:
        self._hold(self._faults.lose_packets([self._server], self._draw.choice([2, 10, 30])))

    def congest_links(self) -> None:
        """The servers' queues are full and drop packets, but nothing has failed."""
        # The last step of a planned move shows as `rebuilding` too, and an earlier fault may have begun some.
        self._cluster.operator.await_end_of_moves()
        with self._congestion():
            self._cluster.operator.watch_for_alarms(_LONG_S + 2)

    def fail_over_on_congested_links(self) -> None:
        with self._congestion():
            self._wait(1.0)
            self._hold_long(self._harmless_fault(self._server))

    def fail_over_on_lossy_links(self) -> None:
        with self._faults.lose_packets(self._cluster.servers, self._draw.choice([1, 5])):
            self._hold_long(self._harmless_fault(self._server))

    # Disks and memory.

    def wipe_disk(self) -> None:
        self._hold(self._faults.wipe(self._server))

    def roll_back_disk(self) -> None:
        self._faults.copy_disks(self._server)
        self._wait(2.0)
        self._hold(self._faults.roll_back(self._server))

    def roll_back_disk_while_all_are_down(self) -> None:
        """The server with the old disk comes back first, and must not pass it off as current."""
        self._faults.copy_disks(self._server)
        self._wait(2.0)
        with self._faults.kill(*(s for s in self._cluster.servers if s is not self._server)):
            self._hold(self._faults.roll_back(self._server), 0.0)
            self._wait()

    def corrupt_disk(self) -> None:
        self._hold(self._faults.corrupt(self._server, self._draw))

    def fill_disk(self) -> None:
        self._may_exit = self._server
        self._hold(self._faults.fill_disk(self._server))

    def fill_disk_and_restart(self) -> None:
        """The server must start on its full disk, while its partners may have taken its shards."""
        self._may_exit = self._server
        with self._faults.fill_disk(self._server):
            self._wait()
            self._hold(self._faults.kill(self._server), 1.0)
            time.sleep(_LONG_S)

    def fill_disk_in_failover(self) -> None:
        """The full server may be the heir, or the place for a new copy."""
        self._may_exit = self._server
        with self._harmless_fault(self._second):
            self._wait(2.0)
            self._hold_long(self._faults.fill_disk(self._server))

    def fill_memory(self) -> None:
        """All servers are nearly full and one refuses writes, so a failed server's copies fit nowhere."""
        operator = self._cluster.operator
        with self._faults.limit_memory(self._cluster.servers, operator.most_memory_used() + _SPARE_BYTES):
            with operator.filled_memory():
                self._hold_long(self._harmless_fault(self._server))
            self._wait()

    def fail_with_rows_on_disk(self) -> None:
        """Rows that rest for a moment leave memory, through a failover, a checkpoint and a rebuild."""
        cluster, operator = self._cluster, self._cluster.operator
        budget = _SMALL_BUDGET_BYTES + operator.most_memory_used() // 4
        with (
            self._faults.limit_memory(cluster.servers, budget, min_in_memory=0.02),
            operator.crowded_memory(),
        ):
            self._hold_long(self._harmless_fault(self._second))
            self.fault_during_checkpoint()
            operator.await_redundancy(cluster.supervise)
            self.wipe_disk()
            operator.await_redundancy(cluster.supervise)

    # Coordinators and etcd.

    def fail_coordinator(self) -> None:
        with self._harmless_fault(self._draw.choice(self._cluster.coordinators)):
            self._hold(self._harmless_fault(self._server))

    def fail_etcd(self) -> None:
        with ExitStack() as failed:
            for member in self._draw.sample(self._cluster.etcd, self._draw.randint(1, 3)):
                failed.enter_context(self._harmless_fault(member))
            self._hold(self._harmless_fault(self._server))

    def lose_etcd_replies(self) -> None:
        with self._faults.lose_replies(self._cluster.etcd, self._cluster.coordinators):
            self._hold_long(self._harmless_fault(self._server))

    def lose_control_plane(self) -> None:
        with self._faults.kill(*self._control), self._cluster.recorder.call("unwatched"):
            time.sleep(SLACK_S + 2)

    def lose_etcd_data(self) -> None:
        """Here and in the next three the operator helps, as the runbook says."""
        self._hold(self._faults.wipe(*self._cluster.etcd), 1.0)
        time.sleep(_LONG_S)
        self._cluster.operator.command("rewrite-map")
        self._hold_long(self._harmless_fault(self._server))

    def roll_back_map(self) -> None:
        self._mend_map(self._old_map(), [self._server])

    def roll_back_map_in_power_cut(self) -> None:
        self._mend_map(self._old_map(), self._cluster.servers)

    def lose_map_in_power_cut(self) -> None:
        self._mend_map(self._faults.wipe(*self._cluster.etcd), self._cluster.servers)

    def outage(self) -> None:
        """With no coordinator nothing fails over, so some shards stay down and the rest serve."""
        cluster, kill = self._cluster, self._faults.kill
        # After failovers one server may hold a copy of every shard, leaving none to go on serving.
        # Another may hold none, and its death would stop nothing.
        copies = [server for pair in cluster.holders().values() for server in pair]
        server = min(copies, key=copies.count)
        with kill(*cluster.coordinators), kill(server), cluster.recorder.call("outage"):
            time.sleep(_LONG_S + 2)

    # Workers. Their trouble lasts long enough for a wait on them to show.

    def pause_worker(self) -> None:
        with self._faults.pause(self._cluster.workers[self._role]):
            time.sleep(SLACK_S + 2)

    def isolate_worker(self) -> None:
        with self._faults.partition([self._cluster.workers[self._role]]):
            time.sleep(SLACK_S + 2)

    def kill_worker(self) -> None:
        if self._cluster.spare_writers <= 1:  # The last is for the restore.
            return self.pause_worker()
        with self._faults.kill_worker(self._role):
            time.sleep(SLACK_S + 2)

    # A job of its own, whose hosts are killed, paused, cut off, given notice and replaced.

    def change_members(self) -> None:
        Launcher(self._cluster, self._draw, synchronous=True).play(HELD)

    def change_members_of_exact_job(self) -> None:
        Launcher(self._cluster, self._draw, synchronous=True).play(EXACT)

    def change_members_of_free_job(self) -> None:
        Launcher(self._cluster, self._draw, synchronous=False).play(HELD)

    # A PyTorch job of its own, which saves, rolls back and publishes versions to `embank serve`.

    def fail_amid_saves(self) -> None:
        SavingJob(self._cluster, self._draw).fail_amid_saves()

    def fail_amid_roll_backs(self) -> None:
        SavingJob(self._cluster, self._draw).fail_amid_roll_backs()

    def delete_under_modules(self) -> None:
        delete_under_modules(self._cluster, self._draw)

    # Faults in the middle of something else.

    def fault_during_catch_up(self) -> None:
        with self._slow_copies():
            self._hold(self._faults.wipe(self._server), 0.0)
            # Restarting the only holder left takes an operator to mend: `chaos.py` ends with that.
            self._strike_while_copying(self._server, self._second, keep_running=self._second)

    def fault_during_checkpoint(self) -> None:
        with self._slow_copies(), ThreadPoolExecutor(1) as background:
            saving = background.submit(self._cluster.operator.checkpoint)
            self._wait(0.05)
            self._hold(self._harmless_fault(self._server))
            saving.result()

    def power_cut_after_logs_were_trimmed(self) -> None:
        """Small tables would otherwise never be saved in extents, and every restart would replay all."""
        self._cluster.operator.lengthen_logs(SHARDS * _TRIMMED_LOG_BYTES * self._draw.uniform(1.0, 1.6))
        self._hold(self._faults.kill(*self._cluster.servers), 1.0)

    def fault_during_shard_moves(self) -> None:
        """A server is drained; then it returns to service, and shards move back."""
        operator, drained = self._cluster.operator, self._cluster.server_id(self._server)
        with self._slow_copies(), ThreadPoolExecutor(1) as background:
            draining = background.submit(operator.command, "drain", drained)
            self._strike_while_copying(self._server, self._second, *self._cluster.coordinators)
            with suppress(CommandFailed):  # It may time out; the recovery must not.
                draining.result()
            operator.command("drain", drained, "--undo")
            self._strike_while_copying(self._server, self._second)

    def lose_control_plane_amid_moves(self) -> None:
        """No server is in trouble, so training must go on, whichever half of a move has been stored."""
        cluster = self._cluster
        drained = cluster.server_id(self._server)
        for flag in ("--no-wait", "--undo"):
            victims = self._draw.choice([self._control, cluster.coordinators, cluster.etcd])
            with (
                self._amid_moves(drained, flag),
                self._faults.kill(*victims),
                cluster.recorder.call("unwatched"),
            ):
                time.sleep(SLACK_S + 2)

    def lose_map_amid_moves(self) -> None:
        """The servers' newest map, which `rewrite-map` takes, may hold half of a move."""
        operator, drained = self._cluster.operator, self._cluster.server_id(self._server)
        with self._amid_moves(drained, "--no-wait"):
            self._hold(self._faults.wipe(*self._cluster.etcd), 1.0)
            time.sleep(_LONG_S)
            operator.rewrite_map()
        operator.command("drain", drained, "--undo")
        self._hold_long(self._harmless_fault(self._second))

    @contextmanager
    def _amid_moves(self, server_id: object, flag: str) -> Iterator[None]:
        """Begins or undoes a drain, and enters the block as soon as a few pairs have changed."""
        operator = self._cluster.operator
        with ThreadPoolExecutor(1) as background:
            command = partial(background.submit, operator.command, "drain", server_id, flag)
            asked = operator.await_epochs(self._draw.randint(1, 4), after=command)
            yield
            if isinstance(asked.exception(), CommandFailed):  # The fault may have taken its answer.
                operator.command("drain", server_id, flag)

    def _old_map(self) -> AbstractContextManager[None]:
        """Backs the map up and lets a server fail. The fault that it returns restores that backup."""
        cluster = self._cluster
        self._faults.copy_disks(*cluster.etcd)
        self._hold_long(self._harmless_fault(self._second))
        cluster.operator.await_redundancy(cluster.supervise)
        return self._faults.roll_back(*cluster.etcd)

    def _mend_map(self, fault: AbstractContextManager[object], servers: Sequence[Process]) -> None:
        """The coordinators return first, when they can least know what their map lacks."""
        operator = self._cluster.operator
        operator.add_marker()
        with self._faults.kill(*servers):
            with self._faults.kill(*self._cluster.coordinators):
                self._hold(fault, 1.0)
            operator.ask_for_next_marker(_LONG_S)
        operator.ask_for_next_marker(1.0)
        operator.rewrite_map()
        operator.add_marker()
        self._hold_long(self._harmless_fault(self._server))
        operator.read_markers()

    def _ail(self, fault: AbstractContextManager[None]) -> None:
        """Another server fails as soon as this one is relieved. A restart ends it, as the runbook says."""
        server_id = self._cluster.server_id(self._server)
        with fault:
            self._cluster.operator.await_relief(server_id)
            self._hold(self._harmless_fault(self._second))
        self._hold(self._faults.kill(self._server), 0.0)

    def _congestion(self) -> AbstractContextManager[None]:
        return self._faults.congest(self._cluster.servers, self._draw.choice([2, 5]) * self._cluster.scale)

    def _strike_while_copying(self, *candidates: Process, keep_running: Process | None = None) -> None:
        self._cluster.operator.await_copying()
        self._wait(0.3)
        victim = self._draw.choice(candidates)
        self._hold(self._harmless_fault(victim, may_kill=victim is not keep_running))

    @contextmanager
    def _slow_copies(self) -> Iterator[None]:
        """At full speed a copy would be over before any fault could hit it."""
        with ExitStack() as throttles:
            for server in self._cluster.servers:
                throttles.enter_context(server.host.throttled(mbit_s=30 * self._cluster.scale))
            yield

    @contextmanager
    def _harmless_fault(self, node: Process, may_kill: bool = True) -> Iterator[None]:
        """A fault that loses no data."""
        faults = self._faults
        choices = [faults.kill(node), faults.pause(node), faults.partition([node])]
        with self._draw.choice(choices if may_kill else choices[1:]):
            yield

    def _hold(self, fault: AbstractContextManager[object], longest_s: float = _LONG_S) -> None:
        with fault:
            self._wait(longest_s)

    def _hold_long(self, fault: AbstractContextManager[object]) -> None:
        with fault:
            time.sleep(_LONG_S)

    def _wait(self, longest_s: float = _LONG_S) -> None:
        time.sleep(self._draw.uniform(0, longest_s))


SCENARIOS = [name for name in vars(Episode) if not name.startswith("_") and name != "play"]
