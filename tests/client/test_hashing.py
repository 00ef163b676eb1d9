"""`hash_ids` is XXH64, whatever holds the strings."""

import numpy as np
import pyarrow as pa
import pytest

from embank import hash_ids

STRINGS = ["abc", None, "", "naïve ☃", "x" * 100, "abc\0"]


def test_it_gives_the_values_that_xxhash_publishes():
    assert hash_ids(["", "a", "abc"]).view(np.uint64).tolist() == [
        0xEF46DB3751D8E999,
        0xD24EC4F1A98C6E5B,
        0x44BC2CF5AD770999,
    ]
    assert hash_ids([""], seed=2654435761).view(np.uint64).tolist() == [0xAC75FDA2929B17EF]


@pytest.mark.parametrize(
    "given",
    [
        np.array(STRINGS, object),
        [it and it.encode() for it in STRINGS],
        pa.array(STRINGS),
        pa.array(["before", *STRINGS, "after"], pa.large_binary())[1:-1],
        pa.array(STRINGS, pa.string_view()),
        pa.array(STRINGS).dictionary_encode(),
        pa.chunked_array([STRINGS[:2], [], STRINGS[2:]], pa.string()),
    ],
    ids=range(7),
)
def test_every_container_gives_the_same_ids(given):
    ids = hash_ids(given, 5).tolist()
    assert ids == [hash_ids(it, 5) for it in STRINGS] and len(set(ids)) == 5


def test_it_keeps_the_shape():
    assert hash_ids([["a", "b"], ["c", "a"]]).tolist() == hash_ids(np.array([*"abca"])).reshape(2, 2).tolist()
    assert hash_ids([]).shape == hash_ids(pa.array([])).shape == (0,)


@pytest.mark.parametrize(
    "given", [[1], ["a", 1.5], [["a"], "b"], pa.array([1]), pa.array([["a"]])], ids=range(5)
)
def test_it_refuses_what_is_no_string(given):
    with pytest.raises(TypeError, match="strings or bytes"):
        hash_ids(given)
