"""At a URL that still has an export, `Reader` serves that export for ever, and never sees the versions.

A job that used to export to a URL now publishes versions there. The guides use `s3://models/ads` for both. `publish`
succeeds, and `embank serve` follows the versions. But a new `embank.serving.Reader` gives the old export's rows, and
its `refresh` returns 0, with no error or warning.

Cause: `Source::open` in crates/python/src/serving.rs looks for versions only if there is no `index.json`, and
`Transfers::publish` in crates/admin/src/publish.rs does not refuse such a URL.
Right: the reader takes the versions, or `publish` or the reader raises or warns.
"""

import warnings

import numpy as np
from _rig import CONTROL, Model, run

import embank
import embank.serving
from harness import Cluster


def check(folder):
    with (
        Cluster(folder / "cluster", servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "ads")
        model.table.update(model.ids, np.ones((len(model.ids), 8), np.float32))
        client.export("ads", folder / "elsewhere" if CONTROL else model.url, progress=False)
        warnings.simplefilter("error")
        try:
            model.publish()
            reader = embank.serving.Reader(model.url)
            model.publish()
            taken = reader.refresh()
        except (embank.Refused, ValueError, Warning) as error:
            assert not CONTROL, error
            return True, f"it says: {error}"
        served, published = reader.lookup([7])[0, 0], model.table.read([7])[0][0, 0]
    seen = f"version 2 has {published} and the reader {served}; refresh took {taken}, and it holds {reader.versions}"
    return served == published, seen


run(check)
