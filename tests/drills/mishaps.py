"""A cluster without etcd whose every node has a disk that loses what was not synced, and what befalls it."""

import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from drills.users import S3_URL, SHARED_TABLE, TTL_S, WORKERS_TOKEN, Site
from harness import Cluster, Node, embank_command, run_embank, wait_until
from harness.certificates import Authority
from harness.faulty_s3 import FaultyS3
from harness.power import PowerDisk


class Mishaps:
    """Every public method but `play` and `end` is one. It may leave nodes down, which `play` starts again."""

    def __init__(self, folder: Path, seed: int) -> None:
        self._draw, files = random.Random(seed), folder / "files"
        files.mkdir()
        env = {"EMBANK_TOKEN": "the-operators-secret", "EMBANK_WORKER_TOKEN": WORKERS_TOKEN}
        s3, flakes = FaultyS3(), random.Random(seed)
        s3.fault = lambda *_: 500 if flakes.random() < 0.02 else None
        env |= s3.env
        if seed % 2:
            authority = Authority(folder / "authority")
            paths = authority.certificate, *authority.issue("node")
            env |= {
                f"EMBANK_TLS_{it}": str(path) for it, path in zip(["CA", "CERT", "KEY"], paths, strict=True)
            }
        flags = ["--checkpoint-root", files, "--checkpoint-root", S3_URL] if seed % 3 else []
        self.cluster = cluster = Cluster(folder, servers=3, shards=2, server_flags=flags, env=env)
        self._nodes = cluster.coordinators + cluster.servers
        self._disks = {node: self._give_disk(node) for node in self._nodes}
        self.site = Site(cluster.address, env, files, seed, multiprocessing.get_context("spawn").Value("d"))
        self._follower: subprocess.Popen[bytes] | None = None

    def play(self, name: str) -> None:
        self._holders = self.cluster.holders(self._draw.randrange(2))
        self._draw.shuffle(self._holders)
        getattr(self, name)()
        self._start()
        self.cluster.wait_until_redundant()
        assert all(node.running for node in self._nodes), "a node has stopped by itself"
        assert self._follower and self._follower.poll() is None, "the follower has stopped by itself"

    def end(self) -> None:
        if self._follower:
            self._follower.kill()
            self._follower.wait()

    def restart_follower(self) -> None:
        self.end()
        self.cluster.wait_until_redundant()
        command = [
            *embank_command(),
            "export",
            self.cluster.address,
            SHARED_TABLE,
            self.site.files / "served",
        ]
        with (self.cluster.folder / "follower.log").open("ab") as log:
            options = {"env": os.environ | self.cluster.env, "stdout": log, "stderr": log}
            self._follower = subprocess.Popen([*command, "--follow", "--every", "0.2"], **options)

    def blackout(self) -> None:
        self._cut(*self._nodes)

    def cut_a_holder(self) -> None:
        self._cut(self._holders[0])
        self._wait()

    def cut_both_holders(self) -> None:
        self._cut(*self._holders)
        self._wait()

    def cut_the_coordinator_in_a_failover(self) -> None:
        self._cut(self._holders[0])
        self._wait(0.3)
        self._cut(*self.cluster.coordinators)

    def blackout_in_a_rebuild(self) -> None:
        self._cut(self._holders[0])
        self._wait()
        self._cut(*self._nodes)

    def blackout_in_a_recovery(self) -> None:
        """After a kill the next process finds what was not synced, and may take it for saved."""
        self._draw.choice([self.cluster.kill_all, self.blackout])()
        for node in self._nodes:
            node.spawn()
        self._wait(1.0)
        self._cut(*self._nodes)

    def blackout_after_a_clean_stop(self) -> None:
        for node in self._nodes:
            node.process.send_signal(signal.SIGINT)
        for node in self._nodes:
            node.wait()
        self._cut(*self._nodes)

    def blackout_in_a_pause(self) -> None:
        self._holders[0].pause()
        self._wait(3.0)
        self._cut(*self._nodes)

    def blackout_in_a_handover(self) -> None:
        self._holders[0].process.send_signal(signal.SIGTERM)
        self._wait(0.3)
        self._cut(*self._nodes)

    def cut_in_a_drain(self) -> None:
        server = self.cluster.id_of(self._holders[0])
        self.cluster.run("drain", server, "--no-wait")
        self._wait(0.5)
        self._cut(*self._draw.sample(self._nodes, self._draw.choice([1, 2, 4])))
        self._start()
        self._insist("drain", server, "--undo")

    def replace_a_drained_server(self) -> None:
        """Once `drain` has returned nothing needs that disk, even if the power goes at once."""
        server = self.cluster.id_of(self._holders[0])
        self._insist("drain", server)
        self._cut(*self._nodes)
        self._wipe(self._holders[0])

    def blackout_that_ruins_a_disk(self) -> None:
        """So no copy can hide what the other failed to sync. The runbook then asks for `forget`."""
        server = self.cluster.id_of(self._holders[0])
        self._cut(*self._nodes)
        self._wipe(self._holders[0])
        self._start()
        self._insist("forget", server, unless="no server")

    def blackout_that_ruins_the_map(self) -> None:
        """It comes amid a failover, so the servers' maps differ. Another follows `rewrite-map` at once."""
        self._cut(self._holders[0])
        self._wait(1.0)
        self._cut(*self._nodes)
        self._wipe(self.cluster.coordinators[0])
        self._start()
        self._insist("rewrite-map")
        self._cut(*self._draw.sample(self._nodes, self._draw.choice([1, 4])))

    def fail_syncs(self) -> None:
        node = self._draw.choice([self._holders[0], *self.cluster.coordinators])
        self._disks[node].fail_syncs_of(self._draw.choice(["*", "*/log-*", "*/map*", "*/data"]))
        self._wait()
        # A process that has seen a sync fail waits for this to exit. A service manager would start it again.
        self._disks[node].mend()
        self._wait(0.5)
        node.kill()
        node.start()
        self._wait(0.5)
        self._cut(*self._nodes)

    def _give_disk(self, node: Node) -> PowerDisk:
        node.data.mkdir()
        disk = PowerDisk(node.data / "disk")
        node.env |= disk.env
        # The harness knows a server by the name of its folder.
        node.args[node.args.index("--data") + 1] = str(disk.path / node.data.name)
        return disk

    def _wipe(self, node: Node) -> None:
        disk = self._disks[node]
        shutil.rmtree(disk.path / node.data.name)
        disk.write_out(disk.path)

    def _cut(self, *nodes: Node) -> None:
        for node in nodes:
            node.process.send_signal(signal.SIGKILL)
        for node in nodes:
            node.wait()
        for node in nodes:
            self._disks[node].cut_power(self._draw, self._draw.choice([0, 0, 0.5, 0.98]))
        if not any(node.running for node in self.cluster.servers):
            seconds = self._draw.choice([0, 0, 0, TTL_S])
            self.site.blackout_s.value += seconds
            time.sleep(seconds)

    def _start(self) -> None:
        down = [node for node in self._nodes if not node.running]
        self._draw.shuffle(down)
        for node in [node.spawn() for node in down]:
            node.wait_until_ready()

    def _insist(self, command: str, *args: object, unless: str = "\0") -> None:
        def succeeds() -> bool:
            done = run_embank(command, self.cluster.address, *args, env=self.cluster.env)
            print(f"    {command}: {done.stdout.strip()} {done.stderr.strip()}")
            return done.returncode == 0 or unless in done.stderr

        wait_until(succeeds, f"`{command}` succeeds")

    def _wait(self, longest_s: float = 2.0) -> None:
        time.sleep(self._draw.uniform(0, longest_s))


NAMES = [name for name in vars(Mishaps) if not name.startswith("_") and name not in ("play", "end")]
