"""What deploy/ and the guides say still holds for the command as it is."""

import re
import subprocess
from pathlib import Path

import yaml

import embank
from harness import Cluster, run_embank

ROOT = Path(__file__).parents[2]


def test_every_setting_in_the_manifests_and_guides_exists():
    commands = ["server", "coordinator", "init", "restore", "rewrite-map"]
    known = "".join(run_embank(command, "--help").stdout for command in commands)
    texts = [path.read_text() for path in (ROOT / "deploy").rglob("*") if path.is_file()]
    texts += [page.read_text() for page in (ROOT / "docs/operate").iterdir()]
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


def test_a_renewal_needs_the_authoritys_own_key_and_changes_nothing_without_it(tmp_path):
    folder, other = tmp_path / "credentials", tmp_path / "other"

    def make(where, *hosts):
        return subprocess.run(
            [ROOT / "deploy/make-credentials", where, *hosts], capture_output=True, text=True
        )

    def contents():
        return {path.name: path.read_bytes() for path in folder.iterdir()}

    def assert_refused():
        before, done = contents(), make(folder, "a", "b")
        assert done.returncode == 1 and "ca.key" in done.stderr and contents() == before

    assert make(folder, "a").returncode == make(other, "a").returncode == 0
    first = contents()
    (folder / "ca.key").unlink()
    assert_refused()
    (other / "ca.key").rename(folder / "ca.key")
    assert_refused()
    (folder / "ca.key").write_bytes(first["ca.key"])
    (folder / "ca.pem").unlink()
    assert_refused()
    (folder / "ca.pem").write_bytes(first["ca.pem"])
    assert make(folder, "a", "b").returncode == 0
    assert [name for name, now in contents().items() if now != first[name]] == ["node.pem"]
    verify = ["openssl", "verify", "-CAfile", "ca.pem", "-verify_hostname", "b", "node.pem"]
    subprocess.run(verify, cwd=folder, check=True)
