"""`examples/with_torchrec.py` ends with the weights that it has without its five lines."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

import embank
from harness import Cluster

SCRIPT = Path(__file__).parents[3] / "examples/with_torchrec.py"


def test_through_a_save_a_resume_on_more_ranks_and_a_servers_death(tmp_path):
    lines = SCRIPT.read_text().splitlines()
    plain = [it for it in lines if not it.endswith("# embank")]
    assert len(lines) - len(plain) == 5
    (tmp_path / "plain.py").write_text("\n".join(plain))

    def run(script, ranks, options, on_line=lambda _: None):
        launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        command = [sys.executable, *launcher, f"--nproc-per-node={ranks}", script, cluster.address]
        with subprocess.Popen(
            command + options.split(), cwd=tmp_path, stdout=subprocess.PIPE, text=True
        ) as job:
            for line in job.stdout:
                on_line(line)
        assert job.returncode == 0

    def weights(folder):
        dcp_to_torch_save(tmp_path / folder, tmp_path / "whole.pt")
        return torch.load(tmp_path / "whole.pt")["model"]

    def kill_a_primary(line):
        if line.startswith("step 40:"):
            victims.pop().kill()

    with Cluster(tmp_path / "cluster") as cluster:
        victims = cluster.holders()[:1]
        run("plain.py", 2, "--steps 0 --save first")
        run("plain.py", 2, "--load first --steps 100 --save expected")
        run(SCRIPT, 2, "--load first --steps 30 --save halfway")
        with embank.connect(cluster.address) as client:  # The resume must undo this.
            for it in client.tables():
                client.table(it.name).update([0], np.ones((1, it.dim), np.float32))
        run(SCRIPT, 3, "--load halfway --steps 100 --save found", kill_a_primary)
        first, expected = weights("first"), weights("expected")
        with embank.connect(cluster.address) as client:
            tables = {f"{it.name}.weight": client.table(it.name) for it in client.tables()}
            rows = {key: torch.from_numpy(it.read(range(len(first[key])))[0]) for key, it in tables.items()}
    assert len(rows) == 3 and not victims
    found = {key: torch.zeros_like(it) for key, it in first.items() if key not in rows}
    dcp.load({"model": found}, checkpoint_id=tmp_path / "found")
    torch.testing.assert_close(found | rows, expected, rtol=0, atol=2e-5)
    assert all((expected[key] - it).abs().max() > 2e-3 for key, it in first.items())
