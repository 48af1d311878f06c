# Shown at de1d3e55 by an independent tester (a model) of public bug reports.
"""R91, R88, P21: metadata comes back as it was put, boto3 works unchanged, and an error is true.

Trigger: boto3 puts an object with a tab in a value of its metadata, which HTTP allows. No fault. The answer is 403
SignatureDoesNotMatch, "check your key".

Cause: botocore makes one space of any run of white space in a header that it signs. versitygw's signer, which
internal/doors/s3/signature.go `checkHeaderSignature` calls, does that only for spaces. "control" has two spaces in place of
the tab."""

from lib import verdict
from lib_reports import CONTROL, attempt, boto, start

c = start()
s3 = boto(c)
metadata = {"columns": "site  depth" if CONTROL else "site\tdepth"}
got = attempt(
    lambda: (
        s3.put_object(Bucket="lab", Key="a.tsv", Body=b"north\t3\n", Metadata=metadata),
        s3.head_object(Bucket="lab", Key="a.tsv")["Metadata"],
    )[1]
)
verdict(got == metadata, f"the put and a HEAD gave {got}")
