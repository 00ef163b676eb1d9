"""A real S3 server: SeaweedFS on loopback, with one user and one bucket."""

import json
import os
import subprocess
from pathlib import Path

from harness.process import free_port, run_embank, wait_until


class S3:
    """Serves from entering a `with` block. `env` lets a process use `s3://models`."""

    def __init__(self, data: Path) -> None:
        data.mkdir(parents=True)
        self.data = data
        ports: set[int] = set()
        while len(ports) < 8:
            ports.add(free_port())
        services = [
            f"{name}.port{kind}" for name in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")
        ]
        self._ports = dict(zip(services, ports, strict=True))
        self.env = {
            "AWS_ENDPOINT": f"http://127.0.0.1:{self._ports['s3.port']}",
            "AWS_ACCESS_KEY_ID": "tester",
            "AWS_SECRET_ACCESS_KEY": "a-secret-for-tests",
            "NO_PROXY": "127.0.0.1",
        }

    def __enter__(self) -> "S3":
        keys = {"accessKey": self.env["AWS_ACCESS_KEY_ID"], "secretKey": self.env["AWS_SECRET_ACCESS_KEY"]}
        users = self.data / "users.json"
        users.write_text(
            json.dumps({"identities": [{"name": "tester", "credentials": [keys], "actions": ["Admin"]}]})
        )
        command = [
            *("weed", "server", "-s3", f"-dir={self.data}", f"-s3.config={users}", "-master.telemetry=false"),
            *("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.port.lance=0"),
            *("-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0"),
            *(f"-{service}={port}" for service, port in self._ports.items()),
        ]
        with (self.data / "weed.log").open("ab") as log:
            self.process = subprocess.Popen(
                command, cwd=self.data, env=os.environ | self.env, stdout=log, stderr=log
            )
        try:
            wait_until(self._has_bucket, "the S3 server has its bucket")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def _has_bucket(self) -> bool:
        assert self.process.poll() is None, (self.data / "weed.log").read_text()[-2000:]
        master = f"-master=127.0.0.1:{self._ports['master.port']}.{self._ports['master.port.grpc']}"
        command = b"s3.bucket.create -name models\ns3.bucket.list\n"
        listed = subprocess.run(["weed", "shell", master], input=command, cwd=self.data, capture_output=True)
        return (
            b"models" in listed.stdout
            and not run_embank("checkpoints", "list", "s3://models", env=self.env).returncode
        )
