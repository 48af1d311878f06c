"""What becomes of a file that nobody closes is a guess. So its writer is told, whichever way that goes."""

import gc
import subprocess
import sys
import warnings

import fsspec
import pytest

import varve

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")

THROUGH = pytest.mark.parametrize("through", ["", "simplecache::", "filecache::"])


def opened(url, mode):
    file = fsspec.open(url, mode).open()
    file.write(b"1" if "b" in mode else "1")
    return file


@THROUGH
@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("collected", [False, True])
def test_each_file_that_is_dropped_says_whether_it_was_published(client, ns, through, mode, collected):
    with warnings.catch_warnings(record=True) as said:
        warnings.simplefilter("default")
        for _ in range(2):
            held = [opened(f"{through}varve://{ns}/a", mode)]
            held.append(held if collected else None)
            del held
            gc.collect()
    ours = [str(warning.message) for warning in said if f"{ns}/a was" in str(warning.message)]
    assert len(ours) == 2
    assert sum("is taken as it is" in message for message in ours) == client.namespace(ns).head


@THROUGH
@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_file_that_is_closed_says_nothing(ns, through, mode, recwarn):
    opened(f"{through}varve://{ns}/a", mode).close()
    with fsspec.open_files([f"{through}varve://{ns}/b"], "wb"):
        pass
    gc.collect()
    assert not [warning for warning in recwarn if ns in str(warning.message)]


@pytest.mark.parametrize("through", ["", "simplecache::"])
def test_a_file_that_python_never_finalizes_is_reported_at_its_exit(ns, through):
    job = f"""
import fsspec, threading
file = fsspec.open("{through}varve://{ns}/a", "wb").open()
threading.Thread(target=lambda held: threading.Event().wait(), args=[file], daemon=True).start()"""
    assert f"{ns}/a is still open".encode() in subprocess.run([sys.executable, "-c", job], capture_output=True).stderr


def test_a_transaction_does_not_commit_without_a_dropped_file_that_it_refused(client, ns):
    fs = fsspec.filesystem("varve")
    with pytest.warns(RuntimeWarning, match="raised"), pytest.raises(varve.Invalid, match="not closed"), fs.transaction:
        file = fs.open(f"{ns}/a", "x")
        fs.pipe(f"{ns}/a", b"first")
        del file
    assert client.namespace(ns).head == 0


def test_a_job_that_dies_publishes_no_half_although_warnings_are_errors(client, ns):
    job = f"""
import fsspec
fs = fsspec.filesystem("varve")
fs.ls("{ns}")
files = [fs.open("{ns}/" + name, "wb") for name in "abc"]
for file in files:
    file.write(b"half")
raise ZeroDivisionError"""
    said = subprocess.run([sys.executable, "-W", "error", "-c", job], capture_output=True).stderr
    assert b"was not published" in said
    assert client.namespace(ns).head == 0


def test_a_forked_child_leaves_a_cache_s_text_file_to_its_parent(client, ns, tmp_path):
    job = f"""
import fsspec, os
file = fsspec.filesystem("simplecache", target_protocol="varve", cache_storage={str(tmp_path)!r}).open("{ns}/a", "w")
print("half", file=file, flush=True)
if not os.fork():
    del file
    os._exit(0)
os.wait()
print("rest", file=file)
file.close()"""
    subprocess.run([sys.executable, "-c", job], check=True)
    assert (client.read(f"{ns}/a"), client.namespace(ns).head) == (b"half\nrest\n", 1)
