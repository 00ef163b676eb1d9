"""Tokens and certificates work as editors and `cat` leave them."""

from codecs import BOM_UTF8

import pytest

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
