# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P21: no good request is refused, and no error lacks a code.

Trigger: a client sends CRLF after a small POST's body, as old ones do, and which RFC 9112 (2.2) has a server pass over. Then
it sends another request. That gets a bare `400 Bad Request`, which was written before it was sent, and the connection is
closed. Cause: net/http passes over such a line after a POST. But serveFully (internal/doors/lean/lean.go) takes the
connection after each small request, and gives it back as a new one, which has forgotten the POST. "control" sends no CRLF."""

import re
import time

from lib import Cluster, say, verdict
from lib_doors import CONTROL, SMALL, connect, create, raw

c = Cluster(3, SMALL)
create(c, "tiles")
request = raw("POST", "/v1/List", b'{"namespace": "tiles"}', c.auth)
s, heard = connect(c.addr("n1")), b""
s.settimeout(3)
try:
    s.sendall(request + (b"" if CONTROL else b"\r\n"))
    time.sleep(1)
    heard += s.recv(1 << 16)
    s.sendall(request)
    time.sleep(1)
    heard += s.recv(1 << 16)
except OSError as e:
    say(e)
codes = [int(code) for code in re.findall(rb"HTTP/1.1 (\d+)", heard)]
verdict(codes == [200, 200], f"two good requests got {codes}")
