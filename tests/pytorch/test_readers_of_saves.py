"""A reader of a folder of saves takes the one that a resume takes."""

from counters import program

import embank
from embank.serving import Reader
from embank.torch import resume, save


def test_a_reader_takes_the_save_that_the_job_has_gone_back_to(client, tmp_path):
    with program(client, "a") as job:
        for step in 1, 2:
            job.train("a")
            save(tmp_path, job.state | {"step": step}, keep=2)
        for chosen in embank.saves(tmp_path):
            resume(chosen, job.state, tables="roll back")
            assert Reader(tmp_path).lookup([7]).item() == chosen.values["step"]
