import pickle

import fsspec
import pytest

import varve
from varve import Delete, Put, Usage


def contents(client, address):
    return {file.path: client.read(f"{address}/{file.path}") for file in client.ls(address, recursive=True)}


def test_a_branch_is_written_read_compared_and_merged(client, ns):
    client.put(f"{ns}/a", b"1")
    client.put(f"{ns}/a", b"2")
    branch = client.create_branch(f"{ns}@v1", "fix", author="ada")
    assert client.read(f"{ns}@fix/a") == b"1"
    client.put(f"{ns}@fix/a", b"3")
    with pytest.raises(ZeroDivisionError), branch:
        branch.put("b", b"4")
        raise ZeroDivisionError
    assert [(b.name, b.base, b.changes, b.author) for b in client.branches(ns)] == [("fix", 1, 2, "ada")]
    assert [(d.path, d.kind) for d in client.diff(f"{ns}@fix")] == [("a", "modified"), ("b", "added")]
    with pytest.raises(varve.Invalid, match="no history"):
        list(client.log(f"{ns}@fix"))
    with pytest.raises(varve.Conflict) as lost:
        client.merge_branch(f"{ns}@fix")
    assert lost.value.paths == {"a": 2}
    assert client.merge_branch(f"{ns}@fix", on_conflict="theirs").version == 3
    assert (contents(client, ns), next(client.log(ns)).message) == ({"a": b"2", "b": b"4"}, "merge fix")
    client.delete_branch(f"{ns}@fix")
    client.create_branch(ns, "fix")
    client.delete_branch(f"{ns}@fix")
    assert client.branches(ns) == []


def test_a_merge_takes_only_the_state_that_was_reviewed(client, ns):
    client.put(f"{ns}/a", b"1")
    branch = client.create_branch(ns, "fix")
    branch.publish([Put("a", b"2"), Put("b", b"3")])
    client.put(f"{ns}/a", b"theirs")
    first = client.review_branch(f"{ns}@fix")
    assert [(d.path, d.kind) for d in first.changes] == [("a", "modified"), ("b", "added")]
    assert (first.conflicts, first.more_conflicts, first.base, first.branch_id) == (["a"], False, 1, branch.branch_id)
    branch.put("slipped-in", b"4")
    with pytest.raises(varve.Conflict):
        client.merge_branch(f"{ns}@fix", on_conflict="ours", if_state=first.state)
    second = client.review_branch(f"{ns}@fix")
    with pytest.raises(varve.Conflict):
        client.merge_branch(f"{ns}@fix", on_conflict="ours", if_state=second.state, if_head=1)
    with pytest.raises(varve.Invalid):
        client.merge_branch(f"{ns}@fix", on_conflict="ours", if_state="")
    for address, error in [(ns, varve.Invalid), (f"{ns}@fix/a", varve.Invalid), (f"{ns}@absent", varve.NotFound)]:
        with pytest.raises(error):
            client.review_branch(address)
    assert contents(client, ns) == {"a": b"theirs"}
    assert client.merge_branch(f"{ns}@fix", on_conflict="ours", if_state=second.state, if_head=2).version == 3
    assert contents(client, ns) == {"a": b"2", "b": b"3", "slipped-in": b"4"}


def test_fsspec_works_on_a_branch_and_chooses_a_side(client, ns):
    fs = fsspec.filesystem("varve", skip_instance_cache=True)
    fs.pipe(f"{ns}/a", b"1")
    client.create_branch(ns, "fix")
    with fs.open(f"varve://{ns}@fix/d/b", "wb") as file:
        file.write(b"2")
    fs.mv(f"{ns}@fix/a", f"{ns}@fix/d/a")
    fs.cp(f"{ns}@fix/d/b", f"{ns}/picked")
    assert fs.cat(f"{ns}@fix/d/*") == {f"{ns}@fix/d/a": b"1", f"{ns}@fix/d/b": b"2"}
    assert contents(client, ns) == {"a": b"1", "picked": b"2"}
    with fs.transaction as txn:
        txn.on_conflict = "ours"
        fs.pipe(f"{ns}/a", b"ours")
        client.put(f"{ns}/a", b"theirs")
    with pytest.raises(varve.Conflict) as lost, fs.transaction:
        fs.pipe({f"{ns}/picked": b"ours", f"{ns}/new": b"ours"})
        client.put(f"{ns}/picked", b"theirs")
    client.join(lost.value.transaction).commit(on_conflict="theirs")
    assert contents(client, ns) == {"a": b"ours", "new": b"ours", "picked": b"theirs"}


