# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P66, P81: whatever a client sends is answered within bounds, and a hot namespace or key slows only itself.

Trigger: a public namespace has one file of 10,000 blocks, as a multipart upload of 10,000 parts leaves. With no key, 24
connections each send a List of 5 KB whose `paths` name that file 1,000 times. Reads of another lab's private namespace on the
same meta nodes then fail, for as long as that goes on. Cause: lookUp (internal/metadata/namespace/paths.go:14) decodes the
file's row and hashes all its blocks for each path, and unlike a page it never looks at spent(rows). So each such request
holds one of a node's 16 read workers (internal/metadata/host/workers.go) for seconds, on each replica that is asked, also
after its caller has been told `unavailable`. 24 requests are below the 48 that admission always lets through. "control" names
a file of one block."""

import json

from lib_doors import CONTROL, beside, judge_neighbour, raw, two_homes

c, busy, neighbour, far, others = two_homes()
assert c.http("n1", "PUT", f"/v1/files/{busy}/g", bytes(4096 * (1 if CONTROL else 10000)))[0] == 200
c.must("ns", "set", busy, "--public")
request = raw("POST", "/v1/List", json.dumps({"namespace": busy, "paths": ["g"] * 1000}).encode())
judge_neighbour(beside(c, others[1], request, 24, 20, [neighbour, far], others[2]), neighbour, far)
