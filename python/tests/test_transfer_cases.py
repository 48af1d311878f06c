"""Every way to move files does what the command line does.

Each case of transfers.json lays out `local` and `remote` files, and makes one `put` or `get`. It `gives` the files that
change by that. One that gives none must change nothing, and fail unless `fsspec allows` it.
"""

import json
import os
import subprocess
import sys
import tarfile
from pathlib import Path
from typing import Any

import fsspec
import pytest
from test_branches import contents

import varve
from varve import Client, Put

CASES = {case["name"]: case for case in json.loads(Path(__file__).with_name("transfers.json").read_bytes())}
#: Root reads any file, until it gives up these rights.
AS_A_USER = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search", "--inh-caps", "-all"] if os.geteuid() == 0 else []


def transfer(way: str, ns: str, case: dict[str, Any]) -> None:
    verb, folder = "put" if "put" in case else "get", case.get("folder", False)
    order = 1 if verb == "put" else -1
    local, remote = case[verb][::order]
    ends = [Path(local) if way == "fsspec with a Path" else local, f"varve://{ns}/{remote}"][::order]
    if way == "command line":
        subprocess.run(["varve", verb, *["-r"] * folder, *ends], check=True)
    elif way == "client":
        (Client().upload if verb == "put" else Client().download)(*ends)
    else:
        getattr(fsspec.filesystem("varve"), verb)(*ends, recursive=folder)


def is_refused(way: str, ns: str, name: str) -> bool:
    try:
        transfer(way, ns, CASES[name])
    except (subprocess.CalledProcessError, varve.Invalid, OSError):
        return True
    return False


def lay_out(files: dict[str, str]) -> dict[str, int]:
    """Returns the reading ends of the pipes."""
    pipes = {}
    for name, what in files.items():
        (path := Path(name)).parent.mkdir(parents=True, exist_ok=True)
        if what == "<folder>":
            path.mkdir()
        elif what == "<pipe>":
            os.mkfifo(path)
            pipes[name] = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        elif what.startswith("-> "):
            path.symlink_to(what[3:])
        else:
            path.write_text(what)
    return pipes


def local_files(pipes: dict[str, int]) -> dict[str, str]:
    files = {}
    for top, folders, names in os.walk("."):
        for path in (Path(top, name) for name in folders + names):
            if path.is_symlink():
                files[str(path)] = f"-> {path.readlink()}"
            elif path.is_fifo():
                with open(pipes[str(path)]) as pipe:
                    files[str(path)] = "<pipe>" + pipe.read()
            elif path.is_file():
                files[str(path)] = path.read_text()
    return files


def ways_of(case: dict[str, Any]) -> list[str]:
    local = case["put"][0] if "put" in case else case["get"][1]
    return ["command line", "client", "fsspec", *["fsspec with a Path"] * (str(Path(local)) == local)]


@pytest.mark.parametrize(("name", "way"), [(name, way) for name, case in CASES.items() for way in ways_of(case)])
def test_a_transfer(client: Client, ns: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, way: str) -> None:
    case = CASES[name]
    local, remote = case.get("local", {}), case.get("remote", {})
    monkeypatch.chdir(tmp_path)
    pipes = lay_out(local)
    if remote:
        client.publish(ns, [Put(path, text.encode()) for path, text in remote.items()])
    if modes := case.get("modes"):
        for path, mode in modes.items():
            os.chmod(path, int(mode, 8))
        refused = json.loads(subprocess.check_output([*AS_A_USER, sys.executable, __file__, way, ns, name]).splitlines()[-1])
        for path in modes:
            os.chmod(path, 0o755)
    else:
        refused = is_refused(way, ns, name)
    wanted = {"get": {path: what for path, what in local.items() if what != "<folder>"}, "put": dict(remote)}
    wanted["put" if "put" in case else "get"] |= case.get("gives", {})
    assert {"get": local_files(pipes), "put": {path: data.decode() for path, data in contents(client, ns).items()}} == wanted
    assert refused == ("gives" not in case and not (way.startswith("fsspec") and "fsspec allows" in case))


@pytest.mark.parametrize("verb", ["put", "get", "cp", "mv"])
def test_a_list_leaves_no_file_out(client: Client, ns: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, verb: str) -> None:
    monkeypatch.chdir(tmp_path)
    lay_out(files := {"a": "1", "b": "2", "d/a": "3", "d/c/0": "4"})
    client.upload(".", ns)
    call = getattr(fsspec.filesystem("varve"), verb)
    here, there = tmp_path if verb == "put" else ns, tmp_path if verb == "get" else ns
    for sources, targets in ("ab", "x"), ("a", "xy"), ("ab", "xx"), ("ad", "xy"):
        for kind in list, tuple:
            with pytest.raises((varve.Invalid, FileNotFoundError)):
                call(kind(f"{here}/{name}" for name in sources), kind(f"{there}/{name}" for name in targets), recursive=True)
    for names in ["a", "d/a"], ["a", "d"]:
        with pytest.raises((varve.Invalid, FileNotFoundError)):
            call([f"{here}/{name}" for name in names], f"{there}/x/")
    assert (client.namespace(ns).head, local_files({})) == (1, files)
    call([f"{here}/b", f"{here}/d"], f"{there}/x/", recursive=True)
    made = local_files({}) if verb == "get" else contents(client, ns)
    assert {path for path in made if path.startswith("x")} == {"x/a", "x/b", "x/c/0"}


@pytest.mark.parametrize("way", ["command line", "client"])
@pytest.mark.parametrize("seconds", [-1.25, -0.25, -2, 1.25])
def test_a_time_is_a_plain_number(client: Client, ns: str, tmp_path: Path, way: str, seconds: float) -> None:
    (local := tmp_path / "a").touch()
    os.utime(local, (0, seconds))
    transfer(way, ns, {"put": [str(local), "a"]})
    transfer(way, ns, {"get": ["a", str(tmp_path / "b")]})
    assert (client.stat(f"{ns}/a").metadata["mtime"], (tmp_path / "b").stat().st_mtime) == (f"{seconds:.9f}", seconds)


def test_a_depth_drops_no_folder_from_the_paths(client: Client, ns: str) -> None:
    client.put(f"{ns}/d/c/0", b"")
    fsspec.filesystem("varve").cp(f"{ns}/d", f"{ns}/e", recursive=True, maxdepth=2)
    assert list(contents(client, ns)) == ["d/c/0", "e/c/0"]


def test_the_members_of_an_archive_are_published_together(client: Client, ns: str, tmp_path: Path) -> None:
    files = {str(number): os.urandom(512 << 10) for number in range(66)}
    with tarfile.open(tmp_path / "all.tar.gz", "w:gz", compresslevel=0) as archive:
        for name, data in files.items():
            (tmp_path / name).write_bytes(data)
            archive.add(tmp_path / name, name)
    with tarfile.open(tmp_path / "all.tar.gz") as archive:
        fsspec.filesystem("varve").pipe({f"{ns}/{member.name}": archive.extractfile(member) for member in archive})
    assert contents(client, ns) == files


def test_a_file_that_has_been_read_to_its_end_keeps_no_connection(client: Client, ns: str) -> None:
    client.put(f"{ns}/a", bytes(512 << 10))
    files, before = [client.open(f"{ns}/a") for _ in range(40)], len(os.listdir("/dev/fd"))
    assert all(len(file.read(512 << 10)) == 512 << 10 for file in files)
    assert len(os.listdir("/dev/fd")) < before + 20


if __name__ == "__main__":
    print(json.dumps(is_refused(*sys.argv[1:])))
