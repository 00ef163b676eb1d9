"""A save before a term's first step, by hosts of which some have trained and some are new."""

from concurrent.futures import ThreadPoolExecutor

from counters import IDS, counters

import embank
from embank.torch import save


def test_a_newcomer_drains_for_a_save_as_a_survivor_does(client, tmp_path):
    def take_part(host):
        with embank.connect(client.address, timeout=60) as own:
            model = counters(own, "a")
            table = model["a"].table
            if host == 0:
                job = own.job("j", [table], term=1)
                job.step([(table, IDS.numpy(), [[1.0]] * len(IDS))])
                job.regroup(term=2, host=0, hosts=2, first_step=1)
            else:
                job = own.job("j", [table], term=2, host=1, hosts=2, first_step=1)
            save(tmp_path / str(host), {"model": model})
            return job.next_step

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(take_part, range(2))) == [2, 2]
