package scenarios

import (
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// Bytes are deleted and uploaded again, and the erasing of the old shards comes afterwards, on the very same disks.
func TestALateDeleteMissesTheSameBytesUploadedAgain(t *testing.T) {
	t.Parallel()
	t.Run("after their commit", eraseAfterTheCommit)
	t.Run("between their upload and their commit", eraseBeforeTheCommit)
}

// With three nodes, the old shards and the new lie on the very same disks.
func eraseAfterTheCommit(t *testing.T) {
	s := scene.New(t, 3, client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}, scene.Hasty("--trash-for", "1h")...)
	small, large := scene.Content("small", 10*kib), scene.Content("large", 2*mib)
	_, oldSmall := s.Place("old/small", small)
	_, oldLarge := s.Place("old/large", large)
	old := append(oldSmall, oldLarge...)
	s.Commit(scene.Deletion("old/"))
	s.AwaitTrashed(old)
	if s.Found(small) || s.Found(large) {
		t.Fatal("a block that lies in the trash is offered for reuse")
	}

	_, newSmall := s.Place("small", small)
	_, newLarge := s.Place("large", large)
	s.AwaitTrashed(old)
	s.RestartAll(scene.Hasty()...)
	s.OrderErased(old)
	s.AwaitPurged(old)
	s.OrderErased(old)
	s.Collect()
	s.WantKept(append(newSmall, newLarge...))
	scene.WantFile(t, s.C, "tiles/small", small)
	scene.WantFile(t, s.C, "tiles/large", large)
	s.WantClean()
}

func eraseBeforeTheCommit(t *testing.T) {
	s := scene.New(t, 3, client.Settings{Protection: "replicated", KeepVersions: new(uint64(1))}, scene.Hasty()...)
	data := scene.Content("twice", 2*mib)
	_, old := s.Place("old", data)
	var release func() scene.Reply
	s.AwaitLeaseEnded(old)
	s.Stored(3, func() { release = s.Withhold("publish/tiles", scene.PublishBody{}.File("new", data).Commit()) })
	s.Commit(scene.Deletion("old"))
	s.AwaitPurged(old)

	must(t, release().Failure())
	again := s.Layout("", "new")
	s.Collect()
	s.WantKept(again)
	scene.WantFile(t, s.C, "tiles/new", data)
	s.WantClean()
}
