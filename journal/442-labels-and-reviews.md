# 442. Labels, reviews and protected namespaces

**The problem.** Nothing recorded which job made a version, and a file that was written after a branch was reviewed was merged with it.

**Labels are a list of `KEY=VALUE`.** A map would read better in JSON, but it is encoded in another order on each replica, and a waiting
commit's options lie in a row. The libraries show a map. A commit without labels has no such field, in its entry or its row. `log --label`
goes through the log's pages, and has no index, which every commit would pay for.

**A branch's state is a digest of what its row already has:** its ID, its last write of a file, and the sums by which an idempotency key
compares its files and deletions. So no write pays for it. It leaves the head out, or no merge would ever pass in a busy namespace. The dry
run reads the state before and after its diff.

**Protection is decided in the log.** The setting is there, and the caller's rights are in the map. So the gateway marks an admin's commit,
which adds 3 bytes to it, and the log refuses any that is unmarked. To have the gateway refuse would let one that had not yet heard of the
setting commit. The check follows the idempotency key, so a job from before the protection is still replayed. A writer is refused only at its
commit, after its upload.

| with | what happens |
| --- | --- |
| expiry | Labels go with their version, and stay with one that a snapshot keeps. |
| branches and transactions | Labels belong to the commit, and a write into one refuses them. A refused merge leaves its branch open. |
| a repeated request | An idempotency key does not compare labels, as it does not compare messages. A merge that is repeated with its state is replayed. |
| a copy | `varve cp` and fsspec's `cp` between namespaces record their source. Within `fs.transaction` they do not, since its labels are the caller's. |
| a name that is used again | Another branch of the name has another state. |
| quotas, a full disk | Labels are bounded, and count as a message does. |
| limited access keys | A folder's key sees only its own labels, and cannot filter by any. |
| mirrors | A mirror says that it takes labels, and is otherwise refused a version or snapshot that has some. Protection comes with the promotion. |
| backup and recovery | All of it is in the rows. |
| a mixed cluster | Gateways refuse labels, states and protection below level 3. |
