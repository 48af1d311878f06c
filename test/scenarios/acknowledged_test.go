package scenarios

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Commits have been acknowledged, and then disks give back less than they were given.
func TestAcknowledgedWritesOutliveLostPowerAndACorruptMinority(t *testing.T) {
	t.Parallel()
	t.Run("every node loses what it had not synced", powerLoss)
	t.Run("two of five logs lose their ends", func(t *testing.T) { corruptMinority(t, blankFrom) })
	t.Run("two of five logs have a bit flipped", func(t *testing.T) { corruptMinority(t, flipAt) })
}

// blankFrom is what a disk leaves that has lied about its syncs. It looks like a torn write, so the node sees no damage.
func blankFrom(data []byte, offset int) { clear(data[offset:]) }

func flipAt(data []byte, offset int) { data[offset] ^= 1 }

// Three replicas of five acknowledge some commits. Two of those crash, and their logs are harmed at the first of the
// commits. They return to the two that never had them, while the only one that remembers is cut off.
func corruptMinority(t *testing.T, harm func(data []byte, offset int)) {
	const commits = 5
	s := tapped(t, 5, client.CreateOptions{Replicas: 5}, "--down-after", "1h")
	scene.Put(t, s.C, "tiles/before", []byte("before"))
	leader := s.Show().Leader
	rest := s.Names(leader)
	harmed, sound, behind := []string{leader, rest[0]}, rest[1], rest[2:]
	heal := s.Sever(t, behind, s.Names(behind...))
	for i := range commits {
		scene.Put(t, s.Client(sound), fmt.Sprint("tiles/saved/", i), tile("saved", i))
	}
	s.Kill(harmed...)
	hash := sha256.Sum256(tile("saved", 0))
	for _, name := range harmed {
		harmLog(t, s.Node(name), hash[:], harm)
	}
	reach := s.Sever(t, []string{sound}, s.Names(sound))
	heal()
	s.Restart(harmed...)

	// Each refusal takes a gateway's whole timeout, in which several elections could be held.
	for _, gateway := range []string{behind[0], harmed[0]} {
		answer := s.Through(gateway).Get("tiles/saved/0")
		if err := answer.Failure(); err != nil || !bytes.Equal(answer.Body, tile("saved", 0)) {
			scene.WantCode(t, "a read through "+gateway, err, client.Unavailable)
		}
	}
	reach()
	scene.AwaitServing(t, s.C, "tiles")
	if head := scene.Put(t, s.C, "tiles/after", []byte("after")); head != commits+2 {
		t.Fatalf("the commit after version %d is version %d", commits+1, head)
	}
	for _, gateway := range s.Names() {
		for i := range commits {
			scene.WantFile(t, s.Client(gateway), fmt.Sprint("tiles/saved/", i), tile("saved", i))
		}
	}
	s.WantClean()
}

// harmLog harms a dead node's Raft log where it has a mark.
func harmLog(t *testing.T, node harness.Node, mark []byte, harm func(data []byte, offset int)) {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(node.Dir, "meta", "log", "*"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		if at := bytes.Index(data, mark); at >= 0 {
			harm(data, at)
			must(t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	t.Fatalf("the log of %s does not have a commit that could not be acknowledged without it", node.Name)
}
