package namespace

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/tree"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// In these the wall clock mostly goes forward, by minutes or hours. Settings keep the last version of each hour and day, and snapshots
// of single folders are made, read, copied from and rolled back to.
func TestRandomHistoriesWithThinningAndFoldersSnapshots(t *testing.T) {
	reached := runSeeds(t, func(s *sim) {
		s.newer = drawNewer(s)
		s.newer.watches = true
		s.thinning, s.folders = &thinning{kept: map[uint64]bool{}, goesBack: s.oneIn(2)}, map[string]string{}
		s.unixMs = oneOf[int64](s, 1_800_000_000_000, 1_800_000_000_000, -3*dayMs)
	})
	for _, path := range []string{
		"hour kept", "day kept", "hour aged out", "date kept", "date thinned out", "kept version cut short", "deleted in a gap",
		"folder behind retention", "folder read by a job",
	} {
		if t.Logf("%8d  %s", reached[path], path); reached[path] == 0 && *seedCount >= 200 && !t.Failed() {
			t.Errorf("no seed reached %q", path)
		}
	}
}

// thinning is the model's part for it.
type thinning struct {
	hourlyMs, dailyMs uint64
	kept              map[uint64]bool
	goesBack          bool
}

func (f files) under(folder string) files {
	if folder == "" {
		return f
	}
	within := maps.Clone(f)
	maps.DeleteFunc(within, func(path string, _ *plainFile) bool { return !strings.HasPrefix(path, folder) })
	return within
}

func (s *sim) moveWallClock() {
	s.unixMs += oneOf[int64](s, 0, 1, 1000, 60_000, 300_000, 300_000, hourMs, 7*hourMs)
	if s.thinning.goesBack && s.oneIn(12) {
		s.unixMs -= oneOf[int64](s, 5, hourMs, 20*hourMs)
	}
}

func (s *sim) thinningActions() []func() {
	return []func(){s.snapshotSomeFolder, s.snapshotSomeFolder, s.commitSome, s.commitSome, s.commitSome, s.commitSome, s.advanceSome, s.advanceSome}
}

func (s *sim) drawThinning(settings *varvepb.Settings) {
	if s.thinning != nil && settings.GetKeepVersions()+settings.GetKeepForMs() > 0 {
		settings.KeepHourlyMs = new(oneOf[uint64](s, 0, 2000, 40_000, 300_000, 3*dayMs))
		settings.KeepDailyMs = new(oneOf[uint64](s, 0, 20_000, 300_000, 30*dayMs))
	}
}

func (s *sim) snapshotsOf(oneFolder bool) []string {
	return slices.DeleteFunc(keysOf(s.snapshots), func(name string) bool { return oneFolder == (s.folders[name] == "") })
}

func (s *sim) snapshotSomeFolder() {
	create := &pb.CreateSnapshot{Name: fmt.Sprint("part-", s.IntN(30)), Ref: oneOf(s, "", s.drawRef()), Folder: cmp.Or(s.drawFolder(), "a/s/")}
	if parts := s.snapshotsOf(true); len(parts) > 0 && s.oneIn(4) {
		create.Ref = oneOf(s, parts...)
	}
	// With small pieces, the search for a file may give up, and so let an empty folder pass.
	if version, found := s.versionOf(create.Ref); found && len(s.history[version].files.under(create.Folder)) > 0 {
		s.deliver(&pb.Command{Request: s.newID(), Op: &pb.Command_CreateSnapshot{CreateSnapshot: create}})
	}
}

func (s *sim) createFolderSnapshot(create *pb.CreateSnapshot) ending {
	version, _ := s.versionOf(create.Ref)
	within := strings.HasPrefix(create.Folder, s.folders[create.Ref])
	named, taken := s.snapshots[create.Name]
	switch {
	case taken && within && named == version && s.folders[create.Name] == create.Folder:
		return ending{version: version}
	case s.isSnapshotsName(create.Name):
		return ending{code: errs.Conflict}
	case !within:
		return ending{code: errs.Invalid}
	}
	s.snapshots[create.Name], s.folders[create.Name] = version, create.Folder
	return ending{version: version}
}

