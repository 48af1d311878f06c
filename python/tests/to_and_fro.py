"""Says how many files a read of two paths finds on a branch, where one file is always moved to the path that is not looked at."""

import fsspec
from conftest import new_namespace

import varve

with varve.Client() as client:
    fs, work, at = fsspec.filesystem("varve"), client.create_branch(new_namespace(client), "work"), ["a"]
    work.put("a", b"1")
    query = fs.client._session.query

    def dodging(namespace, method, request, *rest):
        if method == "Stat" and request["path"] == at[0]:
            at[0] = "b" if at[0] == "a" else "a"
            work.publish([varve.Copy(request["path"], at[0], move=True)])
        return query(namespace, method, request, *rest)

    fs.client._session.query = dodging
    try:
        print("found", len(fs.cat([work.url("a"), work.url("b")], on_error="omit")))
    except varve.Conflict:
        print("found a conflict")
