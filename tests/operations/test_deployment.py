"""What deploy/ and the guides say still holds for the command as it is."""

import re
import subprocess
from pathlib import Path

import yaml

import embank
from harness import Cluster, run_embank

ROOT = Path(__file__).parents[2]


def test_every_setting_in_the_manifests_and_guides_exists():
    commands = ["server", "coordinator", "restore", "rewrite-map"]
    known = "".join(run_embank(command, "--help").stdout for command in commands)
    texts = [path.read_text() for path in (ROOT / "deploy").rglob("*") if path.is_file()]
    texts += [(ROOT / f"docs/{page}.md").read_text() for page in ["deployment", "runbook", "security"]]
    used = set(re.findall(r"EMBANK_[A-Z_]+", "".join(texts)))
    used |= set(re.findall(r"`(--[a-z-]+)", "".join(texts)))
    for role in "coordinators", "servers":
        pods = next(yaml.safe_load_all((ROOT / f"deploy/kubernetes/{role}.yaml").read_text()))
        (container,) = pods["spec"]["template"]["spec"]["containers"]
        used |= {argument.split("=")[0] for argument in container["args"][1:]}
    assert len(used) > 20
    assert {setting for setting in used if not re.search(rf"{setting}\b(?!-)", known)} == set()


def test_nodes_run_on_the_credentials_that_the_script_makes(tmp_path):
    subprocess.run([ROOT / "deploy/make-credentials", tmp_path, "127.0.0.1", "*.example"], check=True)
    files = {"TOKEN_FILE": "operator-token", "WORKER_TOKEN_FILE": "worker-token"}
    files |= {"TLS_CA": "ca.pem", "TLS_CERT": "node.pem", "TLS_KEY": "node.key"}
    env = {f"EMBANK_{setting}": str(tmp_path / name) for setting, name in files.items()}
    with (
        Cluster(tmp_path, servers=2, shards=2, env=env) as cluster,
        embank.connect(
            cluster.address, token_file=tmp_path / "worker-token", tls_ca=tmp_path / "ca.pem"
        ) as client,
    ):
        table = client.table("hello", dim=1)
        table.update([7], [[1.0]])
        table.flush()
        assert table.read([7])[1] == [1]
