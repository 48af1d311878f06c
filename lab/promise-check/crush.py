"""One process of a crush: `crush.py CONFIG SECONDS FOLDER URL` sends one gateway more conditional commits than it can serve, and prints their outcomes.

Python cannot send small ones fast enough for that. So the commits grow until the first is refused.
"""
import functools
import json
import sys
import threading
import time

import wire
from cluster import together

THREADS, MOST_PATHS = 200, 512
refused, paths = threading.Event(), [1]


def grow(until):
    while paths[0] < MOST_PATHS and wire.now() < until and not refused.wait(1):
        paths[0] *= 2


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
            refused.set()
            time.sleep(call.get("retry_after_ms", 0) / 1000)
    return calls


if __name__ == "__main__":
    end = wire.now() + float(sys.argv[2])
    jobs = [functools.partial(crush, json.loads(sys.argv[1]), end, f"{sys.argv[3]}/{i}", sys.argv[4]) for i in range(THREADS)]
    print(json.dumps([call for calls in together(functools.partial(grow, end), *jobs)[1:] for call in calls]))
