package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// transaction is all that the record holds of one whose begin was acknowledged.
type transaction struct {
	begin, commit *Write
	base          uint64
	// lost is the commit before that one, if that resolves its conflict.
	lost   *Write
	staged []*Write
	aborts attempts
	reads  []*Call
	// uses are the starts of the calls that succeeded in it. Each renewed it, at that time or later.
	uses []time.Duration
}

func (c *checker) gatherTransactions() {
	for id, w := range c.Writes {
		calls := c.attempts[id]
		ack, txn := calls.earliestAck(), c.transactions[w.In]
		switch {
		case w.TTL != 0 && ack != nil:
			c.transactions[id] = &transaction{begin: w, base: ack.Version, uses: []time.Duration{calls[0].Start}}
		case w.In == 0 || len(calls) == 0:
		case w.End == endCommit:
			txn.lost, txn.commit = txn.commit, w
		case w.End == endAbort:
			txn.aborts = append(txn.aborts, calls...)
		default:
			txn.staged = append(txn.staged, w)
			if ack != nil {
				txn.uses = append(txn.uses, calls[0].Start)
			}
		}
	}
	for _, call := range c.Calls {
		if txn := c.transactions[call.In]; call.In != 0 {
			txn.reads = append(txn.reads, call)
			if call.Code == CodeOK {
				txn.uses = append(txn.uses, call.Start)
			}
		}
	}
}

// applied returns the writes that the transaction had acknowledged by then.
func (c *checker) applied(txn *transaction, by time.Duration) []*Write {
	return slices.DeleteFunc(slices.Clone(txn.staged), func(w *Write) bool {
		ack := c.attempts[w.ID].earliestAck()
		return ack == nil || ack.End > by
	})
}

// view returns the transaction's own writes over its base. No job reads where a write is under way or in doubt.
func (c *checker) view(txn *transaction, at time.Duration) tree {
	view := c.model[txn.base]
	for _, w := range c.applied(txn, at) {
		view = c.model.apply(w, view, 0)
	}
	return view
}

// land returns the tree that the transaction makes of the newest, and requires that it was the first committer, unless it chose a side.
func (c *checker) land(txn *transaction, version uint64) tree {
	view, after := c.view(txn, never), maps.Clone(c.model[version-1])
	var claims []string
	for path := range c.model[txn.base] {
		if !view.has(path) {
			claims = append(claims, path)
			delete(after, path)
		}
	}
	for path, file := range view {
		if file.version == 0 {
			claims, after[path] = append(claims, path), entry{version, file.content}
		}
	}
	if slices.ContainsFunc(claims, isSheaf) {
		c.count("large transactions")
	}
	for _, w := range c.applied(txn, never) {
		for _, change := range w.Changes {
			if isFolder(change.Path) && change.From == "" {
				claims = append(claims, change.Path)
			}
		}
	}
	if txn.commit.OnConflict != string(client.Ours) || !slices.Contains(claims, arrayFolder) {
		c.checkArray(txn, claims, version)
	}
	if txn.commit.OnConflict != "" {
		c.resolve(txn, after, version)
		return after
	}
	for between := txn.base + 1; between < version; between++ {
		if overlap(claims, changed(c.model[between-1], c.model[between])) {
			c.breach(firstCommitter, fmt.Sprintf("a transaction from version %d made %d, although %d had changed its paths", txn.base, version, between),
				txn.commit, claims, c.authors[between])
			break
		}
	}
	return after
}

// checkArray requires that no chunk lands under other metadata than it was written for, whichever side was chosen.
func (c *checker) checkArray(txn *transaction, written []string, version uint64) {
	if c.guardsArray(txn) && slices.ContainsFunc(changed(c.model[txn.base], c.model[version-1]), isChunk) {
		c.breach(firstCommitter, fmt.Sprintf("a transaction from version %d made %d, and left others' chunks without their metadata", txn.base, version), txn.commit)
	}
	if !slices.ContainsFunc(written, isChunk) {
		return
	}
	c.count("transactions in an array")
	if c.model[txn.base][arrayMetadata] != c.model[version-1][arrayMetadata] {
		c.breach(firstCommitter, fmt.Sprintf("a transaction from version %d made %d, in an array that had changed", txn.base, version), txn.commit, written)
	}
}

