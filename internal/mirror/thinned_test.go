package mirror_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/mirror"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// createWithPast makes a namespace whose commits lie 20 minutes apart, from 22:10 on 1 June 2026. Only an import can give them such times.
// Each writes the empty file "a", with its version in the type. The third writes "brief" too, and the fifth deletes that.
func (s site) createWithPast(versions uint64) {
	const sourceID = 1 << 40
	ctx, first := s.t.Context(), time.Date(2026, 6, 1, 22, 10, 0, 0, time.UTC)
	source := &varvepb.Namespace{Id: sourceID, Settings: &varvepb.Settings{BlockSize: new(uint32(blockBytes))}}
	must(s.t, s.CreateMirror(ctx, "tiles", 1<<50, source, client.CreateOptions{}))
	past := &varvepb.ImportVersions{}
	for version := uint64(1); version <= versions; version++ {
		changes := []*varvepb.FeedChange{{File: &varvepb.File{Path: "a", ContentType: fmt.Sprint("text/v", version)}}}
		if version == 3 || version == 5 {
			changes = append(changes, &varvepb.FeedChange{File: &varvepb.File{Path: "brief"}, Deleted: version == 5})
		}
		entry := &varvepb.LogEntry{Version: version, UnixMs: first.Add(time.Duration(version-1) * 20 * time.Minute).UnixMilli()}
		past.Versions = append(past.Versions, &varvepb.FeedVersion{After: version - 1, Entry: entry, Changes: changes})
	}
	s.must(s.Import(ctx, &varvepb.ImportRequest{Namespace: "tiles", SourceId: sourceID, Step: &varvepb.ImportRequest_Versions{Versions: past}}))
	witness, err := s.Begin(ctx, "tiles", client.BeginOptions{ReadOnly: true})
	must(s.t, err)
	finish := &varvepb.ImportFinish{Head: versions, Settings: &varvepb.Settings{}, Witness: witness.Ref}
	s.must(s.Import(ctx, &varvepb.ImportRequest{Namespace: "tiles", SourceId: sourceID, Step: &varvepb.ImportRequest_Finish{Finish: finish}}))
}

func (s site) wantThinned(after string, want ...uint64) {
	s.t.Helper()
	var kept []uint64
	for _, entry := range s.log("", "") {
		if entry.Thinned {
			kept = append(kept, entry.Version)
		}
	}
	if !slices.Equal(kept, want) {
		s.t.Errorf("after %s the versions %v are kept, want %v", after, kept, want)
	}
}

// statusOf asks the S3 door.
func (s site) statusOf(key string) int {
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, "http://"+s.address+"/tiles"+key, nil)
	must(s.t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	must(s.t, err)
	must(s.t, response.Body.Close())
	return response.StatusCode
}

func TestThinnedHistoryReadsAlikeThroughDatesAndS3AndInAMirror(t *testing.T) {
	sites := newSites(t, 2)
	from, to, ctx := sites[0], sites[1], t.Context()
	from.createWithPast(11)
	from.must(from.UpdateNamespace(ctx, "tiles", client.Settings{KeepVersions: new(uint64(100)), KeepHourly: new(time.Hour), KeepDaily: new(48 * time.Hour)}))
	from.keep(1)
	// The source was never given version numbers to hand on.
	to.must(mirror.Once(ctx, mirror.Options{From: from.Client, To: to.Client, Source: "tiles", Name: "tiles", Force: true}))
	to.wantSame(from)
	for _, s := range sites {
		s.wantThinned("thinning", 9, 6, 3)
		for ref, want := range map[string]string{"2026-06-01": "text/v6", "2026-06-01T23:09:59Z": "text/v3", "v9": "text/v9"} {
			stat, err := s.Stat(ctx, at(ref, "a"))
			if err != nil || stat.ContentType != want {
				t.Errorf("%s has %q (%v), want %s", ref, stat.ContentType, err, want)
			}
		}
		_, err := s.Stat(ctx, at("2026-06-01T23:10:00Z", "a"))
		wantError(t, err, client.NotFound, "the nearest that are kept are v3 (2026-06-01T22:50:00Z) and v6 (2026-06-01T23:50:00Z)")
		if log := s.log("", "brief"); len(log) != 2 || log[0].Version != 6 || log[0].Action != "deleted" || log[1].Version != 3 {
			t.Errorf("the log of a file that came and went is %+v", log)
		}
		listed := s.s3("GET", "?versions&prefix=brief", "")
		if !strings.Contains(listed, "<DeleteMarker>") || strings.Count(listed, "<VersionId>") != 2 {
			t.Errorf("S3 lists %s", listed)
		}
		s.s3("GET", "/brief?versionId=v3", "")
	}
	to.must(to.UpdateNamespace(ctx, "tiles", client.Settings{KeepHourly: new(time.Duration)}))
	for to.describe().ThinnedVersions > 1 && !t.Failed() {
		time.Sleep(10 * time.Millisecond)
	}
	to.wantThinned("the end of the hours", 6)
	to.wantClean()
}

func TestAFoldersSnapshotIsMirroredBeforeAndAfterItsVersionExpires(t *testing.T) {
	sites := newSites(t, 3)
	from, early, late := sites[0], sites[1], sites[2]
	from.create()
	from.commit(put("june/a", "old tile"), put("model", "old checkpoint"))
	from.must(from.CreateFolderSnapshot(t.Context(), at("", "june/"), "cited"))
	from.commit(put("june/a", "new tile"), put("model", "new checkpoint"))
	early.bring(from)
	early.wantSame(from)
	if status := early.statusOf("--cited/model?versionId=v1"); status != http.StatusNotFound {
		t.Errorf("a version ID outside the folder is answered with %d", status)
	}
	early.s3("GET", "--cited/june/a?versionId=v1", "")
	from.keep(1)
	early.keep(1)
	early.wantSame(from)
	late.bring(from)
	late.wantSame(from)
}
