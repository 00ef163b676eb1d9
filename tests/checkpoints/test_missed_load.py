"""A copy from before the end of a restore or an import keeps its rows, if it is the last one left."""

import shutil

import numpy as np
import pytest

import embank
from harness import Cluster, run_embank, wait_until

IDS = np.arange(100)
ONES = np.ones((len(IDS), 2), np.float32)
SETTINGS = {"optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


@pytest.mark.parametrize("load", ["restore", "import", "end of import"])
def test_old_disks_serve_the_rows_from_before_a_load_that_they_missed(tmp_path, load):
    def step():
        with embank.connect(cluster.address, timeout=60) as client:
            table = client.table("ads", dim=2, **SETTINGS)
            table.update(IDS, -ONES)
            table.flush()
            return set(table.read(IDS)[0].flat)

    def serves_after_any_loss_is_accepted():
        state = cluster.status()["shards"][0]["state"]
        if state == "lost":
            run_embank("accept-loss", cluster.address, 0)
        return state == "healthy"

    with Cluster(tmp_path / "cluster", servers=2, shards=1) as cluster:
        step()
        cluster.run("checkpoint", tmp_path / "saved")
        step()
        if load == "end of import":
            importer = embank.connect(cluster.address, timeout=60)
            begun = importer.begin_import([importer.table("ads").info], overwrite=True)
            begun.add("ads", 50 * ONES[:30], ids=IDS[:30])
            begun.flush()
        cluster.kill_all()
        for server in cluster.servers:
            shutil.copytree(server.data, f"{server.data}-old", ignore=shutil.ignore_patterns("room"))
        cluster.start_all()
        with embank.connect(cluster.address, timeout=60) as client:
            if load == "restore":
                client.restore(tmp_path / "saved", tables=["ads"], overwrite=True)
            elif load == "import":
                client.import_table("ads", 50 * ONES, overwrite=True, **SETTINGS)
            else:
                with importer:
                    begun.add("ads", 50 * ONES[30:], ids=IDS[30:])
                    begun.finish()
        cluster.kill_all()
        for server in cluster.servers:
            shutil.rmtree(server.data)
            shutil.move(f"{server.data}-old", server.data)
        for node in cluster.coordinators + cluster.servers:
            node.start()
        wait_until(serves_after_any_loss_is_accepted, "the old copies serve")
        assert step() == {3}

        cluster.kill_all()
        cluster.start_all()
        cluster.run("checkpoint", tmp_path / "saved")
        assert step() == {4}
        cluster.run("restore", tmp_path / "saved", "--table", "ads", "--overwrite")
        assert step() == {4}


@pytest.mark.parametrize("change", ["storage", "dim", "drop", "nothing"])
def test_a_copy_that_missed_a_change_of_shape_keeps_its_rows_for_salvage(tmp_path, change):
    with Cluster(tmp_path / "cluster", servers=3, shards=1) as cluster:
        with embank.connect(cluster.address, timeout=60) as client:
            for name in ["ads", "other"]:
                client.table(name, dim=2, **SETTINGS).update(IDS, -ONES)
        cluster.run("checkpoint", tmp_path / "saved")
        (old := cluster.holders()[1]).stop()
        cluster.wait_until_redundant()
        if change in ("dim", "drop"):
            with embank.connect(cluster.address, timeout=60) as client:
                if change == "drop":  # As after a load by 0.3, the new table names none that it replaced.
                    client.drop_table("ads")
                client.import_table("ads", np.ones((5, 3), np.float32), overwrite=True, **SETTINGS)
        else:
            flags = ["--storage", "int16"] if change == "storage" else []
            cluster.run("restore", tmp_path / "saved", "--table", "ads", "--overwrite", *flags)
        holders = cluster.holders()
        gone = ",".join(str(cluster.id_of(server)) for server in holders)
        for server in holders:
            assert not list(server.data.glob("orphan-*"))
            server.destroy()
        old.start()
        holders[0].start()

        def accept_loss():
            return run_embank("accept-loss", cluster.address, 0, "--without", gone).stdout

        said = wait_until(accept_loss, "the loss is accepted")
        assert "from the copy on server" in said
        assert ('"ads"' in said) == (change != "nothing") and '"other"' not in said, said
        cluster.wait_until_redundant()
        with embank.connect(cluster.address, timeout=60) as client:
            assert client.table_stats("other")[0] == len(IDS)
            assert client.table_stats("ads")[0] == (len(IDS) if change == "nothing" else 0)
        orphans = list(old.data.glob("orphan-*"))
        assert len(orphans) == (change != "nothing")
        if orphans:
            assert "orphan-0" in said
            cluster.run("restore", tmp_path / "saved", "--overwrite")
            cluster.kill_all()
            cluster.start_all()
            assert "missing" not in run_embank("salvage", orphans[0], tmp_path / "rescued").stdout
            cluster.run("import", "rescued", tmp_path / "rescued" / "ads", "--optimizer", "sgd", "--lr", 1)
            with embank.connect(cluster.address, timeout=60) as client:
                assert (client.table("rescued").read(IDS)[0] == ONES).all()
