"""If a reader stalls for half a second, one scorer's expired deadlines make every other scorer's lookups fail.

Reader 1 is paused for 0.5 s, well within the 2 s that its peer waits. One scorer has a deadline of 50 ms, and another,
on a connection of its own, has 20 s. The first one's expired calls are cancelled on the link between the readers.
Reader 1 takes so many cancellations for abuse and closes that link, so the patient scorer gets `UNAVAILABLE` too.

Cause: `serve_connection` in crates/serving/src/grpc/listening.rs leaves HTTP/2's limit on streams that are reset before
they are accepted at its default, far below its 1,024 calls, and all scorers share one link to each peer.
Right: the patient scorer gets its rows.
"""

import queue
import time

import tritonclient.grpc as triton
from _rig import CONTROL, Model, await_version, connect, readers, run

import embank
from harness import Cluster

PATIENT_CALLS = 20


def check(folder):
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model, errors = Model(client, folder / "served"), queue.Queue()
        model.publish()
        inputs = [triton.InferInput("ads", [100], "INT64").set_data_from_numpy(model.ids[:100])]
        with readers(folder, model.url, [{}, {}]) as nodes:
            await_version(nodes[0].address, 1)
            hasty = connect(nodes[0].address)
            patient = triton.InferenceServerClient(
                nodes[0].address, channel_args=[("grpc.enable_http_proxy", 0)]
            )
            assert hasty.infer("rows", inputs) and patient.infer("rows", inputs)
            nodes[1].pause()
            began = time.monotonic()
            for _ in range(PATIENT_CALLS):
                patient.async_infer(
                    "rows", inputs, lambda result, error: errors.put(error), client_timeout=20
                )
                for _ in range(4):
                    deadline = 20 if CONTROL else 0.05
                    hasty.async_infer("rows", inputs, lambda result, error: None, client_timeout=deadline)
                time.sleep(0.02)
            nodes[1].resume()
            assert time.monotonic() - began < 1.8, "the pause was too long"
            failed = [it for it in (errors.get(timeout=30) for _ in range(PATIENT_CALLS)) if it]
    return (
        not failed,
        f"{len(failed)} of the patient scorer's {PATIENT_CALLS} lookups failed {failed[0] if failed else ''}",
    )


run(check)
