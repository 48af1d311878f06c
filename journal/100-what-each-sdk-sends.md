# 100. What each SDK sends

The door had been tried with boto3, the AWS command line and rclone. Other clients, and their public bug reports, showed seven more differences from S3.
`test/s3/dialects_test.go` has them. The SDKs for Java (1.12 and 2.31), TensorStore, s3fs, obstore and Arrow were then run by hand, and minio-go runs in that test.

## A bucket in the host's name

Most SDKs send `PUT /june/a.csv` to `tiles.HOST` unless they are told otherwise. The door ignored the host, so the object landed in a namespace `june`, if the key could write there.

| option | verdict |
| --- | --- |
| Serve the bucket in the host | The door must then know where the bucket ends and the gateway's name begins, and a wrong guess writes elsewhere again. Unsigned keys such as `metrics` or `v1/…` would also reach other doors. |
| Refuse every host that is not the node's own | It is exact, but stops every gateway behind a proxy that nobody has named to it. |
| Refuse a host that lies under an own name, or begins with a namespace that the caller sees | Chosen. Own names are the addresses, `--tls-host`, and those in the operator's certificate. |

What is left cannot be told from a proxy's name: a host that the gateway was never told of, with a bucket that it does not know or the caller cannot see. To refuse the unseen ones would tell strangers which names are taken.

## Names

The first kind of listing did not encode the prefix that it repeats, because boto3 does not decode it. But boto3 only shows it, while Java's first SDK decodes it and asks for the next page with the result. Under `t=00%3A00/` that page was empty, and the listing ended with success.
A search for the same kind found four more. `ListParts` took `encoding-type` and ignored it. `ListMultipartUploads` replaced characters that XML cannot hold. A `+` in a copy's source was a plus, where S3 reads a space. A `;` in a query was refused.

Two things stay. A space is given as `%20`, which both kinds of decoder read, where `+` suits only one. And a `+` in the path is a plus, since public URLs with one work today, and SDKs escape both characters.

## minio-go's trailer

It ends its checksum's line with LF CR LF. The library kept the LF in the value, and said `BadDigest`.
To replace those bytes in the stream could change an object that holds them. To follow the chunks' framing would be a second decoder.
Instead the door never reads more encoded bytes at a time than the object has left. Framing only adds bytes, so when none is left, all that remains is the trailer, and only that is mended.
Near the end this makes a few short reads: at worst one for each byte of a chunk's header.

## Smaller ones

- **`If-Match: ""`** is TensorStore's probe. The door refused it as empty, and the library would have dropped it from a PUT, so the door now reads the two headers itself. A header with no text at all is still refused.
- **A range of an empty object** gets 200 and no bytes, since no `Content-Range` can describe nothing. obstore refuses any answer to a range but 206, so no reply can give it the tail of an empty object; its plain read works. The native door does the same for a head or a tail, and keeps 416 beyond the end, because its libraries check the offset.
- **`?acl`** is how Java asks whether a bucket exists. A wholly fixed answer would call a public namespace private, so it has that one bit.
- **Version 2 signs parameters unescaped**, so a file's name could bring a second `response-…` parameter. [Earlier](bug-new-s3-presigned-urls.md) there were two narrow rules and a known hole. Now no such parameter is taken, and both rules are gone. The cost is that boto3 needs `signature_version="s3v4"` to name a download, which the refusal says.
