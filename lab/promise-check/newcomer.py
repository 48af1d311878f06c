"""Follows the README in a clean clone of HEAD, with a home of its own and the usual ports."""
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
# What the README's Python leaves to its reader, and what must come of it.
GIVEN = """import fsspec, numpy, xarray
fsspec.register_implementation("varve", "varve.filesystem.VarveFileSystem")  # as pip would
job_id, data, dataset = "job-1", b"tile", xarray.Dataset({"height": ("x", numpy.arange(5))})
"""
TWICE = """python job.py > first && python job.py > second && cmp first second
test "$(varve cat varve://tiles/2027/08/a.tif)" = tile
"""


def follow_readme(run):
    home, clone = run.folder / "newcomer", run.folder / "newcomer" / "varve"
    subprocess.run(["git", "clone", "-q", REPOSITORY, clone], check=True)
    caches = dict(zip(names := ["GOCACHE", "GOMODCACHE"], subprocess.run(["go", "env", *names], capture_output=True, text=True, check=True).stdout.split()))
    # A run has no network, so the modules come from the cache, and the library is not installed by pip.
    env = caches | {"HOME": str(home), "TMPDIR": str(home), "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "PYTHONPATH": str(clone / "python" / "src")}

    def works(what, script):
        with open(log := run.folder / "newcomer.log", "ab") as out:
            shell = subprocess.Popen(["bash", "-exo", "pipefail", "-c", script], cwd=clone, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out, start_new_session=True)
        try:
            status = shell.wait(900)
        except subprocess.TimeoutExpired:
            status = os.killpg(shell.pid, signal.SIGKILL) or shell.wait()
        run.observe("P100", what, status, [0], log.read_text(errors="replace")[-800:])
    section = (clone / "README.md").read_text().split("\n## Try it\n")[1].split("\n## ")[0]
    *blocks, stop = re.findall(r"(?s)```sh\n(.*?)```", section)
    job = GIVEN + re.search(r"(?s)```python\n(.*?)```", section)[1]
    works("make demo works in a clean clone", "make demo")
    works("the README's commands work as they are written",
          f"trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n{''.join(blocks)}cat > job.py <<'END'\n{job}END\n{TWICE}{stop}wait\n")
    subprocess.run(["rm", "-rf", home], check=True)
