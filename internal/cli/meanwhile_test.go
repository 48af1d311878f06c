package cli

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// before returns a shell in which something happens just before the nth request to a route.
func (s shell) before(route string, nth int32, happen func() error) shell {
	var seen atomic.Int32
	s.t.Cleanup(func() {
		if seen.Load() < nth {
			s.t.Errorf("only %d requests went to %s", seen.Load(), route)
		}
	})
	return s.meddled(func(to string) {
		if to == route && seen.Add(1) == nth {
			if err := happen(); err != nil {
				s.t.Error(err)
			}
		}
	})
}

func TestARemovalThatHasNotAskedDeletesNoHistory(t *testing.T) {
	for name, content := range map[string]string{"bytes": "new", "an empty file": ""} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.before("DeleteNamespace", 1, func() error {
				s.put("a", content)
				_, err := s.client.Commit(t.Context(), "tiles", []client.Change{client.Delete("a")}, client.PublishOptions{})
				return err
			}).want(3, "ns", "rm", "tiles")
			s.holds("varve://tiles@v1/", "a="+content)
			s.want(2, "ns", "rm", "tiles")
			s.want(0, "ns", "rm", "tiles", "--yes")
		})
	}
}

func TestARemovalDeletesNothingThatHasComeToHoldTheNamespace(t *testing.T) {
	for name, begin := range map[string]*client.BeginOptions{"branch": {Branch: "b"}, "transaction": {TTL: time.Hour}, "snapshot": nil} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			s.put("a", "old")
			s.before("DeleteNamespace", 1, func() (err error) {
				if begin == nil {
					_, err = s.client.CreateSnapshot(t.Context(), "tiles", "", "cited")
				} else {
					_, err = s.client.Begin(t.Context(), "tiles", *begin)
				}
				return err
			}).want(3, "ns", "rm", "tiles", "--yes")
			s.holds("varve://tiles/", "a=old")
		})
	}
}

// Each of the two changes only lengthens what is kept, but together they would keep nothing for longer than a millisecond.
func TestRetentionIsNotShortenedUnaskedByTwoChangesAtOnce(t *testing.T) {
	s := newShell(t, "--keep-versions", "10", "--keep-for", "0")
	s.put("a", "old")
	s.put("a", "new")
	s.before("UpdateNamespace", 1, func() error {
		_, err := s.client.UpdateNamespace(t.Context(), "tiles", client.Settings{KeepFor: new(time.Millisecond)})
		return err
	}).want(3, "ns", "set", "tiles", "--keep-versions", "0")
	s.holds("varve://tiles@v1/", "a=old")
	s.want(2, "ns", "set", "tiles", "--keep-versions", "0")

	s.before("UpdateNamespace", 1, func() error {
		_, err := s.client.UpdateNamespace(t.Context(), "tiles", client.Settings{MaxStagedBytes: 1 << 30})
		return err
	}).want(0, "ns", "set", "tiles", "--keep-versions", "20")
}

func TestACopyOutOfABranchDoesNotMixTwoFiles(t *testing.T) {
	for name, test := range map[string]struct {
		padding, route string
		nth            int32
	}{"small": {"", "ReadFiles", 1}, "large": {blocksOf("abcde"), "Stat", 2}} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			branch, err := s.client.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "b"})
			must(t, err)
			write := func(content string) error {
				put := client.Put("a", client.Bytes([]byte(content+test.padding))).WithMetadata(map[string]string{"holds": content})
				_, err := branch.Publish(t.Context(), []client.Change{put}, client.PublishOptions{})
				return err
			}
			must(t, write("old"))
			args := []string{"cp", "varve://tiles@b/a", "varve://tiles/copy"}
			s.before(test.route, test.nth, func() error { return write("new") }).want(3, args...)
			s.want(4, "stat", "varve://tiles/copy")
			s.want(0, args...)
			s.holds("varve://tiles/", "copy=new"+test.padding)
		})
	}
}

func TestALinkIsNotMadeOfTheFileThatHasReplacedItOnABranch(t *testing.T) {
	s := newShell(t)
	branch, err := s.client.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "b"})
	must(t, err)
	write := func(content string, a attributes) error {
		put := client.Put("a", client.Bytes([]byte(content))).WithMetadata(a.with(nil))
		_, err := branch.Publish(t.Context(), []client.Change{put}, client.PublishOptions{})
		return err
	}
	must(t, write("target", attributes{kind: kindLink}))
	s.before("ReadFiles", 1, func() error { return write("plain text", attributes{}) }).want(3, "get", "-r", "varve://tiles@b/", t.TempDir())
}

func TestASnapshotIsNotRemovedUnasked(t *testing.T) {
	s := newShell(t)
	s.put("a", "cited")
	s.want(0, "snapshot", "create", "varve://tiles", "paper")
	if message := errorIn(t, s.want(2, "snapshot", "rm", "tiles", "paper", "--json")).Message; !strings.Contains(message, "--yes") {
		t.Errorf("the refusal is %q", message)
	}
	s.holds("varve://tiles@paper/", "a=cited")
	s.want(0, "snapshot", "rm", "tiles", "paper", "--yes")
	s.want(4, "ls", "varve://tiles@paper")
}

func TestAFileOfABranchThatOutgrowsItsBatchIsReplacedAndNotInvalid(t *testing.T) {
	s := newShell(t)
	branch, err := s.client.Begin(t.Context(), "tiles", client.BeginOptions{Branch: "b"})
	must(t, err)
	write := func(size int) error {
		_, err := branch.Publish(t.Context(), []client.Change{client.Put("a", client.Bytes(make([]byte, size)))}, client.PublishOptions{})
		return err
	}
	growing := func() shell {
		must(t, write(1))
		return s.before("ReadFiles", 1, func() error { return write(client.MaxBatchedBytes + 1) })
	}
	growing().want(0, "verify", "varve://tiles@b/")
	growing().want(3, "get", "-r", "varve://tiles@b/", t.TempDir())
	growing().want(3, "cp", "varve://tiles@b/a", "varve://tiles/copy")
}
