"""The scenarios for a cluster that tolerates two losses. Each strikes two holders of one shard."""

import random
import signal
import time

from testing.audit import workers
from testing.audit.cluster import Cluster
from testing.audit.episodes import Episode

_APART_S = 2.0


class DoubleEpisode(Episode):
    """Every public method is a scenario."""

    def __init__(self, cluster: Cluster, draw: random.Random) -> None:
        super().__init__(cluster, draw)
        # A shard lists fewer holders while it changes them, as it may for balance.
        settled = [holders for holders in cluster.holders().values() if len(holders) == 3]
        self._server, self._second = draw.sample(draw.choice(settled), 2)

    def wipe_two_disks(self) -> None:
        self._hold_long(self._faults.wipe(self._server, self._second))

    def wipe_two_disks_in_a_row(self) -> None:
        with self._slow_copies(), self._faults.wipe(self._server):
            time.sleep(_APART_S)
            self._hold_long(self._faults.wipe(self._second))

    def corrupt_two_disks(self) -> None:
        self._second.send(signal.SIGSTOP)  # Or it would take part in the first one's failover.
        with self._faults.corrupt(self._server, self._draw):
            self._hold(self._faults.corrupt(self._second, self._draw))

    def roll_back_two_disks_while_all_are_down(self) -> None:
        """The two old disks come back first, and agree with each other."""
        old = self._server, self._second
        self._faults.copy_disks(*old)
        self._cluster.operator.await_redundancy(self._cluster.supervise)
        self._wait(2.0)
        for server in old:
            server.send(signal.SIGSTOP)  # Or the two would go on alone, which tolerates only one loss.
        with self._faults.kill(*(server for server in self._cluster.servers if server not in old)):
            self._hold(self._faults.roll_back(*old), 0.0)
            self._wait()

    def strand_two_holders(self) -> None:
        """Some workers stay with two holders that still hear each other, while the third takes over."""
        stranded = [self._cluster.workers[role] for role in (self._role, "reader", "observer")]
        self._hold_long(self._faults.partition([self._server, self._second, *stranded, *self._job_hosts]))

    def depose_two_holders_in_secret(self) -> None:
        """They and the flushing trainers hear of no failover, so only the third holder can stop them."""
        trainers = [self._cluster.workers[role] for role in workers.TRAINERS]
        self._toggle_flushes()
        self._hold_long(self._faults.partition([self._server, self._second, *trainers], self._control))
        self._toggle_flushes()

    def fault_while_tolerance_changes(self) -> None:
        """Only one disk is wiped each way, since the cluster promises no more meanwhile."""
        operator = self._cluster.operator
        operator.command("tolerate", 1, "--no-wait")
        self._hold(self._faults.wipe(self._server), 1.0)
        operator.await_redundancy(self._cluster.supervise)
        with self._slow_copies():
            operator.command("tolerate", 2, "--full-copies", self._cluster.plan.full_copies, "--no-wait")
            self._wait(1.0)
            self._hold(self._faults.wipe(self._second))


SCENARIOS = [name for name in vars(DoubleEpisode) if not name.startswith("_")]
