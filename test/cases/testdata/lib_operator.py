"""Shared by the cases about the operator's tools."""

import sys

SMALL = ["--table-memory", "256MiB"]
CONTROL = "control" in sys.argv


def at(c, n):
    return ["--endpoint", "https://" + c.addr(n)]


def line(text, word):
    return next((row.split(None, 1)[1] for row in text.splitlines() if row.startswith(word)), None)
