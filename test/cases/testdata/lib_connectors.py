"""Shared by the cases of the Python library."""

import os
import sys

from lib import Cluster


def start(nodes=10, flags=()):
    """A cluster, and a client of it. fsspec and child processes find it too."""
    c = Cluster(nodes=nodes, flags=["--table-memory", "256MiB", *flags])
    os.environ["VARVE_CONFIG"] = c.cfg
    import varve

    return c, varve.Client()


def attempt(f):
    """What a call returns, or the exception that it raises."""
    try:
        return f()
    except Exception as e:
        return e


CONTROL = "control" in sys.argv
