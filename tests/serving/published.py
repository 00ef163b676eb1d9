"""A model of two tables that remembers what each of its versions must hold, and readers to serve it."""

import contextlib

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
        self.latest = 0

    def __getitem__(self, place):
        """The number of its first version is `model[1]`."""
        return list(self.rows)[place - 1]

    def place_of(self, number):
        self.rows_of(number)
        return list(self.rows).index(int(number)) + 1

    def train(self, share=0.05):
        for table in self.tables:
            ids = IDS[self.rng.random(len(IDS)) < share]
            table.update(ids, self.rng.standard_normal((len(ids), table.dim), np.float32))
            table.delete(self.rng.choice(IDS, 20))

    def publish(self, share=0.05, **options):
        self.train(share)
        place, rows = len(self.rows) + 1, {table.name: table.read(IDS)[0] for table in self.tables}
        options = {"dtype": "f32", "step": 10 * place} | options
        dense = {"bias": np.full((2, 3), place, np.float32)}
        number = embank.serving.publish(self.url, self.tables, dense, **options)
        assert number > self.latest
        self.latest, self.rows[number] = number, rows
        return number

    def rows_of(self, number):
        """A reader may answer with a version just before `publish` has returned its number."""
        return wait_until(lambda: self.rows.get(int(number)), f"version {number} has been published")

    def check(self, reader):
        assert reader.versions
        for version in reader.versions:
            assert (reader.dense(version)["bias"] == self.place_of(version)).all()
            for name, rows in self.rows[version].items():
                assert reader.lookup(IDS, table=name, version=version).tobytes() == rows.tobytes()

    def check_answer(self, answer, places=slice(None)):
        """Returns the answer's version."""
        version = int(answer.get_response().model_version)
        for name, rows in self.rows_of(version).items():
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
