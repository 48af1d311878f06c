# Shown at de1d3e55 by an independent tester (a model) of the clients and connectors.
"""P16, R88 and P133. docs/s3.md: a ref that has gone "is no 404, because Zarr would take that for a chunk that was never
written, and read zeros".

Trigger, with no fault: a job has an array open with Zarr 2 and s3fs, in a branch's bucket, and the branch is merged. (An
expired version and a removed snapshot get the same answer.) Its next read gives the fill value for every element, and no
error.

Cause: s3fs makes an OSError of 410 Gone, as of any S3 error, and Zarr 2's FSStore takes any OSError for an absent chunk. So
the fault is mostly theirs, and no status helps. Only a reply that is no S3 error would, or a document that says so and gives
the remedy: FSStore(…, exceptions=(KeyError,)). It needs .tools/zarr-2, and: pip install --target .tools/s3fs s3fs "control"
applies that remedy."""

import sys

from lib import verdict
from lib_reports import CONTROL, attempt, start

sys.path[:0] = [".tools/zarr-2", ".tools/s3fs"]
import zarr

assert zarr.__version__[0] == "2"
c = start()
c.must("branch", "create", "varve://lab", "work")
options = dict(endpoint_url=c.url, key=c.key, secret=c.secret, config_kwargs={"s3": {"addressing_style": "path"}}) | (
    {"exceptions": (KeyError,)} if CONTROL else {}
)
zarr.open(zarr.storage.FSStore("s3://lab--work/cube.zarr", **options), mode="w", shape=(4,), chunks=(2,), dtype="i4")[:] = [
    1,
    2,
    3,
    4,
]
array = zarr.open(zarr.storage.FSStore("s3://lab--work/cube.zarr", mode="r", **options), mode="r")
assert array[:].tolist() == [1, 2, 3, 4]
c.must("branch", "merge", "varve://lab@work")
got = attempt(lambda: array[:].tolist())
verdict(isinstance(got, str), f"the read after the merge gave {got}")
