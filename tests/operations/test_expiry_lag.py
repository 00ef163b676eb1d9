"""The status and the metrics say how far expiry lags, and which host holds it back."""

import re
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, free_port, wait_until
from harness.cluster import http_get
from known_issues import running

PAUSING_HOST = """
import signal, sys, embank
client = embank.connect(sys.argv[1])
table = client.table("counts", dim=1, retention=embank.Retention(ttl=32))
job = client.job('the "slow" one', tables=[table])
job.step([(table, [7], [[1.0]])])
job.drain()
signal.raise_signal(signal.SIGSTOP)
signal.pause()
"""


def test_a_paused_host_is_named_until_it_goes_on(tmp_path: Path) -> None:
    metrics = f"127.0.0.1:{free_port()}"
    with (
        Cluster(tmp_path, 2, 2, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        running(sys.executable, "-c", PAUSING_HOST, cluster.address) as host,
    ):

        def lags() -> list[dict]:
            return [shard["expiry_lag"] for shard in cluster.status()["shards"] if shard["expiry_lag"]]

        def seconds(series: str) -> float:
            (value,) = re.findall(
                rf"^{series} (\S+)$", http_get(f"http://{metrics}/metrics")[1], re.MULTILINE
            )
            return float(value)

        lag, *_ = wait_until(lambda: [lag for lag in lags() if lag["lag_ms"] >= 1000], "expiry lags")
        assert lag["table"] == "counts" and 'the "slow" one' in lag["host"]
        assert re.search(
            rf"^counts +[\d.]+ s +{re.escape(lag['host'])}$", cluster.run("status"), re.MULTILINE
        )
        assert seconds("embank_expiry_lag_seconds") >= 1
        assert seconds(r'embank_expiry_host_lag_seconds\{host=".*the \\"slow\\" one.*"\}') >= 1

        host.send_signal(signal.SIGCONT)
        wait_until(lambda: not lags(), "expiry has caught up")
        assert "EXPIRY LAG" not in cluster.run("status")
        assert seconds("embank_expiry_lag_seconds") == 0


def test_the_metrics_name_no_job_of_a_namespace_but_the_log_gives_its_code(tmp_path: Path) -> None:
    metrics = f"127.0.0.1:{free_port()}"
    script = PAUSING_HOST.replace("sys.argv[1]", "sys.argv[1], namespace='merger'")
    until_told = f"import os, time\nwhile not os.path.exists({str(tmp_path / 'go')!r}): time.sleep(0.01)\n"
    script = script.replace("signal.raise_signal", until_told + "signal.raise_signal")

    def page_with(series: str) -> str | None:
        return page if series in (page := http_get(f"http://{metrics}/metrics")[1]) else None

    with (
        Cluster(tmp_path, 2, 2, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        running(sys.executable, "-c", script, cluster.address),
    ):
        of_steps = wait_until(lambda: page_with("embank_job_steps_total{"), "the job has reported")
        (tmp_path / "go").touch()
        of_lag = wait_until(lambda: page_with("embank_expiry_host_lag_seconds{"), "expiry lags")
        assert not re.search(r'merger|slow\\"', of_steps + of_lag)
        [code] = re.findall(r'embank_job_steps_total{name="(\w+)"', of_steps)
        assert re.search(f"merger/the .*slow.*{code}", cluster.coordinators[0].log.read_text())


def test_a_host_that_is_still_silent_is_named_after_a_failover(tmp_path: Path) -> None:
    script = PAUSING_HOST.replace("ttl=32", "ttl=600")
    with Cluster(tmp_path, 3, 1) as cluster, running(sys.executable, "-c", script, cluster.address):

        def lag_under(primary: Callable[[int], bool]) -> dict | None:
            [shard] = cluster.status()["shards"]
            return shard["expiry_lag"] if primary(shard["primary"]) else None

        name = wait_until(lambda: lag_under(lambda _: True), "expiry lags")["host"]
        first = cluster.holders()[0]
        its_id = cluster.id_of(first)
        first.kill()
        lag = wait_until(lambda: lag_under(lambda it: it != its_id), "it lags under the next primary")
        assert 'the "slow" one' in name and lag["host"] == name
