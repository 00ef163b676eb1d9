"""A store's answers are checked, and a URL names the place that it is meant to."""

import pytest
from trained import IDS, train

import embank
import embank.torch
from harness import NO_CACHE
from harness.faulty_s3 import FaultyS3

URL = "s3://models/saved"
PAGE = b"<html><body><h1>Back soon</h1></body></html>"


@pytest.fixture
def s3(monkeypatch):
    with FaultyS3() as server:
        for name, value in server.env.items():
            monkeypatch.setenv(name, value)
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def client():
    with embank.local(shards=1, cache=NO_CACHE) as client:
        train(client, 1, IDS[:100], "ads")
        yield client


def test_a_store_that_ignores_conditional_writes_is_refused_before_anything_is_saved(s3, client, name):
    s3.ignores_conditions = True
    state = {"model": embank.torch.Embedding(client.table("ads"))}
    for write in client.checkpoint, lambda url: embank.torch.save(url, state):
        with pytest.raises(embank.FileError, match="ignores conditional writes"):
            write(f"s3://{name}/saved")
        assert not s3.objects


@pytest.mark.parametrize(
    "text",
    [
        PAGE,
        b"<Error><Code>InternalError</Code></Error>",
        b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        b"<ListBucketResult><Name>models</Name>",
    ],
)
def test_an_answer_that_is_no_whole_listing_is_asked_for_again(s3, client, text):
    client.checkpoint(URL)
    answers = [(200, text, {})] * 2
    s3.answer = lambda *_: answers.pop() if answers else None
    assert [it.id for it in embank.list_checkpoints(URL)] == [1]


@pytest.mark.parametrize("status", [200, 404])
@pytest.mark.parametrize(("method", "ending"), [("GET", "1.json"), ("HEAD", ".rows"), ("PUT", "2.json")])
def test_a_gateways_page_says_nothing_of_a_file(s3, client, method, ending, status):
    client.table("dropped", 1, optimizer=embank.Sgd(1.0))
    client.checkpoint(URL)
    pages, asked = [(status, PAGE, {"Content-Type": "text/html", "ETag": '"page"'})], []

    def answer(how, key, *_):
        if how == method and key.endswith(ending):
            asked.append(key)
            return pages.pop() if pages else None

    s3.answer = answer
    client.drop_table("dropped")
    client.checkpoint(URL)
    embank.prune_checkpoints(URL, keep=1)
    assert [it.id for it in embank.list_checkpoints(URL)] == [1, 2] and asked.count(asked[0]) > 1


def test_a_page_is_not_taken_for_a_files_length(s3, client):
    client.checkpoint(URL)
    answers = [(200, PAGE, {"Content-Type": "text/html"})]
    s3.answer = lambda method, *_: answers.pop() if answers and method == "HEAD" else None
    assert [it.id for it in embank.list_checkpoints(URL)] == [1]


@pytest.mark.parametrize(
    ("asked", "status", "text"),
    [
        ("partNumber", 400, b"<Error><Code>RequestTimeout</Code></Error>"),
        ("delete", 200, b"<DeleteResult><Error><Code>InternalError</Code></Error></DeleteResult>"),
    ],
)
def test_a_passing_error_is_ridden_out_whatever_its_status(s3, client, asked, status, text):
    client.checkpoint(URL)
    answers = [(status, text, {})]
    s3.answer = lambda _method, _key, query, _body: answers.pop() if answers and asked in query else None
    assert client.checkpoint(URL).id == 2 and not answers


def test_odd_keys_of_other_programs_are_passed_over(s3, client):
    client.checkpoint(URL)
    s3.objects |= {"saved//logs/events": b"loss 0.5", "saved/../notes": b"", "saved/a\tb": b""}
    assert client.checkpoint(URL).id == 2


def test_a_file_url_is_decoded_unless_it_could_mean_two_folders(client, tmp_path):
    folder = tmp_path / "lr=0.01 é"
    client.checkpoint(folder)
    assert client.checkpoint(folder.as_uri()).id == 2
    folder.rename(folder.as_uri().removeprefix("file://"))
    with pytest.raises(ValueError, match="as a plain path"):
        embank.list_checkpoints(folder.as_uri())
