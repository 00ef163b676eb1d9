"""A cluster that teams share: with TLS, a checkpoint root, and its secrets in files."""

import subprocess
import time
from pathlib import Path
from typing import Any

import embank
from harness.certificates import Authority
from harness.cluster import NO_CACHE, Cluster
from harness.process import run_embank

OPERATOR = "the operator's first secret"
# A process looks at its files at most once a second.
_REREAD_S = 1.1


def replace_file(file: Path, text: str) -> None:
    (beside := file.with_suffix(".new")).write_text(text)
    beside.replace(file)


class Shared(Cluster):
    def __init__(self, folder: Path, **more_files: Path) -> None:
        authority, self.root = Authority(folder / "authority"), folder / "saves"
        (certificate, key), secrets = authority.issue("node"), folder / "secrets"
        self.files = {"TOKEN_FILE": secrets, "TLS_CA": authority.certificate, "TLS_CERT": certificate}
        self.files |= {"TLS_KEY": key, **more_files}
        secrets.write_text(OPERATOR)
        self.root.mkdir()
        env = {f"EMBANK_{name}": str(it) for name, it in self.files.items()}
        super().__init__(folder / "cluster", 3, 3, server_flags=["--checkpoint-root", self.root], env=env)

    def __enter__(self) -> "Shared":
        super().__enter__()
        return self

    def token(self, **flags: str) -> str:
        made = run_embank("token", "create", *(f"--{key}={it}" for key, it in flags.items()), env=self.env)
        assert made.returncode == 0, made.stderr
        return made.stdout.strip()

    def set_secrets(self, *secrets: str) -> None:
        """Returns once every process would find them."""
        replace_file(self.files["TOKEN_FILE"], "\n".join(secrets))
        time.sleep(_REREAD_S)

    def connect(self, token: str, namespace: str | None = None, **options: Any) -> embank.Client:
        options |= {"tls_ca": self.files["TLS_CA"], "cache": NO_CACHE}
        return embank.connect(self.address, namespace=namespace, token=token, **options)

    def run_as(self, token: str, command: str, *args: object) -> "subprocess.CompletedProcess[str]":
        (file := self.folder / "callers-token").write_text(token)
        env = {"EMBANK_TOKEN_FILE": str(file), "EMBANK_TLS_CA": str(self.files["TLS_CA"])}
        return run_embank(*command.split(), self.address, *args, env=env)