// maybeFromFolder keeps a rollback within the folder. That the machine narrows a wider one is tested by itself.
func (s *sim) maybeFromFolder(change *varvepb.Change) {
	parts := s.snapshotsOf(true)
	if len(parts) == 0 || sourceRef(change) == "" || s.oneIn(2) {
		return
	}
	name := oneOf(s, parts...)
	if from := change.GetCopy(); from != nil {
		from.FromRef = name
		return
	}
	change.GetRestore().FromRef = name
	if !strings.HasPrefix(change.Path, s.folders[name]) {
		change.Path = s.folders[name]
	}
}

// jobsFolders are what transactions keep for the jobs that they have had.
func (s *sim) jobsFolders() (all []sight) {
	for _, t := range s.open {
		for _, pin := range s.machine.leases.Open[t.lease].GetTransaction().GetPinnedFolders() {
			all = append(all, sight{files: s.history[pin.Version].files.under(pin.Folder)})
		}
	}
	return all
}

func (m *model) isLastOf(version uint64, period time.Duration) bool {
	start := func(v uint64) time.Time { return time.UnixMilli(m.history[v].unixMs).Truncate(period) }
	return version > m.origin && !start(version).Equal(start(version+1))
}

// mustKeepThinned reports whether the settings cover a version just now, if it has been kept so far.
func (m *model) mustKeepThinned(version uint64) bool {
	ageMs := m.nowMs - m.history[version+1].loggedMs
	expires := m.keepVersions != 0 || m.keepForMs != 0
	return m.isLastOf(version, time.Hour) && (!expires || m.newest()-version < m.keepVersions || ageMs < max(m.keepForMs, m.thinning.hourlyMs) ||
		m.isLastOf(version, 24*time.Hour) && ageMs < m.thinning.dailyMs)
}

// observeThinning comes before observeExpiry. It lets the machine drop a kept version when it likes, but never early.
func (s *sim) observeThinning() {
	if s.thinning == nil {
		return
	}
	kept := map[uint64]bool{}
	s.eachRow(schema.Thinned, func(row *tables.Cursor) { kept[schema.NumberOf(row.Key())] = true })
	for version := range s.machine.header.Oldest {
		couldStay := version >= s.oldest || s.thinning.kept[version]
		if kept[version] && (!couldStay || !s.isLastOf(version, time.Hour)) {
			breakf("version %d is kept, and is not the last of its hour, or had gone", version)
		}
		if !kept[version] && couldStay && s.mustKeepThinned(version) {
			breakf("version %d is the last of its hour or day, and has gone early", version)
		}
		s.reachIf(kept[version], "hour kept")
		s.reachIf(kept[version] && s.nowMs-s.history[version+1].loggedMs > s.thinning.hourlyMs && s.thinning.dailyMs > 0, "day kept")
		s.reachIf(s.thinning.kept[version] && !kept[version] && s.thinning.hourlyMs > 0, "hour aged out")
	}
	s.thinning.kept = kept
	s.reachIf(len(s.jobsFolders()) > 0, "folder read by a job")
}

// checkNoneOutstays is for a moment at which nothing is due.
func (s *sim) checkNoneOutstays() {
	if s.thinning == nil {
		return
	}
	for _, version := range keysOf(s.thinning.kept) {
		if !s.mustKeepThinned(version) {
			breakf("nothing is due, and version %d is kept beyond its time", version)
		}
	}
}

// readableFrom lists the versions of a history from one back: those of retention, then the kept ones.
func (m *model) readableFrom(at uint64) (versions []uint64) {
	for version := at; version > m.origin; version-- {
		if version == at || version >= m.oldest || m.thinning.kept[version] {
			versions = append(versions, version)
		}
	}
	return versions
}

// keptAs is what the log says of a kept version.
func (m *model) keptAs(version uint64) *varvepb.Kept {
	if !m.thinning.kept[version] {
		return nil
	}
	kept := &varvepb.Kept{Version: version, Daily: m.isLastOf(version, 24*time.Hour), UntilUnixMs: math.MaxInt64}
	for _, later := range m.history[version+1 : m.oldest+1] {
		kept.UntilUnixMs = min(kept.UntilUnixMs, later.unixMs)
	}
	return kept
}

