# Bug. A right that was meant for a deleted namespace opened its successor

**How it showed.** The name changes hands, and the new namespace is public, or open to a key of the old one (P62):

- `SetPublic` was applied and its reply lost. The retry was told that its `seen_epoch` was old, and the Go client asked again with the new one. So did `UpdateKey`. That also gave back a right that another admin had just taken away.
- `ns create --public` opened whichever namespace had the name at its second request.
- `CreateKey` and `UpdateKey` ignored the namespace's ID, and a late `UpdateKey` passed because a deletion moves the epochs only of keys that had a right there.
- `SetPublic` checked the ID, and the caller's right, in other maps than the one that its command was made from. That mattered only with a `seen_epoch` from the future.

**Fix.** ID and right are checked against the map from which the command is made. The command has that map's epoch, and the root refuses it if a namespace that it gives a right in has been deleted since. Such a deletion also makes a `seen_epoch` old.
The client takes no new epoch once an attempt that had one is in doubt, and ends in `unknown`. `ns create` names the ID that it has created.

Settings, retention, snapshots and deletion are decided in the namespace's own log, under its ID, and needed no change.

**Tests.** `internal/doors/access/successor_test.go` and `internal/cli/rights_successor_test.go`.

**Cost.** A new field in the root's commands, `seen_epoch`; an entry without it applies as before. A change of rights whose reply is lost while another change is made to the same key ends in `unknown`. All public namespaces share one key.

## Attacked

The rights held. Four siblings were reproduced, and are fixed:

- `DrainNode` was asked again with a new epoch after a lost reply, and so undid another operator's later order. It now ends in `unknown`, as a change of rights does.
- `ns set --public` with other settings could open one namespace and change its successor. The reply to `SetPublic` now names the namespace, as that to a read does.
- `UpdateNamespace` could answer with the description of a successor, both at the gateway and in the Go client after `Settle`. Each now compares the ID.

**Tests.** `internal/cli/second_steps_test.go`, and `TestChangedSettingsAreNotReadBackFromASuccessor`.

**Cost.** A drain whose attempt gets no answer, while the state of that node changes in another way, as by a crash, ends in `unknown`.
