"""Reads a window of a cloud-optimised GeoTIFF from a snapshot, and fetches only a small part of the file."""

import fsspec
import numpy
import rasterio
from rasterio.windows import Window
from scratch import FOLDER, RUN, namespace

import varve

client, tiles, path = varve.Client(), namespace(), f"{FOLDER}/scene.tif"

pixels = numpy.random.default_rng(0).integers(0, 4096, (3072, 3072), dtype="uint16")
place = {"crs": "EPSG:32633", "transform": rasterio.Affine(10, 0, 500_000, 0, -10, 4_600_000)}
with rasterio.MemoryFile() as memory:
    with memory.open(
        driver="COG", width=3072, height=3072, count=1, dtype="uint16", blocksize=256, compress="none", **place
    ) as tiff:
        tiff.write(pixels, 1)
    client.put(f"varve://{tiles}/{path}", memory.read(), content_type="image/tiff")

# The snapshot keeps the file, whatever becomes of the newest version.
client.create_snapshot(tiles, f"paper-{RUN}")
client.delete(f"varve://{tiles}/{path}")
cited = f"varve://{tiles}@paper-{RUN}/{path}"

fs, caches = fsspec.filesystem("varve"), []


def opener(path, mode="rb"):
    # `opener=fs` would do. Small blocks suit small windows, and the file's cache counts what was fetched.
    file = fs.open(path, mode, block_size=64 << 10, cache_type="blockcache")
    caches.append(file.cache)
    return file


with rasterio.open(cited, opener=opener) as tiff:
    window = tiff.read(1, window=Window(1000, 2000, 200, 200))

fetched, size = sum(cache.total_requested_bytes for cache in caches), client.stat(cited).size
assert (window == pixels[2000:2200, 1000:1200]).all()
assert 0 < fetched < size / 10
print(f"read 200 x 200 pixels of {cited}, and fetched {fetched:,} of its {size:,} bytes")
