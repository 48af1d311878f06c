"""Jobs at the S3 door. They write to and read from the same paths as the others, so one model judges both doors."""
import base64
import hashlib
import hmac
import re
import time
import urllib.parse
from functools import partial
from xml.etree import ElementTree

from cluster import together, tries
from load import Job
from model import MIB, content, digest
from wire import DOUBT, NO_ANSWER, now

UPLOAD_LIFE = 10  # without a part, under `varve dev`
quote = partial(urllib.parse.quote, safe="")


def sign(key, verb, host, path, query, headers, body):
    """Adds a signature of version 4 to the headers. `query` is in its canonical form."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{stamp[:8]}/us-east-1/s3/aws4_request"
    headers = {"host": host, "x-amz-date": stamp, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), **headers}
    names = sorted(headers)
    request = "\n".join([verb, path, query, *(f"{name}:{headers[name]}" for name in names), "", ";".join(names), headers["x-amz-content-sha256"]])
    secret = f"AWS4{key['secret_key']}".encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        secret = hmac.digest(secret, part.encode(), "sha256")
    return headers | {"authorization": f"AWS4-HMAC-SHA256 Credential={key['access_key']}/{scope}, SignedHeaders={';'.join(names)}, Signature={secret.hex()}"}


def version_of(headers, namespace_id):
    """What a transaction has written itself has none. Nor has an ID that is malformed, or bound to any other namespace."""
    found = re.fullmatch(rf"v(\d+)(_{namespace_id})?", headers.get("X-Amz-Version-Id", ""))
    return int(found[1]) if found else 0


class S3Job(Job):
    def s3(self, verb, ref, path, query=None, body=b"", headers=None, sent=None, timeout=None):
        """`sent` goes out in place of the body that was signed."""
        path = f"/{self.ns}{ref and '--' + ref}{path and '/' + path}"
        query = "&".join(f"{name}={quote(str(value))}" for name, value in sorted((query or {}).items()))
        headers = headers or {}
        if self.key:
            headers = sign(self.key, verb, f"127.0.0.1:{self.node.port}", path, query, headers, body)
        return self.http(verb, path + (query and "?" + query), body if sent is None else sent, headers, timeout, with_key=False)

    def get(self, ref, path, size=0):
        span = sorted(self.rng.choices(range(size), k=2)) if size and self.rng.random() < .3 else []
        call, reply = self.s3("GET", ref, path, headers=span and {"range": "bytes=%d-%d" % tuple(span)})
        got = reply and [version_of(reply[0], self.run.ids[self.ns]), digest(self.ns, reply[1])]
        return self.note("get", ref, call, path=path, span=span, got=got, at=reply and int(reply[0]["Varve-At"]), etag=reply and reply[0]["ETag"], via="P67")

    def list_objects(self, ref):
        query, pages, sizes = {"list-type": 2, "prefix": "d/", "max-keys": self.rng.choice([3, 1000])}, [], {}
        while not pages or query["continuation-token"]:
            call, reply = self.s3("GET", ref, "", query)
            if not reply:
                return None if pages else self.note("sizes", ref, call, via="P69")
            page = ElementTree.fromstring(reply[1])
            pages.append((call["t0"], int(reply[0]["Varve-At"])))
            sizes |= {entry.findtext("{*}Key"): int(entry.findtext("{*}Size")) for entry in page.iterfind("{*}Contents")}
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")
        self.at = pages[0][1]
        return self.note("sizes", ref, call, t0=pages[0][0], pages=len(pages) > 1, at=self.at, last_at=pages[-1][1], got=sizes, via="P69")

    def put_object(self, write, headers=None, **more):
        _, path, token = write["ops"][0]
        call, reply = self.s3("PUT", "", path, body=content(token), headers=headers, **more)
        if reply:
            self.run.observe("P72", "an ETag is the MD5", reply[0]["ETag"] == f'"{hashlib.md5(content(token)).hexdigest()}"', [True], write["id"])
        return self.tried(write, call, reply and {"version": version_of(reply[0], self.run.ids[self.ns]), "replayed": False})

    def plan_object(self, path, **more):
        """A PUT writes one file, and so no z/<id>. It is known in the end by its bytes."""
        write = self.plan(["put", path, self.fresh()], message="", **{"via": "P67"} | more)
        write["ops"].pop()
        return write

    def stage(self, ref, op):
        return self.s3("PUT", ref, op[1], body=content(op[2]))[0] if op[1].startswith("d/") else super().stage(ref, op)

    def token(self, duplicates=0):
        return self.fresh()

    def reader(self):
        draw, old = self.rng.random(), f"v{max(0, self.at - int(self.rng.expovariate(1 / 8)))}"
        if draw < .6:
            self.get("" if draw < .4 else old, self.path())
        else:
            self.list_objects("" if draw < .9 else old)

    def writer(self):
        """Only in a namespace that keeps every version."""
        draw, path = self.rng.random(), self.path()
        if draw < .4:
            self.put_object(self.plan_object(path), timeout=self.rng.choice([None, None, .01]))
        elif draw < .8 and (seen := self.get("", path))["code"] in ("ok", "not_found"):  # three race on one condition
            header = {"if-match": seen["etag"]} if seen["got"] else {"if-none-match": "*"}
            cond = {"if_object": seen["got"] or [0, None], "via": "P68"}
            together(*[partial(self.fork().put_object, self.plan_object(path, **cond), header) for _ in range(3)])
        elif draw < .9:
            self.spoil(self.plan_object(path, cut_short=True, via="P70"))
        else:
            ref = self.rng.choice(["cited", "v1"])
            self.expect("P69", "a snapshot or a version takes no write", self.s3("PUT", ref, "d/0", body=b"x")[0], "invalid", "denied")

    def spoil(self, write):
        data, draw = content(write["ops"][0][2]), self.rng.randrange(3)

        def cut():
            yield data[:-1]
            raise ConnectionAbortedError
        if draw == 0:
            self.put_object(write, sent=data[:-1] + bytes([data[-1] ^ 1]))
        elif draw == 1:
            self.put_object(write, {"content-md5": base64.b64encode(bytes(16)).decode()})
        else:
            self.put_object(write, {"content-length": str(len(data))}, sent=cut())

    def multipart(self):
        """Sends a part twice, completes the upload at two gateways at once, reads it, and races to delete it."""
        path, parts, tags = f"m{next(self.run.serial)}", {}, {}
        if not (reply := self.s3("POST", "", path, {"uploads": ""})[1]):
            return
        upload = {"uploadId": ElementTree.fromstring(reply[1]).findtext("{*}UploadId")}
        for number, size in [(2, 70000), (1, 5 * MIB), (2, 300000)]:
            parts[number] = content(f"{self.rng.random()}:{size}")
            if not (reply := self.fork().s3("PUT", "", path, upload | {"partNumber": number}, parts[number])[1]):
                return
            tags[number] = reply[0]["ETag"]
        self.expect("P71", "an upload is not seen before it is complete", self.s3("GET", "", path)[0], "not_found")
        listed = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{tags[number]}</ETag></Part>" for number in (1, 2))
        body = f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()
        calls = [call for call, _ in together(*[partial(self.fork().s3, "POST", "", path, upload, body) for _ in range(2)])]
        codes, (call, reply) = {call["code"] for call in calls}, self.fork().s3("GET", "", path)
        allowed = ["ok"] if "ok" in codes else ["ok", "not_found"] if codes & {"unknown", "lost"} else ["not_found"]
        self.expect("P71", "an upload is there if it was completed, and only then", call | {"completions": calls}, *allowed)
        if reply:
            self.run.observe("P71", "an object is its parts as they were last sent", reply[1] == parts[1] + parts[2], [True], path)
            if log := self.rpc("Log", path=path)[1]:
                self.run.observe("P71", "to complete an upload is one commit", len(log["entries"]), [1], [path, calls])
            delete = {"headers": {"if-match": reply[0]["ETag"]}}
            codes = [call["code"] for call, _ in together(*[partial(self.fork().s3, "DELETE", "", path, **delete) for _ in range(3)])]
            winners = [0, 1] if NO_ANSWER & set(codes) else [1]
            self.run.observe("P68", "of several deletes on one ETag, one wins", codes.count("ok"), winners, [path, codes])
        self.s3("DELETE", "", path)

    def as_sdk(self, verb, path, query=None, body=b"", named=True, between=None):
        """Repeats a request until it is answered, and gives its first attempt little time. Returns every code, and the last reply."""
        headers, codes = {"amz-sdk-invocation-id": f"{self.rng.getrandbits(128):x}"} if named else {}, []
        for _ in tries(60):
            call, reply = self.s3(verb, "", path, query, body, headers, timeout=10 if codes else self.rng.choice([.03, .1, 10]))
            codes.append(call["code"])
            if between and len(codes) == 1:
                between()  # It is then repeated even if it was answered, as if that reply had been lost.
            elif call["code"] not in NO_ANSWER:
                break
        return codes, reply

    def bytes_of(self, path):
        codes, reply = self.as_sdk("GET", path)
        return reply[1] if reply else codes[-1]

    def overtaken(self, promise, verb, path, query, body, made, named=True):
        """Once a write is seen to have been applied, another comes over it, which no repeat of the first may undo."""
        later, other, seen = content(f"{self.rng.random()}:100"), self.fork(), []

        def overtake():
            seen.append(other.bytes_of(path) == made and other.as_sdk("PUT", path, body=later)[0][-1])
        codes, _ = self.as_sdk(verb, path, query, body, named, overtake)
        if not {got := self.bytes_of(path), codes[-1], seen[0]} & NO_ANSWER:
            right = got == (later if seen[0] else made if codes[-1] == "ok" else "not_found")
            self.run.observe(promise, "a repeated S3 write is applied once, and undoes no other", right, [True], [path, codes, seen, str(got[:40])])
        if seen[0] and codes[-1] not in NO_ANSWER:
            self.run.observe(promise, "the repeat of an S3 write that was seen to be applied succeeds", codes[-1], ["ok"], [path, codes, seen])
        return codes

    def repeater(self):
        path, data = f"r{next(self.run.serial)}", content(f"{self.rng.random()}:{self.rng.choice([3000, 300000])}")
        self.overtaken("P67", "PUT", path, None, data, data)
        if self.bytes_of(path) not in NO_ANSWER | {"not_found"}:
            self.overtaken("P67", "DELETE", path, None, b"", "not_found")
        self.s3("DELETE", "", path)

    def completer(self):
        """Completes an upload until it is answered, with no ID of an SDK's, while another may abort it."""
        path, data = f"c{next(self.run.serial)}", content(f"{self.rng.random()}:{self.rng.choice([3000, 300000])}")
        if not (reply := self.s3("POST", "", path, {"uploads": ""})[1]):
            return
        upload = {"uploadId": ElementTree.fromstring(reply[1]).findtext("{*}UploadId")}
        renewed = now()
        if not (reply := self.as_sdk("PUT", path, upload | {"partNumber": 1}, data)[1]):
            return
        body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{reply[0]['ETag']}</ETag></Part></CompleteMultipartUpload>".encode()
        abort = (lambda: self.fork().as_sdk("DELETE", path, upload)[0]) if self.rng.random() < .5 else list
        completions, aborts = together(lambda: self.overtaken("P71", "POST", path, upload, body, data, named=False), abort)
        if completions[-1] not in NO_ANSWER:
            ended = DOUBT & set(aborts) or now() - renewed > UPLOAD_LIFE  # That it then made no object is checked above.
            allowed = ["not_found"] if "ok" in aborts else ["ok", "not_found"] if ended and "ok" not in completions else ["ok"]
            self.run.observe("P71", "an upload is completed or aborted, and a repeat says which", completions[-1], allowed, [path, completions, aborts])
        self.s3("DELETE", "", path)
