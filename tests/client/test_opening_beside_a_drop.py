"""Opening a table takes two calls, and a drop between them does not bring the table back."""

from collections.abc import Iterator

import pytest

import embank

SETTINGS = {"optimizer": embank.Sgd(lr=0.5), "staleness": embank.Staleness(read_bound=2, write_bound=2)}


@pytest.fixture
def client() -> Iterator[embank.Client]:
    with embank.local(shards=1) as client:
        client.table("ads", dim=2, **SETTINGS)
        yield client


def drop_once_found(client: embank.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    find = embank.Client._existing

    def find_and_drop(self: embank.Client, name: str) -> object:
        monkeypatch.undo()
        found = find(self, name)
        with embank.connect(client.address) as operator:
            operator.drop_table(name)
        return found

    monkeypatch.setattr(embank.Client, "_existing", find_and_drop)


@pytest.mark.parametrize(
    "settings", [{}, {"retention": embank.Retention(min_count=2)}], ids=["bare", "with settings"]
)
def test_opening_by_name_raises(
    client: embank.Client, monkeypatch: pytest.MonkeyPatch, settings: dict
) -> None:
    drop_once_found(client, monkeypatch)
    with pytest.raises(ValueError, match="there is no table called"):
        client.table("ads", **settings)
    assert not client.tables()


def test_reopening_raises(client: embank.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    table = client.table("ads")
    drop_once_found(client, monkeypatch)
    with pytest.raises(embank.TableDropped):
        table.reopen()
    assert not client.tables()


def test_a_caller_who_gives_the_dim_gets_a_table_with_nothing_of_the_old(
    client: embank.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    drop_once_found(client, monkeypatch)
    assert client.table("ads", dim=2).optimizer == client.table("other", dim=2).optimizer
