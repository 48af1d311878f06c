# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
"""R95 and P18: "With a key, a job that is run again gets the first run's version, and txn.replayed is true" (docs/python.md).

The same job, with the same data and key, is run twice. If one run has a file to remove and the other has not, the second ends
in an error that promises "nothing was applied", although the job was: - one that assigns a Zarr array in which a chunk
becomes all fill values gets Invalid, with the advice "use a new key"; - so does one that clears its output folder if that
exists, as dask's to_parquet(overwrite=True) does; - one that calls txn.delete, or fs.rm or fs.mv of a file, gets NoSuchFile.

Cause: the key compares the deletions that a transaction has asked for (internal/metadata/namespace/fingerprint.go:58). In the
second run the path is absent at the base, so the deletion is refused and not counted (filesystem.py:354, client.py:125), and
the key is first looked at by the commit. Only fsspec's recursive rm has been mended (filesystem.py:342).

"control" runs jobs that remove no file."""

from lib import say, verdict
from lib_connectors import CONTROL, attempt, start

c, client = start()
import fsspec
import zarr

client.create_namespace("tiles")
fs = fsspec.filesystem("varve")
zarr.create_array("varve://tiles/mask.zarr", shape=(4,), chunks=(2,), dtype="i1", fill_value=0)[:] = 5
fs.pipe({f"tiles/{path}": b"draft" for path in ("a.tif", "b.tif", "c.tif", "drafts/d.tif")})


def assign(txn):
    zarr.open_array(txn.url("mask.zarr"))[:] = [1, 1, 2, 2] if CONTROL else [1, 1, 0, 0]


def overwrite(txn):
    if fs.exists(txn.url("table")):
        fs.rm(txn.url("table"), recursive=True)
    txn.put("table/part.0", b"rows")


jobs = {"zarr": assign}
if not CONTROL:
    jobs |= {
        "overwrite": overwrite,
        "txn.delete": lambda txn: txn.delete("a.tif"),
        "txn.delete-folder": lambda txn: txn.delete("drafts", recursive=True),
        "fs.rm": lambda txn: fs.rm(txn.url("b.tif")),
        "fs.mv": lambda txn: fs.mv(txn.url("c.tif"), txn.url("final.tif")),
    }


def run(key):
    with client.transaction("tiles", key=key) as txn:
        txn.put(f"reports/{key}", b"done")
        jobs[key](txn)
    return txn.version, txn.replayed


wrong = []
for key in jobs:
    first, again = run(key), attempt(lambda: run(key))
    say(key, "first:", first, "again:", repr(again))
    if again != (first[0], True):
        wrong.append(f"{key} ({type(again).__name__})")
verdict(not wrong, f"jobs that were not replayed: {wrong}")
