"""A data folder of format 4 opens, and its logs replay to the bits that they gave then.

`format-4.zip` was copied from a running `embank.local` of commit 5dff9c7, with the rows that it served. It
has a table for each optimizer and one with a retention. Solo jobs on each wire, a synchronous job and a
free-running one trained them at a falling rate, and some rows were deleted or overwritten. All of that is
still in the logs.
"""

import zipfile
from pathlib import Path

import numpy as np

import embank

IDS = np.arange(40)


def test_a_folder_of_format_4_has_its_rows_and_trains_on(tmp_path):
    zipfile.ZipFile(Path(__file__).with_name("format-4.zip")).extractall(tmp_path)
    (tmp_path / "cluster/address").touch()
    rows = np.load(tmp_path / "rows.npz")
    names = {key.partition(".")[0] for key in rows}
    assert len(names) == 6
    trained = {}
    with embank.local(tmp_path / "cluster", shards=2) as client:
        for name in names:
            table = client.table(name)
            values, versions = table.read(IDS)
            assert values.tobytes() == rows[f"{name}.values"].tobytes(), name
            assert (versions == rows[f"{name}.versions"]).all(), name
            table.update(IDS, np.ones((len(IDS), 4), np.float32))
            table.flush()
            trained[name] = table.read(IDS)[0]
            assert (trained[name] != values).any()

    assert '"format":5' in (tmp_path / "cluster/server-0/identity").read_text(), "the old release refuses it"
    with embank.local(tmp_path / "cluster", shards=2) as client:
        assert all((client.table(name).read(IDS)[0] == trained[name]).all() for name in names)
