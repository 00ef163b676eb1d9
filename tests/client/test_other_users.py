"""Which of the machine's users a local cluster admits."""

import os
import subprocess
import sys

import pytest

import embank

CALLER = """
import os, sys, embank
with embank.connect(sys.argv[1]) as client:  # This also loads all modules, which the other user may not read.
    client.tables()
try:
    os.setuid(12345)
except OSError:
    sys.exit(print("no other user"))
try:
    embank.connect(sys.argv[1]).tables()
    print("admitted")
except embank.Denied as error:
    print(error)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can become another user")
@pytest.mark.parametrize("variable", [None, "EMBANK_TOKEN", "EMBANK_INSECURE"])
def test_another_user_is_admitted_only_if_the_cluster_is_shared(monkeypatch, variable):
    if variable:
        monkeypatch.setenv(variable, "true")
    with embank.local() as client:
        said = subprocess.check_output([sys.executable, "-c", CALLER, client.address], text=True)
    if "no other user" in said:
        pytest.skip("this namespace has one user")
    assert ("admitted" if variable else "only the user who started it") in said
