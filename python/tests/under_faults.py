"""Writes and reads until its input ends, while test/python breaks nodes. Then it holds every answer against the log."""

import itertools
import random
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import varve

NAMESPACE, WRITERS = "under-faults", 6
client, stop = varve.Client(), threading.Event()


def content(name, turn):
    return random.Random(name).randbytes(1_200_000 if turn % 8 == 1 else 1000)


def write(name, turn):
    if turn % 4:
        return client.put(f"{NAMESPACE}/{name}", content(name, turn), message=name).version
    with client.transaction(NAMESPACE, message=name, ttl=60) as txn:
        txn.put(name, content(name, turn))
    return txn.version


def work(writer):
    answers = {}
    for turn in itertools.count():
        name = f"{writer}/{turn}"
        try:
            answers[name] = write(name, turn)
            print("committed", flush=True)
            assert client.read(f"{NAMESPACE}/{name}") == content(name, turn), name
        except (varve.Unavailable, varve.Overloaded, varve.Unknown) as error:
            answers.setdefault(name, error.code)
        if stop.wait(0.03):
            return answers


client.create_namespace(NAMESPACE, protection="replicated")
with ThreadPoolExecutor(WRITERS) as pool:
    results = pool.map(work, range(WRITERS))
    sys.stdin.read()
    stop.set()
    answers = {name: answer for result in results for name, answer in result.items()}

log = list(client.log(NAMESPACE))
versions = {entry.message: entry.version for entry in log}
assert len(versions) == len(log), "a write was applied twice"
for name, answer in answers.items():
    assert answer == "unknown" or versions.get(name) == (answer if isinstance(answer, int) else None), (name, answer)
print(dict(Counter("applied" if isinstance(answer, int) else answer for answer in answers.values())), file=sys.stderr)
