"""A job that has gained a table, and stops before its next save, raises RowsMismatch at every restart, though it has resumed.

Cause: `go_on_from` unmarks only the save's tables, so the job's own new table passes for another run's.
Right: at least "skip ahead" and "keep going", which ask for the current rows, go on. `--control`: the job saves before it stops.
"""

import subprocess
import sys
import tempfile
import traceback
import embank

JOB = """
import sys, torch, embank, embank.torch as et
address, folder, names, mode, saves = sys.argv[1:]
with embank.connect(address) as client:
    model = et.convert(torch.nn.ModuleDict({it: torch.nn.Embedding(8, 2) for it in names}), client, optimizer=embank.Sgd(1.0))
    et.resume(folder, {"model": model}, tables=mode, strict=False)
    optimizer = et.Optimizer(model)
    sum(it(torch.arange(4)).sum() for it in model.values()).backward()
    optimizer.step()
    if saves == "True":
        et.save(folder, {"model": model})
"""
try:
    status = 0
    for mode in "skip ahead", "keep going":
        with embank.local() as client, tempfile.TemporaryDirectory() as folder:

            def run(names, saves):
                return subprocess.run(
                    [sys.executable, "-c", JOB, client.address, folder, names, mode, str(saves)],
                    stderr=-1,
                    text=True,
                )

            run("a", True).check_returncode()
            run("ab", "--control" in sys.argv).check_returncode()
            for _ in range(2):
                if (restart := run("ab", True)).returncode:
                    assert "RowsMismatch" in restart.stderr
                    print(mode, restart.stderr.splitlines()[-1][:130])
                    status = 1
except Exception:
    traceback.print_exc()
    status = 2
sys.exit(status)