def test_revert_undoes_one_commit_unless_later_ones_have_changed_it(client, ns):
    client.publish(ns, [Put("a", b"old"), Put("b", b"gone")])
    client.publish(ns, [Put("a", b"new"), Delete("b"), Put("c", b"added")])
    client.put(f"{ns}/a", b"newer")
    client.put(f"{ns}/d", b"apart")
    with pytest.raises(varve.Conflict) as lost:
        client.revert(f"{ns}@v2")
    assert lost.value.paths == {"a": 3}
    client.revert(f"{ns}@~1")
    assert [client.revert(f"{ns}@v2", key="k").replayed for _ in range(2)] == [False, True]
    assert contents(client, ns) == {"a": b"old", "b": b"gone", "d": b"apart"}
    with pytest.raises(varve.NotFound):
        client.revert(f"{ns}@v4/a")


def test_du_adds_up_folders(client, ns):
    client.publish(ns, [Put("a/1", b"x"), Put("a/b/2", b"xx"), Put("a.txt", b"xxxx")])
    assert client.du(ns) == Usage(3, 7, {"a/": Usage(2, 3, {})})
    assert client.du(f"{ns}/a") == Usage(2, 3, {"a/b/": Usage(1, 2, {})})
    assert client.du(f"{ns}/a.txt") == Usage(1, 4, {})


@pytest.mark.parametrize(("before", "after"), [("100644", "100755"), ("120777", "100644"), ("100644", "120777")])
def test_a_download_from_a_branch_does_not_mix_two_files(client, ns, tmp_path, monkeypatch, before, after):
    """The second takes the place of the first once that has been listed."""
    client.create_branch(ns, "fix")
    client.publish(f"{ns}@fix", [Put("a", b"old", metadata={"mode": before})])
    download = varve._reading.download

    def overtaken(*arguments):
        client.publish(f"{ns}@fix", [Put("a", b"new", metadata={"mode": after})])
        download(*arguments)

    monkeypatch.setattr(varve._reading, "download", overtaken)
    with pytest.raises(varve.Conflict):
        client.download(f"{ns}@fix", tmp_path)
    assert not list(tmp_path.iterdir())
    monkeypatch.undo()
    client.download(f"{ns}@fix", tmp_path)
    if after == "120777":
        assert str((tmp_path / "a").readlink()) == "new"
    else:
        assert ((tmp_path / "a").read_bytes(), (tmp_path / "a").stat().st_mode & 0o100) == (b"new", int(after, 8) & 0o100)


@pytest.mark.parametrize(("before", "after"), [("100644", "100755"), ("120777", "100644"), ("100644", "120777")])
def test_a_download_of_one_file_from_a_branch_does_not_mix_two_files(client, ns, tmp_path, monkeypatch, before, after):
    """The second takes the place of the first once that has been listed."""
    client.create_branch(ns, "fix")
    client.publish(f"{ns}@fix", [Put("a", b"old", metadata={"mode": before})])
    download = varve._reading.download

    def overtaken(*arguments):
        client.publish(f"{ns}@fix", [Put("a", b"new", metadata={"mode": after})])
        download(*arguments)

    monkeypatch.setattr(varve._reading, "download", overtaken)
    if "120777" in (before, after):
        with pytest.raises(varve.Conflict):
            client.download(f"{ns}@fix/a", tmp_path)
        assert not list(tmp_path.iterdir())
    else:
        client.download(f"{ns}@fix/a", tmp_path)
        assert ((tmp_path / "a").read_bytes(), (tmp_path / "a").stat().st_mode & 0o100) == (b"new", 0o100)


