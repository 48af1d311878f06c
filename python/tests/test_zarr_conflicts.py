"""A chunk is committed only under the metadata that it was written for."""

import numpy
import pytest
import xarray
import zarr

import varve
from varve.transactions import OnConflict


def create(client: varve.Client, ns: str, chunks: tuple[int, int], zarr_format: int) -> varve.Transaction:
    txn = client.transaction(ns)
    zarr.create_array(
        txn.url("a"), shape=(8, 8), chunks=chunks, dtype="i4", fill_value=0, overwrite=True, zarr_format=zarr_format
    )
    return txn


@pytest.mark.parametrize(("zarr_format", "metadata"), [(3, "a/zarr.json"), (2, "a/.zarray")])
@pytest.mark.parametrize("side", ["", "ours", "theirs"])
def test_rows_do_not_land_in_an_array_that_was_replaced(
    client: varve.Client, ns: str, zarr_format: int, metadata: str, side: OnConflict
) -> None:
    create(client, ns, (2, 8), zarr_format).commit()
    job = client.transaction(ns)
    zarr.open_array(job.url("a"))[2:4] = 1
    create(client, ns, (4, 4), zarr_format).commit()
    with pytest.raises(varve.Conflict, match=metadata):
        job.commit(on_conflict=side)
    job.abort()
    assert not zarr.open_array(f"varve://{ns}/a", mode="r")[:].any()


def test_an_array_is_not_replaced_over_rows_that_came_first(client: varve.Client, ns: str) -> None:
    create(client, ns, (2, 8), 3).commit()
    replacement = create(client, ns, (4, 4), 3)
    with client.transaction(ns) as job:
        zarr.open_array(job.url("a"))[2:4] = 1
    with pytest.raises(varve.Conflict, match="a/c/1/0"):
        replacement.commit()
    replacement.commit(on_conflict="ours")
    assert not zarr.open_array(f"varve://{ns}/a", mode="r")[:].any()


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_two_regions_of_one_array_both_commit(client: varve.Client, ns: str, zarr_format: int) -> None:
    cube = xarray.Dataset({"heat": ("day", numpy.arange(1.0, 5.0))})
    with client.transaction(ns) as txn:
        (cube * 0).to_zarr(txn.url("cube"), encoding={"heat": {"chunks": (2,)}}, consolidated=False, zarr_format=zarr_format)
    jobs = {start: client.transaction(ns) for start in (0, 2)}
    for start, job in jobs.items():
        days = slice(start, start + 2)
        cube.isel(day=days).to_zarr(job.url("cube"), region={"day": days}, consolidated=False)
    assert [job.commit().version for job in jobs.values()] == [2, 3]
    assert xarray.open_zarr(f"varve://{ns}/cube", consolidated=False).equals(cube)
