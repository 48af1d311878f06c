# Shown at de1d3e55 by an independent tester (a model) of public bug reports.
# It rests on a race or a load, so a run may miss.
"""P21 (no `invalid` for a good request), P67, R88: a pause may cost time, but never a right answer.

Trigger: a job is suspended for 65 s in the middle of an upload, as by Ctrl-Z, a laptop's sleep or a batch scheduler. Its
gateway rightly gives the request up, but calls it `invalid`, which at the S3 door is 400 InvalidArgument. boto3 and the AWS
command line do not try that again, and fail the whole upload. `varve put --send-all` sometimes exits 2, as for a wrong
argument. S3's code for this is RequestTimeout, which AWS's SDKs retry.

Cause: internal/doors/patient/patient.go `ReadFailure` makes errs.Invalid of a read deadline, and internal/doors/s3/reply.go
`translate` makes InvalidArgument of that. "control" suspends the jobs for 20 s."""

import os
import re
import signal
import subprocess
import sys
import time

from lib import VARVE, say, until, verdict
from lib_reports import CONTROL, MiB, start

c = start()
local = c.dir + "/big"
data = os.urandom(150 * MiB)
open(local, "wb").write(data)


def sent(pid):
    sockets = subprocess.run(["ss", "-tnpi"], capture_output=True, text=True).stdout.replace("\n\t", " ").splitlines()
    return sum(int(m[1]) for s in sockets if f"pid={pid}," in s and (m := re.search(r"bytes_sent:(\d+)", s)))


def suspended(*command):
    p = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
    c.others.append(p)
    assert until(lambda: sent(p.pid) > 3 * MiB, 60, 0.001) is not None
    p.send_signal(signal.SIGSTOP)
    return p


s3 = (
    f"import boto3; s3 = boto3.client('s3', endpoint_url='{c.url}', region_name='us-east-1', "
    f"aws_access_key_id='{c.key}', aws_secret_access_key='{c.secret}'); "
)
jobs = {
    "parts": suspended(sys.executable, "-c", s3 + f"s3.upload_file('{local}', 'lab', 'parts')"),
    "whole": suspended(sys.executable, "-c", s3 + f"s3.put_object(Bucket='lab', Key='whole', Body=open('{local}', 'rb'))"),
    "native": suspended(VARVE, "put", "--send-all", local, "varve://lab/native"),
}
time.sleep(20 if CONTROL else 65)
for p in jobs.values():
    p.send_signal(signal.SIGCONT)
failed = []
for name, p in jobs.items():
    said = p.communicate(timeout=100)[0].strip().splitlines()
    say(name, "exit", p.returncode, said[-1:])
    if p.returncode or c.must("cat", f"varve://lab/{name}", input=b"") != data:
        failed.append(name)
verdict(not failed, f"{len(failed)} of 3 good uploads failed after the pause: {failed}")