def test_a_copy_out_of_a_branch_does_not_mix_two_files(client, ns, monkeypatch):
    client.create_branch(ns, "fix")
    client.publish(f"{ns}@fix", [Put("a", b"old", metadata={"holds": "old"})])
    plain = varve.Client.open

    def overtaken(*arguments):
        client.publish(f"{ns}@fix", [Put("a", b"new", metadata={"holds": "new"})])
        return plain(*arguments)

    monkeypatch.setattr(varve.Client, "open", overtaken)
    fsspec.filesystem("varve").cp_file(f"{ns}@fix/a", f"{ns}/copy")
    assert (client.read(f"{ns}/copy"), client.stat(f"{ns}/copy").metadata) == (b"new", {"holds": "new"})


def test_a_repeat_leaves_a_later_branch_of_its_name_alone(client, ns):
    mine = client.create_branch(ns, "fix")
    mine.put("mine", b"1")
    assert client.merge_branch(f"{ns}@fix", key="job").version == 1
    with varve.Client() as other:
        theirs = other.create_branch(ns, "fix")
        theirs.put("theirs", b"2")
    with pytest.raises(varve.Invalid, match="merged as version 1;"):
        client.merge_branch(f"{ns}@fix", key="job")
    for repeat in client.merge_branch, client.delete_branch:
        with pytest.raises(varve.Invalid, match=f"ID {theirs.branch_id}, which is open"):
            repeat(f"{ns}@fix")
    assert client.merge_branch(f"{ns}@fix", key="job", branch_id=mine.branch_id).version == 1
    assert client.merge_branch(f"{ns}@fix", branch_id=mine.branch_id).version == 1
    assert pickle.loads(pickle.dumps(mine)).commit().version == 1
    client.delete_branch(f"{ns}@fix", branch_id=mine.branch_id)
    assert [(b.branch_id, b.changes) for b in client.branches(ns)] == [(theirs.branch_id, 1)]


READS_OF_TWO_PLACES = {
    "paths": lambda fs, work: fs.cat([work.url("a/x"), work.url("b/x")], on_error="omit"),
    "paths far apart": lambda fs, work: fs.cat([work.url(f"{name}/x") for name in ["a", *range(1000), "b"]], on_error="omit"),
    "folders": lambda fs, work: fs.cat([work.url("a/*"), work.url("b/*"), work.url("other")]).keys() - {work.url("other")[8:]},
}


@pytest.mark.parametrize("read", READS_OF_TWO_PLACES)
def test_a_file_that_is_moved_to_and_fro_is_found_in_one_place_or_the_read_is_refused(client, ns, read, monkeypatch):
    fs, work, at = fsspec.filesystem("varve"), client.create_branch(ns, "work"), ["a/x", "b/x"]
    work.publish([Put("a/x", b"1"), Put("other", b"")])
    query = fs.client._session.query

    def dodging(namespace, method, request, *rest):
        """Moves the file away from whatever asks for it."""
        if at[0] in [request.get("path"), f"{request.get('prefix')}x", *request.get("paths", ())]:
            work.publish([varve.Copy(*at, move=True)])
            at.reverse()
        return query(namespace, method, request, *rest)

    monkeypatch.setattr(fs.client._session, "query", dodging)
    if read == "paths":
        assert list(READS_OF_TWO_PLACES[read](fs, work).values()) == [b"1"]
    else:
        with pytest.raises(varve.Conflict):
            READS_OF_TWO_PLACES[read](fs, work)
    monkeypatch.undo()
    assert len(READS_OF_TWO_PLACES[read](fs, work)) == 1


def test_a_list_of_long_paths_is_read_from_a_branch(client, ns):
    work, paths = client.create_branch(ns, "work"), [f"{'é' * 100}/{n}" for n in range(120)]
    work.publish([Put(path, path.encode()) for path in paths])
    read = fsspec.filesystem("varve").cat_ranges([work.url(path) for path in paths], 0, None)
    assert read == [path.encode() for path in paths]
