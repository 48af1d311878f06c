# A mirror lost its history once its source's retention was raised

**How it showed.** By review. A mirror that keeps a year stops, since its source has let versions expire. The operator then has the source keep
everything, and starts the mirror again. It skipped, and so let all its versions expire that no snapshot kept.

**Cause.** The skip was allowed if the mirror's retention was no longer than the source's. But the versions had expired by earlier settings.

**Fix.** It goes by the versions. Enough must follow the mirror's head to fill its count, and the source must name a later one for the moment at
which the mirror's age limit lies. The advice in the error also lacked the flags that a thinned mirror needs.

**Test.** `TestARetentionThatIsRaisedAtTheSourceTooLateCostsTheMirrorNoHistory`.

**Thinning** was at first still compared by the settings alone. If the source's was turned on too late, a skip dropped the hours' and days' last versions that the
mirror's expiry had yet to pass. Now the source must name a version for the end of each hour or day that one of those outlasted, if the mirror's settings
still cover it. Nobody knows when the mirror's head was replaced, so it counts as standing until now. The test is
`TestThinningThatIsTurnedOnAtTheSourceTooLateCostsTheMirrorNoHistory`.

**That was still wrong.** Only whole hours and days were asked for, but a version's age counts from when it was replaced. So one that had stood for long
could go up to an hour or a day early. The last fix asks the source nothing, and decides nothing: the mirror keeps its own versions across the skip, and its
log ages them ([443](443-a-mirror-keeps-its-history-across-a-skip.md)). The test is `TestAnHoursLastVersionOutlastsASkipUntilItsOwnTime`.
