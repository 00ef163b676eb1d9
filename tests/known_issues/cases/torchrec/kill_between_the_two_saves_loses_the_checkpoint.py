"""A script that replaces its one checkpoint atomically has none that loads if it dies after `rows.save`.

The script keeps one folder. It writes its own part under another name and renames it, so under plain TorchRec
a kill at any time leaves a checkpoint. It adds `rows.save(folder)` before its own save, as the guide says. That
removes the rows of the checkpoint that is still in force. After a kill, `rows.restore` brings the newer rows,
the script loads the older model, and the first batch raises `RowsMismatch`, at every restart. The other order
has the opposite gap. `keep=2` does not help, since `rows.restore` can take only the latest save.

Cause: `Rows.save` and `Rows.restore` (python/embank/torchrec/_rows.py) commit and choose the rows with no regard
to the script's own part.
Right: the restart gives the first checkpoint. Or a second `rows.save` to a folder raises or warns.
"""

import os
import signal
import warnings

from _rig import (
    CONTROL,
    Job,
    Rows,
    batches,
    brief,
    dcp,
    distance,
    embank,
    is_large,
    load,
    main,
    on_ranks,
    torch,
)


def save(job, place, step, dies):
    if dies and CONTROL:
        os.kill(os.getpid(), signal.SIGKILL)
    job.rows.save(place)
    dcp.save({"model": job.model}, checkpoint_id=place / f"step-{step}")
    if dies:
        os.kill(os.getpid(), signal.SIGKILL)
    (place / "next").symlink_to(f"step-{step}")
    (place / "next").replace(place / "latest")


def train(client, folder):
    job = Job(Rows(client, is_large))
    job.train(1)
    save(job, folder / "run", 6, dies=False)
    torch.save(job.weights(), folder / "expected")
    job.train(2)
    warnings.simplefilter("error", RuntimeWarning)
    try:
        save(job, folder / "run", 12, dies=True)
    except (RuntimeWarning, ValueError, FileExistsError) as error:
        return brief(error)


def restart(client, folder):
    job = Job(Rows(client, is_large))
    try:
        job.rows.restore(folder / "run")
        load({"model": job.model}, folder / "run/latest")
        job.model.eval()
        with torch.no_grad():
            job.model(next(batches(3, 1)))
    except embank.torch.RowsMismatch as error:
        return brief(error)
    return job.weights()


def check(cluster, folder):
    try:
        return False, f"the second save says: {on_ranks(1, train, cluster, folder)[0]}"
    except RuntimeError as error:
        assert str(error) == "a rank did not end", error
    [found] = on_ranks(1, restart, cluster, folder)
    if isinstance(found, str):
        left = [it.id for it in embank.saves(folder / "run/embank")]
        return True, f"of the rows' saves only {left} is left, and the restart raises {found}"
    return (
        apart := distance(torch.load(folder / "expected"), found)
    ) > 0, f"the restart is {apart} from the checkpoint"


main(check)
