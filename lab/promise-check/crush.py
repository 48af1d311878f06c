"""One process of a crush: `crush.py CONFIG SECONDS FOLDER URL` sends one gateway more conditional commits than it can serve, and prints their outcomes.

Python cannot send small ones fast enough for that. So the commits grow until more than a stray few are refused.
"""
import functools
import json
import sys
import time

import wire
from cluster import together

THREADS, MOST_PATHS, ENTRY_PATHS, STRAY = 200, 512, 1000, 50
refusals, paths = [], [1]


def grow(until):
    time.sleep(1)
    while paths[0] < MOST_PATHS and wire.now() < until and len(refusals) < STRAY:
        paths[0] *= 2
        time.sleep(1)
    # An idle machine may apply those about as fast as Python sends them, and to serve them all is no breach.
    time.sleep(3)
    if not refusals:
        paths[0] = ENTRY_PATHS  # A larger one would be staged, which is another matter.


def crush(config, until, folder, url):
    """Nobody else writes this folder. So until a call ends in doubt, a conflict means that one which was refused has been applied."""
    version, calls = 0, []
    while wire.now() < until and not (calls and calls[-1]["code"] in wire.DOUBT):
        changes = [{"path": f"{folder}/{i}", "put": {"content": ""}} for i in range(paths[0])]
        changes[0]["if_version"] = version
        call, reply = wire.call(config, url + "/v1/Commit", "POST", json.dumps({"namespace": "hot", "changes": changes}).encode(), timeout=75)
        calls.append(call | {"paths": len(changes)})
        if reply:
            version = int(json.loads(reply[1])["version"])
        elif call["code"] == "overloaded":
            refusals.append(call)
            time.sleep(call.get("retry_after_ms", 0) / 1000)
    return calls


if __name__ == "__main__":
    end = wire.now() + float(sys.argv[2])
    jobs = [functools.partial(crush, json.loads(sys.argv[1]), end, f"{sys.argv[3]}/{i}", sys.argv[4]) for i in range(THREADS)]
    print(json.dumps([call for calls in together(functools.partial(grow, end), *jobs)[1:] for call in calls]))
