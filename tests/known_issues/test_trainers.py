"""Open bugs of trainers that need no program of their own."""

import threading
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import embank
from embank.torch.ranks import _all_reduce
from harness.teams import Shared, replace_file
from known_issues import expect, known_issue


@known_issue("NCCL's groups for the hot rows are never shut down, and are bound to no device")
def test_a_group_of_nccl_is_told_its_device(monkeypatch: pytest.MonkeyPatch) -> None:
    class Group:
        Options = type("Options", (), {})
        bound_device_id = None

        def __init__(self, _store: object, _rank: int, _size: int, _options: object) -> None:
            made.append(self)

        def size(self) -> int:
            raise NotImplementedError

    made: list[Group] = []
    monkeypatch.setattr(dist, "ProcessGroupNCCL", Group, raising=False)
    monkeypatch.setattr(_all_reduce, "default_store", dist.HashStore)
    monkeypatch.setattr(_all_reduce, "Arrivals", lambda *_: None)
    layout = _all_reduce.Layout(hosts=(0, 0, 1, 1), uses_nccl=True, is_exact=True)
    with pytest.raises(NotImplementedError):  # At the first sum.
        _all_reduce.Grid("grid", layout, 1, torch.device("cuda", 1))
    assert made
    expect(all(it.bound_device_id == torch.device("cuda", 1) for it in made), "NCCL would guess the device")


@known_issue("A checkpoint or a save does not wait for a new token")
def test_a_checkpoint_waits_for_the_token_that_replaces_a_revoked_one(tmp_path: Path) -> None:
    with Shared(tmp_path) as shared:
        (file := tmp_path / "token").write_text(old := shared.token(owns="exp"))
        options = {"namespace": "exp", "token_file": file, "tls_ca": shared.files["TLS_CA"]}
        with embank.connect(shared.address, **options) as client:
            client.table("ads", 1)
            shared.run("token revoke", old)
            renewal = threading.Timer(20, replace_file, (file, shared.token(owns="exp")))
            renewal.start()
            try:
                client.checkpoint(shared.root / "exp")
            except embank.Denied as error:
                expect(False, error)
            finally:
                renewal.cancel()
