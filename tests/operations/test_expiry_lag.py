"""The status and the metrics say how far expiry lags, and which host holds it back."""

import re
from pathlib import Path

import embank
from harness import Cluster, free_port, wait_until
from harness.cluster import http_get
from known_issues import IDS, counting_table, ones


def test_a_host_that_holds_updates_is_named_until_it_delivers_them(tmp_path: Path) -> None:
    metrics = f"127.0.0.1:{free_port()}"
    with (
        Cluster(tmp_path, 2, 2, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        embank.connect(cluster.address, cache=embank.CacheConfig(flush_interval=3600)) as client,
    ):

        def lags() -> list[dict]:
            return [shard["expiry_lag"] for shard in cluster.status()["shards"] if shard["expiry_lag"]]

        def seconds(series: str) -> float:
            (value,) = re.findall(
                rf"^{series} (\S+)$", http_get(f"http://{metrics}/metrics")[1], re.MULTILINE
            )
            return float(value)

        table = counting_table(client, retention=embank.Retention(ttl=32))
        job = client.job('the "slow" one')
        table.lookup(IDS)
        job.step([(table, IDS, ones(len(IDS), 1))])
        lag, *_ = wait_until(lambda: [lag for lag in lags() if lag["lag_ms"] >= 1000], "expiry lags")
        assert lag["table"] == "counts" and 'the "slow" one' in lag["host"]
        assert re.search(
            rf"^counts +[\d.]+ s +{re.escape(lag['host'])}$", cluster.run("status"), re.MULTILINE
        )
        assert seconds("embank_expiry_lag_seconds") >= 1
        assert seconds(r'embank_expiry_host_lag_seconds\{host=".*the \\"slow\\" one.*"\}') >= 1

        job.drain()
        wait_until(lambda: not lags(), "expiry has caught up", 15)
        assert "EXPIRY LAG" not in cluster.run("status")
        assert seconds("embank_expiry_lag_seconds") == 0
