# 110. Text as people save it

A token file with a byte order mark was another token, and `varve config` wrote a useless key with exit 0. With a mark in a manifest, `verify` called a sound file damaged.

Tokens, configs, settings, manifests and certificates now go through `textfile`, which is `x/text`'s `BOMOverride` and one replacement of line ends. Bytes without a mark are not checked as UTF-8, since a token may be binary.

The manifest had a second fault: its parser took any word for a hash, so whatever stuck to one was blamed on the data. Trying about 60 variants of the four kinds of file then showed three more, all in manifests:
trailing spaces changed the digest, a line of spaces was refused, and an empty file blamed every file of the copy. The digest is now of the lines as Varve writes them.

## A cluster that has the mark in its token

Its authority and every secret follow from the marked bytes. To strip the mark at an upgrade would end every lab's key.

| option | why not |
| --- | --- |
| Refuse a marked token | Such a cluster would not start. |
| Never strip it | The bug stays. |
| Go by the directory's `ca.pem` alone | A node on a new disk has none, and could never join. |
| Also ask the cluster once, at the start | After a power cut there may be nobody to ask yet. |
| Accept both authorities | Two kinds of certificate and secret for ever, in every handshake. |

**Chosen:** a directory that has run with the marked token keeps it, and warns. Any other node starts with the clean one, asks its `--join` addresses until a member answers, and starts again if they have the marked one.
`config` and `init` ask their endpoints. A file without a mark takes none of these paths.