// thinnedLog compares each readable version with the one before it.
func (r reader) thinnedLog(in sight, path string) (log []*varvepb.LogEntry) {
	if r.folders[in.ref] != "" {
		if file := in.files[path]; file != nil {
			log = append(log, &varvepb.LogEntry{Version: file.version, UnixMs: r.history[file.version].unixMs, Action: "written", Expired: true})
		}
		return log
	}
	versions := r.readableFrom(in.at)
	for i, version := range versions {
		var before files
		if i+1 < len(versions) {
			before = r.history[versions[i+1]].files
		}
		if path == "" || tree.IsMarker(path) {
			log = append(log, r.folderEntry(version, before, path)...)
		} else if len(log) == 0 || version < log[len(log)-1].Version {
			log = append(log, r.fileEntry(version, before, path)...)
		}
	}
	return log
}

func (r reader) folderEntry(version uint64, before files, folder string) []*varvepb.LogEntry {
	v, entry := r.history[version], r.logEntry(version)
	if version >= r.oldest && (folder == "" || slices.ContainsFunc(v.changed, func(path string) bool { return strings.HasPrefix(path, folder) })) {
		return []*varvepb.LogEntry{entry}
	}
	if version > r.oldest || folder != "" && maps.Equal(before.under(folder), v.files.under(folder)) {
		return nil
	}
	entry.Thinned = true
	if folder == "" {
		entry.Kept = r.keptAs(version)
	}
	return []*varvepb.LogEntry{entry}
}

func (r reader) fileEntry(version uint64, before files, path string) []*varvepb.LogEntry {
	v := r.history[version]
	file, entry := v.files[path], r.logEntry(version)
	changedHere := version >= r.oldest && slices.Contains(v.changed, path)
	switch {
	case file != nil && (changedHere || version <= r.oldest):
		entry = r.logEntry(file.version)
		entry.Action = "written"
		if entry.Expired && version < r.oldest {
			entry.KeptIn = version
		}
	case changedHere:
		entry.Action = "deleted"
	case version <= r.oldest && before[path] != nil:
		entry.Action, entry.Thinned, r.reached["deleted in a gap"] = "deleted", true, true
	default:
		return nil
	}
	return []*varvepb.LogEntry{entry}
}

func (r reader) checkThinned(in sight) {
	for range 4 {
		r.checkDate(oneOf(r.sim, r.history...).unixMs + oneOf[int64](r.sim, -1, 0, 0, 1, 600_000))
	}
	if r.open[in.ref] == nil {
		r.checkVersionsOf(in)
	}
	r.checkUsage(r.drawFolder())
	for _, name := range r.snapshotsOf(true) {
		r.reachIf(!r.retained(r.snapshots[name]), "folder behind retention")
		r.ask(&pb.Query{Ref: name + "~1", Op: &pb.Query_List{List: &pb.List{}}}, errs.Invalid)
	}
}

// checkDate wants the newest version that was made by then, or an error if neither retention nor thinning keeps that.
func (r reader) checkDate(unixMs int64) {
	want := r.newest()
	for want > 0 && r.history[want].unixMs > unixMs {
		want--
	}
	got, err := tree.LastMadeBy(r.rows, schema.ReadHeader(r.rows), unixMs)
	isKept := want > 0 && want >= r.oldest || r.thinning.kept[want]
	if isKept && (got != want || err != nil) || !isKept && !errs.Is(err, errs.NotFound) {
		breakf("the moment %d names version %d (%v), want %d, which is kept: %v", unixMs, got, err, want, isKept)
	}
	r.reachIf(r.thinning.kept[want], "date kept")
	r.reachIf(!isKept && len(r.thinning.kept) > 0, "date thinned out")
	for version := range r.thinning.kept {
		r.reachIf(r.keptAs(version).UntilUnixMs < r.history[version+1].unixMs, "kept version cut short")
	}
}