// guardsArray reports whether a transaction has removed the array, and chose a side that would keep others' chunks without their metadata.
func (c *checker) guardsArray(txn *transaction) bool {
	return txn.commit.OnConflict == string(client.Theirs) && c.model[txn.base].has(arrayMetadata) && !c.view(txn, never).has(arrayMetadata)
}

func isChunk(path string) bool {
	return strings.HasPrefix(path, arrayFolder) && path != arrayFolder && path != arrayMetadata
}

// restsOn adds to what a transaction has touched the metadata of the array that it wrote to.
func (c *checker) restsOn(commit *Write) []string {
	paths := c.touched(commit)
	if overlap(paths, []string{arrayFolder}) {
		paths = append(paths, arrayMetadata)
	}
	return paths
}

// resolve gives each contested path what the transaction saw there, or for theirs what the version before had.
func (c *checker) resolve(txn *transaction, after tree, version uint64) {
	winner, touched := c.view(txn, never), c.touched(txn.commit)
	if txn.commit.OnConflict == string(client.Theirs) {
		winner = c.model[version-1]
	}
	for between := txn.base + 1; between < version; between++ {
		for _, path := range changed(c.model[between-1], c.model[between]) {
			if !overlap(touched, []string{path}) {
				continue
			}
			file, has := winner[path]
			if txn.commit.OnConflict == string(client.Ours) {
				file.version = version
			}
			if after[path] = file; !has {
				delete(after, path)
			}
		}
	}
	c.count("conflicts resolved")
}

// changed returns the paths that were written or deleted between two trees, in order.
func changed(before, after tree) (paths []string) {
	for path, file := range after {
		if before[path] != file {
			paths = append(paths, path)
		}
	}
	for path := range before {
		if !after.has(path) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

// overlap reports whether two lists of files and folders have a file in common.
func overlap(these, those []string) bool {
	within := func(path, other string) bool {
		return path == other || isFolder(other) && strings.HasPrefix(path, other)
	}
	return slices.ContainsFunc(these, func(a string) bool {
		return slices.ContainsFunc(those, func(b string) bool { return within(a, b) || within(b, a) })
	})
}

// touched returns the files and folders that a commit asked to change, whatever it found there.
func (c *checker) touched(commit *Write) (paths []string) {
	writes := []*Write{commit}
	if commit.In != 0 {
		writes = c.applied(c.transactions[commit.In], never)
	}
	for _, w := range writes {
		for _, change := range w.Changes {
			if paths = append(paths, change.Path); change.Move {
				paths = append(paths, change.From)
			}
		}
	}
	return paths
}

// hasRival reports whether another commit may have touched one of the paths, after the base and by then.
func (c *checker) hasRival(w *Write, paths []string, base uint64, by time.Duration) bool {
	for version := base + 1; version <= c.Head && c.notBefore[version] < by; version++ {
		if rival := c.authors[version]; rival != w && overlap(paths, c.touched(rival)) {
			return true
		}
	}
	return false
}

// mayHaveEnded reports whether, by then, an abort was sent or the transaction may have idled for its whole life.
func (txn *transaction) mayHaveEnded(by time.Duration) bool {
	return slices.Max(txn.uses)+txn.begin.TTL < by || txn.aborts.first(func(call *Call) bool { return call.Start < by }) != nil
}

func (c *checker) checkBegin(w *Write, calls attempts) {
	ack := calls.earliestAck()
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && (call.Ref != ack.Ref || call.Version != ack.Version):
			c.breach(appliedOnce, "one request began two transactions", w, calls)
		case call.Code == CodeOK && w.Branch != "" && call.Ref != w.Branch:
			c.breach(isolated, "a branch has another name than was asked for", w, calls)
		case call.Code == CodeOK && w.Of != 0 && call.Version != w.Of:
			c.breach(held, "another version is held than was asked for", w, calls)
		case call.Code == CodeOK && w.Of == 0:
			c.sight(sighting{call: call, start: calls[0].Start, end: call.End, version: call.Version})
		case call.Code == client.Conflict, call.Code == client.NotFound && !c.mayHaveExpired(w.Of, call.End):
			c.breach(retained, "a transaction could not begin at a version that must be kept", w, calls)
		}
	}
}

