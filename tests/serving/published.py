"""A model of two tables that remembers what each of its versions must hold, and readers to serve it."""

import contextlib
import json
from pathlib import Path

import numpy as np
import tritonclient.grpc as triton

import embank
import embank.serving
from harness import Node, free_port, wait_until

DIMS = {"ads": 8, "users": 3}
IDS = np.arange(-1000, 3000)


class Model:
    def __init__(self, client, url):
        self.client, self.url, self.rng, self.rows = client, url, np.random.default_rng(0), {}
        self.tables = [client.table(name, dim, optimizer=embank.Sgd(lr=1.0)) for name, dim in DIMS.items()]
        self.latest, self.by_time = 0, {}

    def train(self, share=0.05):
        for table in self.tables:
            ids = IDS[self.rng.random(len(IDS)) < share]
            table.update(ids, self.rng.standard_normal((len(ids), table.dim), np.float32))
            table.delete(self.rng.choice(IDS, 20))

    def publish(self, share=0.05, **options):
        self.train(share)
        number = self.latest + 1
        self.rows[number] = {table.name: table.read(IDS)[0] for table in self.tables}
        options = {"dtype": "f32", "step": 10 * number} | options
        dense = {"bias": np.full((2, 3), number, np.float32)}
        assert embank.serving.publish(self.url, self.tables, dense, **options) == number
        self.latest = number
        if (manifest := Path(self.url) / f"version-{number:08}.json").exists():
            self.by_time[int(json.loads(manifest.read_text())["created"] * 1e3)] = number
        return number

    def restart_publisher(self, latest):
        """Neither its process nor the cluster knows the folder's new place. A link leads readers there."""
        self.url.mkdir(exist_ok=True)
        self.url.symlink_to(moved := self.url.rename(self.url.with_name(f"{self.url.name}-again")))
        self.url, self.latest = moved, latest

    def number_of(self, version):
        """Only a version whose number was used twice may go by its time."""
        number = self.by_time.get(version)
        return number if list(self.by_time.values()).count(number) > 1 else version

    def check(self, reader):
        assert reader.versions
        for version in reader.versions:
            number = self.number_of(version)
            assert (reader.dense(version)["bias"] == number).all()
            for name, rows in self.rows[number].items():
                assert reader.lookup(IDS, table=name, version=version).tobytes() == rows.tobytes()

    def check_answer(self, answer, places=slice(None)):
        """Returns the answer's version."""
        version = self.number_of(int(answer.get_response().model_version))
        for name, rows in self.rows[version].items():
            assert answer.as_numpy(name).tobytes() == rows[places].tobytes(), (
                f"not the rows of version {version}"
            )
        return version


@contextlib.contextmanager
def readers(folder, url, parts, *flags, env=None):
    peers = ",".join(f"127.0.0.1:{free_port()}" for _ in range(parts))
    args = ["serve", url, "--peers", peers, "--threads", 2, *flags]
    nodes = [
        Node(folder / f"reader-{it}", [*args, "--part", f"{it}/{parts}"], env).spawn() for it in range(parts)
    ]
    try:
        yield [node.wait_until_ready() for node in nodes]
    finally:
        for node in nodes:
            node.kill()


def connect(node, **options):
    settings = [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1)]
    settings += [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 200)]
    return triton.InferenceServerClient(node.address, channel_args=settings, **options)


def tensor(name, ids, datatype="INT64"):
    return triton.InferInput(name, list(ids.shape), datatype).set_data_from_numpy(ids)


def look_up(caller, ids=IDS, version="", **options):
    return caller.infer("rows", [tensor(name, ids) for name in DIMS], str(version), **options)


def await_version(caller, version, **options):
    wait_until(lambda: caller.is_model_ready("rows", str(version), **options), f"version {version} is served")
