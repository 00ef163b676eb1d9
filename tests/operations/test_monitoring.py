"""A real Prometheus scrapes a cluster under load, and is asked everything in deploy/monitoring."""

import json
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlencode, urlparse

import pytest
import yaml

import embank
from harness import Cluster, Load, embank_command, free_port, wait_until
from harness.cluster import http_get

ROOT = Path(__file__).parents[2]
MONITORING = ROOT / "deploy/monitoring"
RULES = yaml.safe_load((MONITORING / "alerts.yml").read_text())["groups"][0]["rules"]
PANELS = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
QUERIES = [target["expr"] for panel in PANELS for target in panel.get("targets", [])]
SELECTOR = re.compile(r"\b(?:embank|process)_\w+(?:\{[^}]*\})?")


@contextmanager
def prometheus(folder, coordinator, servers):
    """Run the shipped configuration on these targets, and yield a function that calls its API."""
    settings = yaml.safe_load((MONITORING / "prometheus.yml").read_text())
    settings["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    settings["rule_files"] = [str(MONITORING / name) for name in settings["rule_files"]]
    for job, targets in zip(settings["scrape_configs"], [[coordinator], servers], strict=True):
        job["static_configs"] = [{"targets": targets}]
    (folder / "prometheus.yml").write_text(yaml.safe_dump(settings))
    address = f"127.0.0.1:{free_port()}"

    def call(path, **arguments):
        status, text = http_get(f"http://{address}/api/v1/{path}?{urlencode(arguments)}")
        assert status == 200, text
        return json.loads(text)["data"]

    def is_ready():
        try:
            return http_get(f"http://{address}/-/ready")[0] == 200
        except OSError:
            return False

    flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}"]
    with subprocess.Popen(["prometheus", *flags], cwd=folder) as process:
        try:
            wait_until(is_ready, "Prometheus answers")
            yield call
        finally:
            process.kill()


def test_every_query_finds_its_metrics_and_a_dead_server_raises_its_alert(tmp_path):
    coordinator = f"127.0.0.1:{free_port()}"
    with Cluster(tmp_path, coordinator_flags=["--metrics-listen", coordinator]) as cluster:
        servers = [urlparse(server["metrics"]).netloc for server in cluster.status()["servers"]]
        with prometheus(tmp_path, coordinator, servers) as call, Load(cluster.address, pause_s=0.02):

            def ask(query):
                found = call("query", query=query.replace("$__rate_interval", "1m"))["result"]
                return [value for series in found if (value := series["value"][1]) != "NaN"]

            def alerts():
                return {alert["labels"]["alertname"] for alert in call("alerts")["alerts"]}

            with embank.connect(cluster.address) as client:
                job = client.job("job", [client.table("t", dim=1)])
                for query in QUERIES:
                    wait_until(lambda query=query: job.step([]) or ask(query), f"{query} has a value")
            for rule in RULES:
                selectors = SELECTOR.findall(rule["expr"])
                assert selectors and all(map(ask, selectors)), rule["alert"]
            assert ask("min(up)") == ["1"]
            wait_until(lambda: ask("embank_workers") == ["4"], "every worker is counted")
            wait_until(lambda: not alerts() - {"EmbankSlowDisk"}, "a healthy cluster has no alert")

            cluster.servers[0].kill()
            wait_until(lambda: "EmbankServerDead" in alerts(), "the alert is raised")


def test_top_shows_the_workers_and_every_shard(tmp_path):
    with Cluster(tmp_path) as cluster, Load(cluster.address, pause_s=0.02):

        def busy_screen():
            screen = cluster.run("top", "--once", "--interval", 2)
            return screen if "4 workers" in screen and not re.search(r"\s0/s", screen) else None

        screen = wait_until(busy_screen, "top shows every worker, and traffic on every shard")
    assert "3 of 3 servers up" in screen
    assert len(re.findall(r"^\d +\w+ +[\d.]+ ?k?/s", screen, re.MULTILINE)) == 6


def test_top_counts_a_trainer_once_although_it_has_made_calls_outside_its_job(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        table = client.table("t", dim=1)
        table.read([1])
        table.flush()
        job = client.job("clicks", [table])

        def screen_with_the_job():
            job.step([(table, [1], [[1.0]])])
            screen = cluster.run("top", "--once", "--interval", 2)
            return screen if "clicks" in screen else None

        assert "1 workers in 1 caches" in wait_until(screen_with_the_job, "top shows the job")


def test_top_writes_plain_screens_one_after_another_to_a_pipe(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        command, text = [*embank_command(), "top", cluster.address, "--interval", "0.1"], ""
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as top:
            while text.count("servers up") < 2 and (line := top.stdout.readline()):
                text += line
            top.kill()
    assert text.count("servers up") == 2 and "\x1b" not in text


@pytest.mark.parametrize("rule", RULES, ids=lambda rule: rule["alert"])
def test_every_alert_points_to_a_section_of_the_runbook(rule):
    page, section = rule["annotations"]["runbook"].split("#")
    assert f"\n## {section.replace('-', ' ')}\n" in (ROOT / page).read_text().lower()
