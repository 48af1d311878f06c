# Shown at de1d3e55 by an independent tester (a model) of the doors.
# It rests on a race or a load, so a run may miss.
"""P35, P79, R100: no call hangs, and a gateway may stand behind a proxy or a load balancer (--tls-host, --plain-http,
docs/limits.md).

Trigger: `varve put` of a file of two blocks or more (32 MiB and up) through Debian 12's nginx (1.22), with no fault. Cause:
each piece is sent with `Prefer: processing` (client/upload.go:127), and the gateway answers `102 Processing` once it has the
body (internal/doors/api/hold.go:26), even to nginx's HTTP/1.0, which HTTP forbids. That nginx takes the 102 for the final
reply, and frames the true one as its body. The client waits 20 to 40 s for each piece, and then asks Settle, or gives up with
exit 5. "control" has the same nginx drop the Prefer header. Needs nginx in the PATH or at .tools/nginx."""

import json
import os
import shutil
import subprocess
import time

from lib import Cluster, verdict
from lib_doors import CONTROL, SMALL, admin, create

nginx = shutil.which("nginx") or os.path.abspath(".tools/nginx")
assert os.path.exists(nginx), "this case needs nginx"
c = Cluster(4, SMALL)
create(c, "tiles")
d, port = c.dir, c.port + 50
folders = "".join(f"{x}_temp_path {d}/{x};" for x in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
open(
    d + "/nginx.conf", "w"
).write(f"""daemon off; master_process off; user root; pid {d}/nginx.pid; error_log {d}/nginx.err; events {{}}
http {{ client_max_body_size 0; access_log {d}/nginx.log; {folders}
  upstream varve {{ server {c.addr("n1")}; keepalive 8; }}
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://varve; proxy_http_version 1.1;
    proxy_set_header Connection ""; {'proxy_set_header Prefer "";' if CONTROL else ""} }} }} }}""")
c.others.append(subprocess.Popen([nginx, "-e", d + "/nginx.err", "-p", d, "-c", d + "/nginx.conf"]))
time.sleep(1)
json.dump(
    {k: v for k, v in admin(c).items() if k != "ca_file"} | {"endpoints": [f"http://127.0.0.1:{port}"]},
    open(d + "/proxy.json", "w"),
)
open(d + "/file", "wb").write(os.urandom(100 << 20))
began = time.time()
try:
    ended = "exit " + str(c.show("put", d + "/file", "varve://tiles/file", cfg=d + "/proxy.json", timeout=150).returncode)
except subprocess.TimeoutExpired:
    ended = "no end"
took = time.time() - began
verdict(ended == "exit 0" and took < 20, f"a put of 100 MiB through nginx came to {ended} in {took:.0f} s")
