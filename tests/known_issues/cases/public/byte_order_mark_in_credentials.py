"""A token or an authority saved with a byte-order mark is refused with a message that points elsewhere.

The right token is "wrong", the authority "holds no PEM certificate", and of two authorities in one file, as during a
change of authority, the marked one is dropped in silence. Nothing shows the mark in an editor.

Cause: link/src/security.rs and tls.rs strip only white space.
Right: the file works, or the message names the mark.
"""

import os
import re
from pathlib import Path

from _rig import CONTROL, judge
from harness.certificates import Authority
from harness.cluster import Cluster
from harness.process import run_embank


def scene(folder):
    authority, other = Authority(folder / "one"), Authority(folder / "other").certificate.read_bytes()
    certificate, key = authority.issue("node")
    (folder / "token").write_text(os.urandom(32).hex() + "\n")
    files = {
        "TOKEN_FILE": folder / "token",
        "TLS_CA": authority.certificate,
        "TLS_CERT": certificate,
        "TLS_KEY": key,
    }
    env, obscure = {f"EMBANK_{name}": str(it) for name, it in files.items()}, []
    with Cluster(folder / "cluster", 2, 1, env=env) as cluster:
        for name, rest in ("EMBANK_TOKEN_FILE", b""), ("EMBANK_TLS_CA", b""), ("EMBANK_TLS_CA", other):
            (folder / "saved").write_bytes(
                (b"" if CONTROL else b"\xef\xbb\xbf") + Path(env[name]).read_bytes() + rest
            )
            done = run_embank("tables", "list", cluster.address, env=env | {name: str(folder / "saved")})
            if done.returncode and not re.search("byte.order|BOM", done.stderr):
                obscure.append(done.stderr.strip().rpartition(": ")[2])
    return not obscure, f"{len(obscure)} of 3 files are refused without their cause: {obscure}"


judge(scene)
