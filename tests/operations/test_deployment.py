"""What deploy/ and the guides say still holds for the command as it is."""

import re
import subprocess
from pathlib import Path

import yaml

import embank
from harness import Cluster, Etcd, Node, run_embank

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


def kubernetes_settings():
    [generator] = yaml.safe_load((ROOT / "deploy/kubernetes/kustomization.yaml").read_text())[
        "configMapGenerator"
    ]
    return dict(it.split("=") for it in generator["literals"])


def test_the_manifests_give_trainers_and_servers_a_place_to_save():
    assert kubernetes_settings()["EMBANK_CHECKPOINT_ROOT"].startswith("s3://")
    for role in "servers", "trainers":
        assert "secretRef: {name: embank-s3" in (ROOT / f"deploy/kubernetes/{role}.yaml").read_text()


def test_torchrun_leaves_the_trainers_their_pods_grace_period(monkeypatch):
    from torch.distributed.launcher import LaunchConfig

    *_, job = yaml.safe_load_all((ROOT / "deploy/kubernetes/trainers.yaml").read_text())
    pod = job["spec"]["template"]["spec"]
    for variable in pod["containers"][0]["env"]:
        monkeypatch.setenv(variable["name"], variable["value"])
    assert 0 < pod["terminationGracePeriodSeconds"] - LaunchConfig(1, 1, 1).shutdown_timeout <= 10


def test_nodes_run_on_the_credentials_that_the_script_makes(tmp_path):
    subprocess.run([ROOT / "deploy/make-credentials", tmp_path, "127.0.0.1", "*.example"], check=True)
    settings = kubernetes_settings().items()
    env = {name: it.replace("/etc/embank", str(tmp_path)) for name, it in settings if "/etc/embank/" in it}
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
        credentials = {"token_file": tmp_path / "reader-token", "tls_ca": tmp_path / "ca.pem"}
        with embank.connect(cluster.address, **credentials) as reader:
            assert reader.table("hello").read([7])[1] == [1]


def test_an_etcd_with_users_takes_the_scripts_certificate_and_a_common_name_is_explained(tmp_path):
    subprocess.run([ROOT / "deploy/make-credentials", tmp_path, "127.0.0.1"], check=True)
    ca, cert, key, named = (tmp_path / it for it in ("ca.pem", "node.pem", "node.key", "named.pem"))
    issue = ["openssl", "req", "-x509", "-CA", ca, "-CAkey", tmp_path / "ca.key", "-key", key, "-out", named]
    subprocess.run([*issue, "-subj", "/CN=embank", "-addext", "extendedKeyUsage=clientAuth"], check=True)
    serving = [f"--cert-file={cert}", f"--key-file={key}", f"--trusted-ca-file={ca}", "--client-cert-auth"]
    with Etcd(tmp_path / "etcd", serving, [f"--cacert={ca}", f"--cert={cert}", f"--key={key}"]) as etcd:
        etcd.ctl("user", "add", "root:for-a-test")
        etcd.ctl("user", "grant-role", "root", "root")
        etcd.ctl("auth", "enable")
        flags = ["coordinator", "--etcd", etcd.url, "--etcd-ca", ca, "--etcd-key", key, "--etcd-user", "root"]
        env = {"EMBANK_ETCD_PASSWORD": "for-a-test"}
        Node(tmp_path / "coordinator", [*flags, "--etcd-cert", cert], env).start().kill()
        refused = run_embank(*flags, "--etcd-cert", named, env=env)
    assert refused.returncode == 1 and "common name" in refused.stderr


def test_a_zone_that_the_pod_was_not_told_is_refused(tmp_path):
    flags = ["--data", tmp_path, "--coordinator", "127.0.0.1:1"]
    refused = run_embank("server", *flags, env={"EMBANK_MACHINE": ""})
    assert refused.returncode == 2 and "--machine" in refused.stderr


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