func (c *checker) checkTransactions() {
	refs := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(c.transactions)) {
		txn, ack := c.transactions[id], c.attempts[id].earliestAck()
		if refs[ack.Ref] {
			c.breach(isolated, "a transaction's ref was used again", ack)
		}
		if refs[ack.Ref] = true; txn.base > c.Head {
			c.breach(durable, "a transaction's base is beyond the head at the end", ack)
			continue
		}
		for _, call := range txn.reads {
			c.checkReadIn(txn, call)
		}
		for _, w := range txn.staged {
			c.checkStaged(txn, w)
		}
		if !txn.begin.ReadOnly {
			c.checkEnding(txn)
		}
	}
}

func (c *checker) checkReadIn(txn *transaction, call *Call) {
	switch view := c.view(txn, call.Start); {
	case call.Code == CodeOK && call.Kind == kindReview:
		c.checkReview(txn, call, view)
	case call.Code == CodeOK:
		c.checkAnswer(call, view, isolated)
		if !txn.begin.ReadOnly {
			c.count("reads in transactions")
		}
	case call.Code == client.NotFound && (!call.isOfFile() || view.has(call.Path)) && !txn.mayHaveEnded(call.End):
		c.breach(held, "an open transaction did not find what it holds", txn.begin, call, txn.uses)
	}
}

func (c *checker) checkStaged(txn *transaction, w *Write) {
	calls := c.attempts[w.ID]
	finds := c.model.finds(w, c.view(txn, calls[0].Start))
	for _, call := range calls {
		switch {
		case call.Code == CodeOK && !finds:
			c.breach(isolated, "a write succeeded although its transaction lacks a file that it needs", w, calls)
		case w.Late && call.Code != CodeOK && txn.commit != nil && c.attempts[txn.commit.ID][0].Start < call.End: // The merge came first.
		case call.Code == client.Conflict:
			c.breach(trueErrors, "a write with no condition met a conflict within its transaction", w, calls)
		case call.Code == client.NotFound && finds && !txn.mayHaveEnded(call.End) && !c.sourceMayHaveExpired(w, call.End):
			c.breach(held, "an open transaction did not find what it holds", txn.begin, w, call, txn.uses)
		}
	}
}

// checkEnding requires that what a transaction was told of its end is true, and stays so.
func (c *checker) checkEnding(txn *transaction) {
	var commits attempts
	var version uint64
	if txn.commit != nil {
		commits, version = c.attempts[txn.commit.ID], c.made[txn.commit.ID]
	}
	for _, call := range slices.Concat(commits, txn.aborts) {
		aborts := c.Writes[call.Write].End == endAbort
		switch ended := call.Code == client.NotFound || call.Code == client.Conflict && !aborts || call.Code == CodeOK && aborts; {
		case ended && version != 0:
			c.breach(endedIsFinal, fmt.Sprintf("a transaction that was said to have ended made version %d", version), txn.begin, commits, txn.aborts)
		case aborts && call.Code == client.Conflict && version == 0:
			c.breach(trueErrors, "an abort was refused, but the transaction made no version", txn.begin, commits, txn.aborts)
		case aborts:
		case call.Code == client.Conflict && c.mayBeOutdated(txn, call):
		case call.Code == client.Conflict && txn.commit.OnConflict != "" && !c.outlastsASide(txn, call):
			c.breach(firstCommitter, "a transaction with no condition chose a side, and still met a conflict", txn.begin, commits)
		case call.Code == client.Conflict && !c.hasRival(txn.commit, c.restsOn(txn.commit), txn.base, call.End):
			c.breach(firstCommitter, "a transaction lost although no one had touched its paths", txn.begin, c.touched(txn.commit), commits)
		case call.Code == client.NotFound && !txn.mayHaveEnded(call.End):
			c.breach(held, "a transaction expired before it had idled for its life", txn.begin, commits, txn.uses)
		}
	}
	if txn.lost != nil {
		c.checkLoss(txn, version)
	}
	c.checkReviewedMerge(txn, commits, version)
	c.countEnding(txn, commits, version)
}

