# Shown at de1d3e55 by an independent tester (a model) of Python and fsspec.
# It rests on a race or a load, so a run may miss.
"""docs/python.md: "Small requests go to the gateways that replies name for the namespace". It costs time, and gives no wrong
answer.

Replies say `Varve-Gateways: a:9400 +c:9400`, where + marks the standby. The library takes "+c" for a host's name, and ranks
it with the others. Some clients put it first, and ask the resolver for it. By the code, that call has no time-out, and each
failure also shuns every named gateway that the config does not list.

Cause: _gateways.py:83 does not strip the +.

"control" sets only_endpoints. The look-ups are noted, and failed as a resolver would, so none leaves the process."""

import dataclasses
import socket

from lib import verdict
from lib_connectors import CONTROL, start

c, direct = start()
import varve

direct.create_namespace("tiles")
asked, plainly = [], socket.getaddrinfo


def resolve(host, *rest, **options):
    if host == "127.0.0.1":
        return plainly(host, *rest, **options)
    asked.append(host)
    raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")


socket.getaddrinfo = resolve
for _i in range(200):
    with varve.Client(dataclasses.replace(direct.config, only_endpoints=CONTROL)) as client:
        for _ in range(3):
            client.put("tiles/a", b"data")
verdict(not asked, f"200 clients made {len(asked)} look-ups of names that are no host's: {set(asked)}")
