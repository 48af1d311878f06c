"""Writes a partitioned Parquet table as one commit, corrects it, and reads both versions."""

import pandas
from scratch import FOLDER, namespace

import varve

surveys, path = namespace(), f"{FOLDER}/readings"
table = pandas.DataFrame({"station": [i % 3 for i in range(9000)], "depth": [i / 10 for i in range(9000)]})

with varve.transaction(surveys, message="three stations") as first:
    table.to_parquet(first.url(path), partition_cols=["station"])

with varve.transaction(surveys, message="station 2 was faulty") as second:
    second.delete(f"{path}/station=2", recursive=True)

cited = pandas.read_parquet(f"varve://{surveys}@v{first.version}/{path}")
newest = pandas.read_parquet(f"varve://{surveys}/{path}", columns=["depth"])
assert sorted(cited.depth) == list(table.depth)
assert sorted(newest.depth) == list(table.depth[table.station != 2])
print(f"version {first.version} has {len(cited):,} rows, and version {second.version} has {len(newest):,}")
for difference in varve.Client().diff(f"varve://{surveys}@v{first.version}/{path}/"):
    print(difference.kind, difference.path)
