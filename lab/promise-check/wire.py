"""How a call reaches Varve, and what its answer means. All HTTP is in `send`."""
import base64
import functools
import http.client
import itertools
import json
import re
import ssl
import subprocess
import time
import urllib.parse

now = time.monotonic
DOUBT = {"unknown", "lost"}  # "lost" is no reply
REFUSALS = {"unavailable", "overloaded", "full"}
NO_ANSWER = DOUBT | REFUSALS | {"unsent"}  # "unsent" is no connection
EXITS = {"failed": 1, "invalid": 2, "conflict": 3, "not_found": 4, "unknown": 6, "denied": 7, "damaged": 8} | dict.fromkeys(REFUSALS, 5)
S3_CODES = {"InternalError": "unknown", "ObjectDamaged": "damaged", "SlowDown": "overloaded", "ServiceUnavailable": "unavailable"}
S3_STATUSES = {400: "invalid", 403: "denied", 404: "not_found", 405: "invalid", 409: "conflict", 410: "not_found", 412: "conflict", 507: "full"}
FLAGS = ("head", "settled", "stale_request", "in_progress", "retry_after_ms", "unheard_by")


@functools.cache
def trust(ca_file):
    return ssl.create_default_context(cafile=ca_file)


def send(config, url, verb, body, headers, timeout, connected, with_key=True):
    """Makes one attempt on a connection of its own, and returns (status, headers, body). `config` is cluster.json.

    `body` is None, bytes, or an iterator of bytes that may stall. `connected` is called before the first byte of the request goes out.
    """
    to = urllib.parse.urlsplit(url)
    if to.scheme == "https":
        link = http.client.HTTPSConnection(to.netloc, timeout=timeout, context=trust(config["ca_file"]))
    else:
        link = http.client.HTTPConnection(to.netloc, timeout=timeout)
    if with_key:
        headers = {"Authorization": "Basic " + base64.b64encode(f"{config['access_key']}:{config['secret_key']}".encode()).decode(), **headers}
    try:
        link.connect()
        connected()
        link.request(verb, to.path + (to.query and "?" + to.query), body, {"Connection": "close", **headers})
        reply = link.getresponse()
        return reply.status, reply.headers, reply.read()
    finally:
        link.close()


def call(config, url, verb, body=None, headers=None, timeout=90, with_key=True):
    """Returns the call as the record keeps it, and (headers, body) if it succeeded."""
    made, reply = {"t0": now(), "code": "unsent"}, None
    try:
        status, got, data = send(config, url, verb, body, headers or {}, timeout, lambda: made.update(code="lost", connected=now()), with_key)
        if "xml" in got.get("Content-Type", "") and b"<Error" in data[:200]:  # S3 may also fail after a 200
            name = re.search(rb"<Code>(\w+)", data)[1].decode()
            made.update(code=S3_CODES.get(name) or S3_STATUSES.get(status, name), message=data[data.index(b"<Code>"):][:300].decode(errors="replace"))
        elif status < 300:
            made["code"], reply = "ok", (got, data)
        elif "protobuf" in got.get("Content-Type", ""):
            error = fields(fields(data)[1])
            made.update(code="send_bytes" if error.get(9) else error[1].decode(), message=error[2].decode())
        else:
            error = json.loads(data)["error"]
            made.update({key: error[key] for key in FLAGS if error.get(key)}, code=error["code"], message=error["message"])
    except (OSError, http.client.HTTPException):
        pass
    except (ValueError, KeyError):
        made["code"] = "garbled"
    made["t1"] = now()
    return made, reply


def command(varve, *args, kill_after=None):
    """Runs the command line. Returns the call as the record keeps it, and the result if it succeeded."""
    made = {"t0": now()}
    try:
        done = subprocess.run([varve, *args, "--json"], capture_output=True, text=True, timeout=kill_after or 300)
    except subprocess.TimeoutExpired:
        return made | {"t1": now(), "code": "lost"}, None
    made.update(t1=now(), code="garbled", exit=done.returncode, **{"output": (done.stdout + done.stderr)[:2000]} if done.returncode == EXITS["damaged"] else {})
    try:
        result = json.loads(done.stdout)
        if not done.returncode:
            return made | {"code": "ok"}, result
        made.update({key: result["error"][key] for key in ("head", "message") if key in result["error"]})
        if EXITS.get(result["error"]["code"]) == done.returncode:
            made["code"] = result["error"]["code"]
    except (ValueError, KeyError):
        made["message"] = (done.stdout + done.stderr)[:400]
    return made, None


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    """Encodes a field of protobuf, which only a publish needs."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def fields(data):
    stream = iter(data)

    def number():
        byte = next(stream)
        return byte if byte < 128 else byte & 127 | number() << 7
    return {tag >> 3: number() if tag & 7 == 0 else bytes(itertools.islice(stream, number())) for tag in stream}


def is_pending(call):
    """Whether a removal has been applied, and only waits for a replica to hear of it."""
    return call["code"] == "unknown" and call.get("message", "").startswith("pending: ")
