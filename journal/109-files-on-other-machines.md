# 109. Links, names and types on other machines

## Links that lead out

`put -r` of a model cache published 20 bytes of `../../blobs/…` for each file of weights, and `verify` passed.

| option | why not |
| --- | --- |
| Follow such links by default | It publishes files from outside the folder unasked, such as a link to a credential. |
| Warn | A job's exit status is all that is read. |
| Judge a link by its text | `up/../x` leaves the folder if `up` is a link to its top, and `down/../../x` stays inside if `down` leads two levels down. |

**Chosen:** refuse, and name `--follow-links` and `--keep-links`. `os.Root` resolves the link as the system does. An absolute link counts as leading out even if it points inside, since in a copy it would not.
So does one whose target a glob leaves out. The text decides only for a link that dangles.

## Two names, one file

Into a folder that ignores case, `img.tif` replaced `IMG.tif`, and the command said "verified".

| option | why not |
| --- | --- |
| Refuse all names that differ only in case | Most downloads go to file systems that keep them apart. |
| Probe the top folder once | ext4 and Windows decide folder by folder, and each system folds other letters. |
| Compare inodes | Hard links share one, and FUSE and network mounts may invent one for each spelling. |
| Probe in a temporary folder | It leaves more behind after a kill. |

**Chosen:** a generous fold finds suspects, and for each pair an empty file with one spelling is looked up by the other, in the very folder. A download without suspects makes no further system call, and keeps one map entry for each file.
Two folders that become one are no error, unless files in them meet. A dry run writes nothing, and so cannot tell.

## Types

Only the command line guessed a type, so a folder that Python uploaded again was all `modified`.

| option | why not |
| --- | --- |
| The machine's table | It differs between machines, and an idempotency key compares the type. |
| The gateway guesses | It would change what S3 and plain HTTP store, and a copy could not keep "no type". |
| Nobody stores a guess, and readers derive it | All that the command line has stored would differ from the same files put again. |

**Chosen:** the command line's table, unchanged, in both libraries, which are tested against one file of cases. A library's job that repeats a key from before this change now sends other types, and is refused unless it asks for none.
A diff keeps the kind `modified`, on which programs switch, and adds `same_bytes`.