// outlastsASide reports whether a conflict is one that a commit may meet although it chose a side. It lists only contested paths:
// the metadata of an array that was written to, or for theirs those that files were moved to.
func (c *checker) outlastsASide(txn *transaction, conflict *Call) bool {
	other := func(file File) bool {
		movesThere := func(w *Write) bool {
			return slices.ContainsFunc(w.Changes, func(change Change) bool { return change.Move && change.Path == file.Path })
		}
		moved := txn.commit.OnConflict == string(client.Theirs) && slices.ContainsFunc(c.applied(txn, never), movesThere)
		array := file.Path == arrayMetadata && slices.Contains(c.restsOn(txn.commit), arrayMetadata)
		contested := file.Path
		if array && c.guardsArray(txn) {
			contested = arrayFolder
		}
		return !moved && !array || !c.hasRival(txn.commit, []string{contested}, txn.base, conflict.End)
	}
	return len(conflict.Files) > 0 && !slices.ContainsFunc(conflict.Files, other)
}

// checkLoss judges the conflict that a transaction went on to resolve: each path that it lists is contested, and at the version given.
// The transaction's version, if it made one, came afterwards.
func (c *checker) checkLoss(txn *transaction, version uint64) {
	touched := c.restsOn(txn.lost)
	for _, call := range c.attempts[txn.lost.ID] {
		if version != 0 && (call.Code == client.NotFound || call.Code == client.Conflict && version <= call.Version) {
			c.breach(endedIsFinal, fmt.Sprintf("a commit was said to have failed, although its transaction made version %d", version), txn.begin, call)
		}
		untrue := func(file File) bool {
			path := []string{file.Path}
			return !overlap(touched, path) || !c.hasRival(txn.commit, path, txn.base, call.End) || c.model[call.Version][file.Path].version != file.Version
		}
		if call.Code == client.Conflict && (call.Version > c.Head || len(call.Files) == 0 || slices.ContainsFunc(call.Files, untrue)) {
			c.breach(firstCommitter, "a conflict lists no path, or one that was not contested as it says", txn.begin, touched, call)
		}
	}
}

func (c *checker) countEnding(txn *transaction, commits attempts, version uint64) {
	answered := func(code string) *Call { return commits.first(func(call *Call) bool { return call.Code == code }) }
	if commits.first((*Call).inDoubt) != nil {
		c.count("transactions' commits in doubt")
	}
	switch expired := answered(client.NotFound); {
	case version != 0:
		if c.count("transactions committed"); txn.begin.Branch != "" {
			c.count("branches merged")
		}
		begun := c.attempts[txn.begin.ID].earliestAck().End
		if slices.ContainsFunc(c.record.Faults, func(f Fault) bool { return f.NewCollectors > 0 && begun < f.Begun && f.Begun < commits[0].Start }) {
			c.count("transactions committed across a fault")
		}
	case answered(client.Conflict) != nil:
		c.count("transactions that lost")
	case expired != nil && (len(txn.aborts) == 0 || txn.aborts[0].Start > expired.End):
		c.count("transactions expired")
	case len(txn.aborts) > 0:
		c.count("transactions aborted")
	case len(commits) == 0:
		c.count("transactions abandoned")
	}
}
