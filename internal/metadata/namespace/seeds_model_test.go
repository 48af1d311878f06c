package namespace

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// model is the namespace as varve.proto describes it. It keeps every version whole, and for ever.
type model struct {
	nowMs  uint64
	unixMs int64

	history                     []modelVersion // empty up to the origin
	origin, oldest              uint64
	keepVersions                uint64
	keepForMs, keepKeysForMs    uint64
	snapshots, removedSnapshots map[string]uint64
	open                        map[string]*modelTxn
	ended                       map[string]ending
	lives                       map[string]*modelTxn // open or ended
	branches                    map[uint64]*modelTxn // likewise, by their IDs
	configuredAt                uint64               // index of the entry
	keys                        map[string]modelKey
	outcomes                    map[string]*pb.Result // by nonce
	gatewayLeases               map[uint64]bool
	nodes                       [simNodes + 1]*pb.Store
	// thinning is nil in the histories that draw nothing of seeds_thinning_test.go.
	thinning *thinning
	// folders are those of the snapshots that have only one, removed or not.
	folders map[string]string
}

type modelVersion struct {
	files           files
	changed         []string
	loggedMs        uint64
	unixMs          int64
	message, author string
}

type files map[string]*plainFile

// plainFile is never changed once it is in a tree.
type plainFile struct {
	blocks []*blockpb.Block
	// parity is what each block was asked to survive.
	parity   []uint32
	put      *varvepb.Put
	object   *pb.Object
	version  uint64
	uploaded bool
}

// uncommitted is the version of what a transaction has written itself. No condition can name it.
const uncommitted = math.MaxUint64

func (f *plainFile) at() uint64 {
	if f == nil {
		return 0
	}
	return f.version
}

func (f *plainFile) size() (bytes uint64) {
	for i := 0; f != nil && i < len(f.blocks); i++ {
		bytes += uint64(f.blocks[i].Size)
	}
	return bytes
}

func (f *plainFile) equals(g *plainFile) bool {
	if f == nil || g == nil {
		return f == g
	}
	return alike(f.put, g.put) && slices.Equal(f.object.GetHeaders(), g.object.GetHeaders()) && slices.EqualFunc(f.blocks, g.blocks, alike)
}

type modelKey struct {
	changes         string
	version, usedMs uint64
	// branches are the names under which a merge was answered with it.
	branches []string
}

type modelTxn struct {
	ref, author      string
	kind             pb.Transaction_Kind
	lease, base      uint64
	lifeMs, usedMs   uint64
	beganMs, endedMs uint64
	// previous is the branch that had its name before.
	previous      *modelTxn
	end           ending
	edits         edits
	claims        []string // folders and paths
	writes        []modelWrite
	changes       []*pb.Change
	held          map[string]bool
	branch, exact bool
	// since has, for some paths, a later version than the base, up to which no commit contests them.
	since       map[string]uint64
	conditional map[string]bool
	// told is its last conflict. triedOurs says that a commit may have left intents which it does not read.
	told      *errs.Error
	triedOurs bool
	// faults are those of changes that were accepted, to be carried out later.
	faults faults

	// metFold says that a large commit was being folded at some time in its life.
	metFold bool

	sources []uint64
	busy    bool
	waiting *pb.Command
	// writing is the write that waits for its job.
	writing *pb.Command
	// hopedMs is when its commit began to wait, or last saw packs mended.
	hopedMs uint64
	// whole says that its uploads were, just before the entry that is being judged, and readable that all which it would commit was.
	// mayWait says that some pack could hold it up.
	whole, readable, mayWait bool
}

// ending is how a transaction ended: with a version, or with the code that committing it gives from then on.
type ending struct {
	version uint64
	code    string
}

// faults are the codes that a request may fail with. It must fail if there is any.
type faults map[string]bool

func (f faults) certain() bool { return len(f) > 0 }

func (f faults) add(code string) { f[code] = true }

func (f faults) has(code string) bool { return f[code] }

// edits are what a commit does to each path.
type edits map[string]plainEdit

type plainEdit struct {
	file     *plainFile
	restored bool
	// movedFrom is the source of a move. moved says that in a long transaction the file has left a path of the base.
	movedFrom string
	moved     bool
}

func newModel() *model {
	return &model{
		history: []modelVersion{{files: files{}}}, snapshots: map[string]uint64{}, removedSnapshots: map[string]uint64{},
		open: map[string]*modelTxn{}, ended: map[string]ending{}, lives: map[string]*modelTxn{}, keys: map[string]modelKey{},
		outcomes: map[string]*pb.Result{}, gatewayLeases: map[uint64]bool{}, branches: map[uint64]*modelTxn{},
	}
}

func (m *model) newest() uint64 { return uint64(len(m.history) - 1) }

func (m *model) pinned(version uint64) bool {
	for _, t := range m.open {
		if t.base == version || slices.Contains(t.sources, version) {
			return true
		}
	}
	for name, named := range m.snapshots {
		if named == version && m.folders[name] == "" {
			return true
		}
	}
	return m.thinning != nil && m.thinning.kept[version]
}

func (m *model) retained(version uint64) bool {
	return version <= m.newest() && (version >= m.oldest || m.pinned(version))
}

// mustKeepFrom returns the oldest version that the settings keep just now.
func (m *model) mustKeepFrom() uint64 {
	version := m.origin
	for (m.keepVersions != 0 || m.keepForMs != 0) && version < m.newest() &&
		m.newest()-version >= m.keepVersions && m.nowMs-m.history[version+1].loggedMs >= m.keepForMs {
		version++
	}
	return version
}

