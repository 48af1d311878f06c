"""use_crt.py BUCKET FOLDER KEY...: downloads objects with AWS's CRT, as Mountpoint and PyTorch's S3 connector do."""

import os
import sys
from pathlib import Path
from urllib.parse import urlsplit

from awscrt import auth, http, s3

bucket, folder, *keys = sys.argv[1:]
provider = auth.AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
signing = s3.create_default_s3_signing_config(region="us-east-1", credential_provider=provider)
client = s3.S3Client(region="us-east-1", signing_config=signing, tls_mode=s3.S3RequestTlsMode.DISABLED)
host = urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc
for key in keys:
    request = http.HttpRequest("GET", f"/{bucket}/{key}", http.HttpHeaders([("Host", host)]))
    download = client.make_request(type=s3.S3RequestType.GET_OBJECT, request=request, recv_filepath=str(Path(folder, key)))
    download.finished_future.result(60)
