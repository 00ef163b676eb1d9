"""Under FSDP2, a `step()` that is repeated after a signal's exception can vote twice, and stall the job.

Cause: `Vote` forgets an outcome as it returns it, and a collective or group that it has begun is lost if the
handler raises before that is stored. The repeat then begins another, to which no other rank comes.
Right: the repeat awaits the same vote, as it does after a timeout. With `--control` no signal comes.
"""

import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest import mock

import embank
from embank.torch.ranks._vote import Vote
from harness import Cluster

sys.path.append(str(Path(__file__).parents[3] / "pytorch"))
from in_windows import Run, batch, connect
from ranks import on_ranks


def is_stalled(table: embank.Table, rank: int) -> bool:
    def outcome_and_raise(*args: object) -> None:
        real(*args)
        raise KeyboardInterrupt

    real = Vote.outcome
    with connect(table.client.address, timeout=10) as client:
        run = Run(client, fsdp=True, staleness=embank.Staleness(stride=0))
        run.parallel(batch(rank, 0)).backward()
        if rank == 0 and "--control" not in sys.argv:
            with mock.patch.object(Vote, "outcome", outcome_and_raise), suppress(KeyboardInterrupt):
                run.sparse.step()
        try:
            run.step()
            run.drain()
        except embank.Unavailable as error:
            print(repr(error))
            return True
    return False


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as scratch,
        Cluster(Path(scratch), 1, 2) as cluster,
        embank.connect(cluster.address) as client,
    ):
        is_wrong = any(on_ranks(2, is_stalled, client.table("unused", 1), Path(scratch)))
    sys.exit(is_wrong)
