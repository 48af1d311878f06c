# A recovery dropped a commit that every survivor had

Found by: an independent tester (a model) of the operator's tools.

**How it showed.** Two survivors had equal logs. The one that had restarted was taken, and kept only what its saved commit index covered.

**Cause.** The choice went by the logs' ends, and not by what an heir would keep.

**Fix.** After the fence each survivor weighs its tail as its heir would, and says how far it gets. The furthest is taken. A survivor that has restarted also keeps the entries of its last term that a notary has noted, since a majority had those. `model/era.pml` holds with that clause, in 347,811 states, and breaks without its test of the term. The root's survivor is chosen by its commit index.

**Other ways, and wrong guesses.** To prefer a survivor that has not restarted fails where that one lags. A node of the release before does not say what it would keep, so beside one the old choice stands.

**Cost.** Up to 3 s more if a notary is silent.

**Test.** `TestTheSurvivorThatKeepsTheMostIsTaken`, `TestASurvivorThatHasRestartedKeepsWhatTheNotariesHaveNoted`.
