# `null` in a node's settings was a name

Found by: an independent tester (a model) of the files that users type, at 120cca21.

**How it showed.** Five nodes had `machine: null`, as a template writes for what is not set. Two became disks of a machine named "null", the others could not join, and health was `ok`.

**Cause.** The reader kept each scalar's text, so that the zone `010` stays that, and never looked at its tag.

**Fix.** A null is a setting that is not set. The other places where the file and the node disagreed were found by reading:

| the file has | before | now |
| --- | --- | --- |
| an alias of a value | refused | that value |
| a second document, a null key, a null in a list | dropped in silence | refused |
| a list for a setting that takes one value | joined with commas into one name | refused |
| a tag, such as `!env ZONE` | the text "ZONE" | refused |
| `roles: []` | all roles | refused |

A node that has joined as the machine "null" stays that, since a node keeps its machine when none is given.

**Tests.** `TestASettingMeansWhatYAMLSays`, `TestSettingsThatMakeNoSenseAreRefusedByName`.