// checkVersionsOf wants S3's list to have each file of a readable version once, and a marker wherever one is gone from the next.
func (r reader) checkVersionsOf(in sight) {
	var got, want []string
	for asked := (&pb.ListObjects{Versions: true, Limit: oneOf[uint32](r.sim, 1, 2, 1000)}); ; {
		page := r.ask(&pb.Query{Ref: in.ref, Op: &pb.Query_ListObjects{ListObjects: asked}}, "").Objects
		for _, entry := range page.Entries {
			got = append(got, fmt.Sprint(entry.File.Path, " ", entry.File.Version, entry.Deleted))
			if entry.KeptIn != 0 && (!r.retained(entry.KeptIn) || r.history[entry.KeptIn].files[entry.File.Path].at() != entry.File.Version) {
				breakf("%v is not in that version", entry)
			}
		}
		if !page.More {
			break
		}
		asked.After, asked.AfterVersion = page.After, page.AfterVersion
	}
	versions, ever := r.readableFrom(in.at), files{}
	if r.folders[in.ref] != "" {
		versions = versions[:1]
	}
	for _, version := range versions {
		maps.Copy(ever, r.history[version].files.under(r.folders[in.ref]))
	}
	for _, path := range keysOf(ever) {
		for i, version := range versions {
			if file := r.history[version].files[path]; file != nil {
				want = append(want, fmt.Sprint(path, " ", file.version, false))
			} else if i+1 < len(versions) && r.history[versions[i+1]].files[path] != nil {
				want = append(want, fmt.Sprint(path, " ", version, true))
			}
		}
	}
	if want = slices.Compact(want); !slices.Equal(got, want) {
		breakf("the versions at %q are\n%q, want\n%q", in.ref, got, want)
	}
}

// checkUsage leaves out the bytes that only transactions keep, since those also wait for collection.
func (r reader) checkUsage(folder string) {
	if r.machine.header.StagedCommit.GetVersion() != 0 {
		return // The files that it has replaced are counted as it is folded.
	}
	want, seen := map[string]uint64{}, map[*plainFile]bool{}
	for _, v := range r.history {
		for path, file := range v.files.under(folder) {
			if !seen[file] && r.history[r.newest()].files[path] != file {
				seen[file] = true
				r.addUsage(want, path[:len(folder)+strings.IndexByte(path[len(folder):], '/')+1], path, file)
			}
		}
	}
	page := r.ask(&pb.Query{Op: &pb.Query_MeasureHistory{MeasureHistory: &varvepb.MeasureHistoryRequest{Folder: folder}}}, "").History
	got, all := map[string]uint64{}, uint64(0)
	for _, f := range page.Folders {
		got["snapshots "+f.Path], got["retained "+f.Path], got["thinned "+f.Path] = f.SnapshotBytes, f.RetainedBytes, f.ThinnedBytes
		all += f.SnapshotBytes + f.RetainedBytes + f.ThinnedBytes + f.OtherBytes
	}
	for _, snapshot := range page.Snapshots {
		got["has "+snapshot.Name], got["own "+snapshot.Name] = snapshot.Bytes, snapshot.OwnBytes
	}
	isZero := func(_ string, bytes uint64) bool { return bytes == 0 }
	maps.DeleteFunc(got, isZero)
	maps.DeleteFunc(want, isZero)
	if !maps.Equal(got, want) || folder == "" && all != r.machine.header.HistoricalBytes {
		breakf("the history of %q is %v, %d in all; want %v", folder, got, all, want)
	}
}

func (r reader) addUsage(sums map[string]uint64, folder, path string, file *plainFile) {
	has := func(version uint64) bool { return r.history[version].files[path] == file }
	holders := slices.DeleteFunc(keysOf(r.snapshots), func(name string) bool { return !has(r.snapshots[name]) || !strings.HasPrefix(path, r.folders[name]) })
	for _, name := range holders {
		sums["has "+name] += file.size()
	}
	if len(holders) == 1 {
		sums["own "+holders[0]] += file.size()
	}
	switch {
	case len(holders) > 0:
		sums["snapshots "+folder] += file.size()
	case has(max(file.version, r.oldest)):
		sums["retained "+folder] += file.size()
	case slices.ContainsFunc(keysOf(r.thinning.kept), has):
		sums["thinned "+folder] += file.size()
	}
}
