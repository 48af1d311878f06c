# Suspected by an independent tester (a model) of the clients and connectors.
"""P78: half a file is never published.

Trigger, with no fault: a job fails, and (a) its `finally` has another thread close the file, or (b) it opened the file in a
handler, behind an `io` wrapper of its own, and raised the handled exception again.

Cause: neither `close` can see that its writer has failed."""

import io
from concurrent.futures import ThreadPoolExecutor

from lib import verdict
from lib_connectors import attempt, start

c, client = start()
import fsspec

fs = fsspec.filesystem("varve")
client.create_namespace("tiles")
fs.pipe({"tiles/a": b"whole", "tiles/b": b"whole"})


def by_another_thread() -> None:
    file = fs.open("tiles/a", "wb")
    try:
        file.write(b"half")
        raise ZeroDivisionError
    finally:
        ThreadPoolExecutor().submit(file.close).result()


def raised_again() -> None:
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with io.TextIOWrapper(fs.open("tiles/b", "wb")) as file:
            file.write("half")
            raise


attempt(by_another_thread)
attempt(raised_again)
left = fs.cat("tiles/*")
verdict(b"half" not in left.values(), f"there are {left}")
