"""Open bugs in checkpoints, exports and their readers."""

from pathlib import Path

import embank
import embank.serving
from harness import Cluster
from known_issues import (
    add_one,
    expect,
    known_issue,
    patiently,
    tried_thrice,
)


@known_issue("An operator's call waits 10 s for a paused server that has been replaced")
@tried_thrice
def test_a_checkpoint_follows_the_failover_of_a_paused_primary(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=3, shards=1, coordinator_flags=["--failure-timeout", 3]) as cluster:
        add_one(cluster.address)
        with patiently(lambda: embank.connect(cluster.address, timeout=8)) as operator:
            cluster.holders()[0].pause()
            try:
                operator.checkpoint(tmp_path / "saved")
            except embank.Unavailable as error:
                expect(False, error)
