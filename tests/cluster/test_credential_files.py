"""Tokens and certificates work as editors and `cat` leave them."""

from codecs import BOM_UTF8

import pytest

import embank
from harness import Cluster, run_embank
from harness.certificates import Authority


@pytest.mark.parametrize("how", ["marked token", "marked authority", "joined authorities"])
def test_a_byte_order_mark_or_a_missing_newline_changes_nothing(tmp_path, how):
    authority, other = Authority(tmp_path / "one"), Authority(tmp_path / "other").certificate.read_bytes()
    (certificate, key), ours = authority.issue("node"), authority.certificate.read_bytes()
    (tmp_path / "token").write_text("sesame")
    files = {
        "TOKEN_FILE": tmp_path / "token",
        "TLS_CA": authority.certificate,
        "TLS_CERT": certificate,
        "TLS_KEY": key,
    }
    env = {f"EMBANK_{name}": str(it) for name, it in files.items()}
    name, text = {
        "marked token": ("EMBANK_TOKEN_FILE", BOM_UTF8 + b"sesame\r\n"),
        "marked authority": ("EMBANK_TLS_CA", BOM_UTF8 + ours + other),
        "joined authorities": ("EMBANK_TLS_CA", other.strip() + ours),
    }[how]
    (tmp_path / "saved").write_bytes(text)
    with Cluster(tmp_path / "cluster", 1, 1, env=env) as cluster:
        done = run_embank("tables", "list", cluster.address, env=env | {name: str(tmp_path / "saved")})
        assert done.returncode == 0, done.stderr


def test_a_token_is_not_overridden_by_the_operators_file_in_the_same_shell(tmp_path, monkeypatch):
    (tmp_path / "operator").write_text("the operator's")
    (tmp_path / "worker").write_text("a worker's")
    nodes = {"EMBANK_TOKEN": "the operator's", "EMBANK_WORKER_TOKEN": "a worker's"}
    both = {"EMBANK_TOKEN": "a worker's", "EMBANK_TOKEN_FILE": str(tmp_path / "operator")}
    with Cluster(tmp_path / "cluster", 1, 1, env=nodes) as cluster:
        done = run_embank("tables", "list", cluster.address, env=both)
        assert done.returncode and "both EMBANK_TOKEN and EMBANK_TOKEN_FILE" in done.stderr
        for name, value in both.items():
            monkeypatch.setenv(name, value)
        with pytest.raises(ValueError, match="unset one"):
            embank.connect(cluster.address)

        # What the call itself names leaves no doubt.
        with embank.connect(cluster.address, token="the operator's") as operator:
            operator.table("theirs", dim=1, optimizer=embank.Sgd(lr=1))
        for named in {"token": "a worker's"}, {"token_file": tmp_path / "worker"}:
            with embank.connect(cluster.address, **named) as worker, pytest.raises(embank.Denied):
                worker.drop_table("theirs")
