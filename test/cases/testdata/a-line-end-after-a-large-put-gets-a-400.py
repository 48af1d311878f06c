# Shown by the author (a model) of the fix to line ends after small requests.
"""P21: no good request is refused.

Trigger: a client sends CRLF after the body of a large PUT, and then another request. That gets a bare 400.

Cause: net/http keeps such a connection, and passes over the line only after a POST. "control" sends no CRLF."""

from http.client import HTTPResponse

from lib import Cluster, verdict
from lib_doors import CONTROL, SMALL, connect, create, raw

c = Cluster(3, SMALL)
create(c, "tiles")
s, codes = connect(c.addr("n1")), []
put = raw("PUT", "/v1/files/tiles/a", bytes(1 << 20), c.auth)
for request in put, (b"" if CONTROL else b"\r\n") + raw("POST", "/v1/List", b'{"namespace": "tiles"}', c.auth):
    s.sendall(request)
    reply = HTTPResponse(s)
    reply.begin()
    codes.append(reply.status)
    reply.read(reply.length or 0)
assert codes[0] == 200
verdict(codes[1] == 200, f"two good requests got {codes}")
