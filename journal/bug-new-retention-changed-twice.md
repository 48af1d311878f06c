# Bug. Two changes of retention at once lost versions unasked

**How it showed.** A namespace keeps 10 versions. One user runs `ns set --keep-versions 0`, to keep all, while another adds `--keep-for 1h`. Neither shortens what is kept, so neither is asked.
Together they keep one hour, and the older versions expire. A question that stood open had the same gap: the user agreed to one retention and got another.

**Cause.** `ns set` judged its change by the settings that it had seen, and the log applied it to those that were there by then.

**Fix.** Without `--yes` it sends the retention that it saw (`if_retention`), and the log answers `conflict` if that has changed. The Go client has `UpdateNamespaceIf` for that.

**Test.** `TestRetentionIsNotShortenedUnaskedByTwoChangesAtOnce` failed without the fix.

**Cost.** A new field in the API and in the log, of format 4; entries without it apply as before. Of two such commands at once, one must be repeated.
A node of an older format refuses the field as `invalid`, and `if_no_history` too, so there the new `ns set` and `ns rm` need `--yes` (tried against 8a9f8f0).

**A retention of over 292 years.** The Go client wrapped such a time round, as the API or Python can set it: 1,000 years became less than nothing, and 600 about 15. So `ns show` was wrong, `ns set` judged by the wrong time,
and its condition could never hold. The client now reads it as the longest `Duration`, and the condition takes all such times for one. `TestARetentionThatIsTooLongForADurationCanBeChanged` failed without that.
