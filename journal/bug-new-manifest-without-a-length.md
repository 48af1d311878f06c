# New bug. A manifest that breaks off can look whole

**How it showed.** By looking at every reply that can fail after it has begun. Files have a `Content-Length` at the native, lean and S3 doors and in the console, and no byte is sent before it is verified, so a reply that breaks off
always falls short. The console's manifest had none. Under HTTP/1.0, which proxies often speak, such a reply ends with its connection, and a part cannot be told from the whole.

**Fix.** The console measures the manifest first, and sends its length. A failure in that pass is now an error page.

**Test.** `TestAManifestSaysHowLongItIs`. It shows the missing length, and breaks no reply off.

**Cost.** A manifest's download lists the snapshot twice.
