"""Where an example writes."""

import os
import sys

import varve

RUN = os.urandom(4).hex()
FOLDER = f"examples/{RUN}"


def namespace() -> str:
    """Returns the namespace that the command line names, or else a new one."""
    return sys.argv[1] if len(sys.argv) > 1 else varve.Client().create_namespace(f"example-{RUN}").name
