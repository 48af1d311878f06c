"""Shared by the cases about the operator's tools."""

import json
import os
import sys

from lib import groups, until

OLD = os.path.abspath(".tools/old/f68191e/varve")
SMALL = ["--table-memory", "256MiB"]
CONTROL = "control" in sys.argv


def api(c, via, method, body, timeout=30):
    """The JSON answer. An error, or no answer at all, has the key "error"."""
    try:
        return json.loads(c.http(via, "POST", "/v1/" + method, json.dumps(body), timeout)[1])
    except (OSError, ValueError) as e:
        return {"error": {"code": "unknown", "message": repr(e)}}


def at(c, n):
    return ["--endpoint", "https://" + c.addr(n)]


def marked_down(c, via, nodes):
    return {n["name"] for n in c.js("status", *at(c, via)).get("nodes", []) if not n["up"]} >= set(nodes)


def line(text, word):
    return next((row.split(None, 1)[1] for row in text.splitlines() if row.startswith(word)), None)


def lose(c, ns, count):
    """Kills some of a namespace's replicas, and recovers the root if that needs it. Returns them, and a node that lives."""
    dead = groups(c)[ns][:count]
    c.kill(*dead)
    via = c.alive()[-1]
    if until(lambda: marked_down(c, via, dead), 15) is None:
        c.show("root", "recover", "--token-file", c.token, "--yes", "--force")
    return dead, via
