"""While a URL's numbers are ahead of the clock, putting an older copy of it back gives a number to a second version."""

import shutil
import sys
import tempfile
import traceback
from pathlib import Path

import embank
from embank.serving import Reader, publish


def is_right(folder):
    url, copy = folder / "served", folder / "copy"
    with embank.local() as client:
        ads = client.table("ads", 1)

        def publish_row(value):
            ads.overwrite([7], [[value]])
            return publish(url, [ads], dtype="f32")

        # As a publisher leaves it whose clock is a day ahead.
        first = publish_row(1.0)
        (url / f"version-{first}.json").rename(url / f"version-{first + 86_400_000}.json")
        shutil.copytree(url, copy)
        named = publish_row(2.0)
        shutil.rmtree(url)
        copy.rename(url)
        publish_row(3.0)
    reader = Reader(url)
    return named not in reader.versions or reader.lookup([7], version=named).item() == 2.0


try:
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(0 if is_right(Path(folder)) else 1)
except Exception:
    traceback.print_exc()
    sys.exit(2)
