# Shown from the documents' own account of mirrors.
"""P18: a retry with the same idempotency key applies once.

Trigger, with no fault: a keyed put is repeated after its namespace has been moved by a mirror. It undoes a later write.

Cause: a mirror does not bring its source's idempotency keys. "control" repeats it at the source."""

from lib import verdict
from lib_commands import CONTROL, COPIES, sites

source, mirror = sites()
source.must("ns", "create", "tiles", *COPIES)
job = ["put", "-", "varve://tiles/a", "--key", "job-1"]
source.must(*job, input="first")
source.must("put", "-", "varve://tiles/a", input="later")
mirror.must("mirror", "create", "tiles", "--from", source.cfg, "--once")
site = source if CONTROL else mirror
site.show(*job, input="first")
now = site.must("cat", "varve://tiles/a")
verdict(now == "later", f"after the repeat, the file reads {now!r}")
