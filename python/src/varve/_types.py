"""Content types. A key and a diff compare them, so every client has this very table, and none asks the machine's."""

_BY_EXTENSION = {
    **{extension: f"image/{extension}" for extension in ("png", "gif", "webp", "jp2", "jpeg", "tiff")},
    **{extension: f"application/{extension}" for extension in ("json", "pdf", "xml", "zip", "yaml")},
    "jpg": "image/jpeg",
    "tif": "image/tiff",
    "geojson": "application/geo+json",
    "parquet": "application/vnd.apache.parquet",
    "gz": "application/gzip",
    "csv": "text/csv",
    "html": "text/html",
    "md": "text/markdown",
    "txt": "text/plain",
    "log": "text/plain",
}


def content_type_of(path: str) -> str:
    _, dot, extension = path.rpartition(".")
    return _BY_EXTENSION.get(extension.lower(), "") if dot and extension.isascii() else ""
