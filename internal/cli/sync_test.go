package cli

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

func TestSyncSendsOnlyWhatDiffersAndCommitsOnceOrNotAtAll(t *testing.T) {
	s := newShell(t)
	s.put("pp", "beside the folder")
	first := folderOf(t, map[string]string{"big": blocksOf("abc"), "same": "1", "size": "1", "gone": "1", "empty": ""})
	if r := result[syncReport](s, "sync", first, "varve://tiles/p"); r.Version != 2 || r.Added != 5 || !r.Changed {
		t.Errorf("the first sync gave %+v", r)
	}
	if r := result[syncReport](s, "sync", "--delete", first, "varve://tiles/p"); r.Version != 2 || r.Unchanged != 5 || r.Changed {
		t.Errorf("its repetition gave %+v", r)
	}
	s.want(3, "sync", "--if-head", "1", first, "varve://tiles/p")

	second := folderOf(t, map[string]string{"big": blocksOf("axc"), "same": "1", "size": "22", "new": "3", "empty": ""})
	if r := result[syncReport](s, "sync", "--dry-run", second, "varve://tiles/p"); r.Changed || len(r.Differences) != 3 || r.Deleted != 0 {
		t.Errorf("a dry run without --delete gave %+v", r)
	}
	r := result[syncReport](s, "sync", "--delete", second, "varve://tiles/p")
	if r.Version != 3 || r.counts() != "1 added, 2 modified, 1 deleted, 2 unchanged" || r.SkippedBytes != 128<<10 {
		t.Errorf("the second sync gave %+v", r)
	}
	s.holds("varve://tiles", "p/big="+blocksOf("axc")+" p/empty= p/new=3 p/same=1 p/size=22 pp=beside the folder")
}

func TestSyncNeverUndoesAWriteThatItDidNotSee(t *testing.T) {
	s := newShell(t)
	s.put("modified", "old")
	s.put("deleted", "old")
	local := folderOf(t, map[string]string{"modified": "mine", "added": "mine"})
	for _, path := range []string{"modified", "deleted", "added"} {
		overtake := sync.OnceFunc(func() { s.put(path, "theirs") })
		s.meddled(func(route string) {
			if route == "publish" {
				overtake()
			}
		}).want(3, "sync", "--delete", local, "varve://tiles/")
	}
	s.holds("varve://tiles", "added=theirs deleted=theirs modified=theirs")
}

func TestSyncNeverUndoesAWriteToItsBranchOrTransactionThatItDidNotSee(t *testing.T) {
	s := newShell(t)
	put := func(path, content string) client.Change { return client.Put(path, client.Bytes([]byte(content))) }
	for _, path := range []string{"base-modified", "base-deleted", "base-gone"} {
		s.put(path, "old")
	}
	local := folderOf(t, map[string]string{"base-modified": "mine", "own-modified": "mine", "base-gone": "mine", "own-gone": "mine", "added": "mine"})
	for _, begin := range []client.BeginOptions{{Branch: "work"}, {TTL: time.Hour}} {
		txn, err := s.client.Begin(t.Context(), "tiles", begin)
		must(t, err)
		write := func(changes ...client.Change) error {
			_, err := txn.Publish(t.Context(), changes, client.PublishOptions{})
			return err
		}
		must(t, write(put("own-modified", "old"), put("own-deleted", "old"), put("own-gone", "old")))
		address := txn.Address("").String()
		for _, theirs := range []client.Change{
			put("base-modified", "theirs"), put("base-deleted", "theirs"), client.Delete("base-gone"), put("added", "theirs"),
			put("own-modified", "theirs"), put("own-deleted", "theirs"), client.Delete("own-gone"),
			put("own-deleted", "theirs").WithMetadata(map[string]string{"same": "bytes"}),
		} {
			output := s.before("publish", 1, func() error { return write(theirs) }).want(3, "sync", "--delete", local, address, "--json")
			if paths := errorIn(t, output).Paths; len(paths) != 1 || paths[0].Path != theirs.Path() {
				t.Errorf("after a write of %s the conflict names %v", theirs.Path(), paths)
			}
		}
		s.holds(address, "added=theirs base-deleted=theirs base-modified=theirs own-deleted=theirs own-modified=theirs")
		s.want(0, "sync", "--delete", local, address)
		s.holds(address, "added=mine base-gone=mine base-modified=mine own-gone=mine own-modified=mine")
	}
}

func TestASyncToABranchLeavesItsConflictsToTheMerge(t *testing.T) {
	s := newShell(t)
	s.put("a", "old")
	s.want(0, "branch", "create", "varve://tiles", "ours")
	s.want(0, "branch", "create", "varve://tiles", "again")
	s.put("a", "theirs")
	for _, branch := range []string{"varve://tiles@ours", "varve://tiles@again"} {
		s.want(0, "sync", folderOf(t, map[string]string{"a": "mine"}), branch)
	}
	s.want(0, "branch", "merge", "varve://tiles@ours", "--on-conflict", "ours")
	s.holds("varve://tiles", "a=mine")

	s.want(3, "branch", "merge", "varve://tiles@again")
	s.want(0, "sync", folderOf(t, map[string]string{"a": "reconciled"}), "varve://tiles@again")
	s.want(0, "branch", "merge", "varve://tiles@again")
	s.holds("varve://tiles", "a=reconciled")

	_, err := s.client.Commit(t.Context(), "tiles", []client.Change{client.Delete("a").IfSeen(client.File{})}, client.PublishOptions{})
	if client.Code(err) != client.Invalid {
		t.Errorf("outside a transaction, IfSeen gave %v", err)
	}
}