func (m *model) versionOf(ref string) (version uint64, found bool) {
	if ref == "" {
		return m.newest(), true
	}
	if ref[0] == '~' {
		return m.countBack(ref)
	}
	if version, err := strconv.ParseUint(ref[1:], 10, 64); err == nil && ref[0] == 'v' {
		version = cmp.Or(version, m.origin)
		return version, m.retained(version)
	}
	version, found = m.snapshots[ref]
	return version, found
}

// seenBy returns a transaction's own writes over its base.
func (m *model) seenBy(t *modelTxn) files {
	seen := maps.Clone(m.history[t.base].files)
	for path, e := range t.edits {
		if seen[path] = e.file; e.file == nil {
			delete(seen, path)
		}
	}
	return seen
}

// planner turns the changes of one commit into edits.
type planner struct {
	*model
	tree   files
	edits  edits
	faults faults
	// An implicit transaction's conditions on writes are about the head at its commit, not about the tree.
	implicit bool
	// In a long transaction, to delete an absent path is a write too.
	long       bool
	protection string
	// sources, if set, are what refs meant when the changes were sent.
	sources map[string]files
}

func (p planner) add(c *pb.Change) {
	change, source := c.Change, p.tree
	if ref := sourceRef(change); p.sources[ref] != nil {
		source = p.sources[ref]
	} else if ref != "" {
		version, found := p.versionOf(ref)
		if !found {
			p.faults.add(errs.NotFound)
			return
		}
		source = p.history[version].files.under(p.folders[ref])
	}
	switch op := change.Op.(type) {
	case *varvepb.Change_Put:
		file := plainFile{blocks: c.Blocks, put: op.Put, object: c.Object, uploaded: true}
		for _, b := range c.Blocks {
			file.parity = append(file.parity, simScheme(p.protection, b).Parity)
		}
		p.write(change.Path, file, change.IfVersion)
	case *varvepb.Change_Delete:
		for _, path := range p.find(change, source, change.Path, op.Delete.MissingOk) {
			p.require(path, change.IfVersion)
			p.delete(path)
		}
		if p.long && op.Delete.MissingOk && !change.Recursive {
			p.delete(change.Path)
		}
	case *varvepb.Change_Copy:
		for _, path := range p.find(change, source, op.Copy.From, op.Copy.MissingOk) {
			to := change.Path + path[len(op.Copy.From):]
			if p.write(to, *source[path], change.IfVersion); op.Copy.Move {
				e := p.edits[to]
				e.movedFrom = path
				p.edits[to] = e
				p.delete(path)
			}
		}
	case *varvepb.Change_Restore:
		for _, path := range differingPaths(p.tree, source, change.Path) {
			if source[path] == nil {
				p.delete(path)
			} else {
				p.write(path, *source[path], nil)
				e := p.edits[path]
				e.restored = true
				p.edits[path] = e
			}
		}
	}
}

func differingPaths(a, b files, prefix string) []string {
	both := maps.Clone(a)
	maps.Copy(both, b)
	return slices.DeleteFunc(keysOf(both), func(path string) bool { return !strings.HasPrefix(path, prefix) || a[path].equals(b[path]) })
}

func (p planner) find(change *varvepb.Change, source files, from string, missingOK bool) (found []string) {
	for _, path := range keysOf(source) {
		if path == from || change.Recursive && strings.HasPrefix(path, from) {
			found = append(found, path)
		}
	}
	if len(found) == 0 && !missingOK {
		p.faults.add(errs.NotFound)
		p.require(change.Path, change.IfVersion)
	}
	return found
}

func (p planner) require(path string, version *uint64) {
	if version != nil && *version != p.tree[path].at() {
		p.faults.add(errs.Conflict)
	}
}

func (p planner) write(path string, file plainFile, condition *uint64) {
	e := p.edits[path]
	if e.file != nil {
		p.faults.add(errs.Invalid)
	}
	// A copy of a transaction's own file counts as its upload, since that is what it may be.
	file.uploaded = file.uploaded || file.version == uncommitted
	file.version, e.file = uncommitted, &file
	if !p.implicit {
		p.require(path, condition)
	}
	p.edits[path] = e
}

func (p planner) delete(path string) {
	if _, written := p.edits[path]; !written {
		p.edits[path] = plainEdit{}
	}
}

// makeVersion commits edits to the head.
func (m *model) makeVersion(all edits, options *varvepb.CommitOptions, spelled, author string) {
	v := modelVersion{files: maps.Clone(m.history[m.newest()].files), loggedMs: m.nowMs, unixMs: m.unixMs, message: options.GetMessage(), author: author}
	for path, e := range all {
		if e.file != nil || v.files[path] != nil {
			v.changed = append(v.changed, path)
		}
		if delete(v.files, path); e.file != nil {
			file := *e.file
			file.version, file.uploaded = m.newest()+1, false
			v.files[path] = &file
		}
	}
	m.history = append(m.history, v)
	if key := options.GetIdempotencyKey(); key != "" {
		m.keys[key] = modelKey{changes: spelled, version: m.newest(), usedMs: m.nowMs}
	}
}

// decidedEarly returns what a commit's key or its condition on the head makes of it, if anything.
func (m *model) decidedEarly(options *varvepb.CommitOptions, spelled string) (ending, bool) {
	used, found := m.keys[options.GetIdempotencyKey()]
	switch {
	case found && used.changes == spelled:
		return ending{version: used.version}, true
	case found:
		return ending{code: errs.Invalid}, true
	}
	return ending{code: errs.Conflict}, options != nil && options.IfHead != nil && *options.IfHead != m.newest()
}
