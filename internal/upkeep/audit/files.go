package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// references posts a file's blocks. key is of the row that has the file, which may be nil.
func (p *pass) references(key []byte, file *pb.File) {
	size := uint64(0)
	for _, b := range file.GetBlocks() {
		if len(b.GetSha256()) != hashBytes {
			p.fault("%s names a malformed hash", describe(key))
			continue
		}
		p.add(bookReferences, sizedKey(b.Sha256, b.Size), 1)
		size += uint64(b.Size)
	}
	if size != file.GetSize() {
		p.fault("%s has %d bytes, and its blocks have %d", describe(key), file.GetSize(), size)
	}
}

func (p *pass) livingFile(key []byte, file *pb.File) {
	p.references(key, file)
	p.earlier(key[1:], file)
	p.wantTrace(key[1:], file.Created)
	p.counted.Files++
	p.counted.Bytes += file.Size
	if file.Created == 0 || file.Created > file.Birth || file.Birth > p.header.Head {
		p.fault("%s was born in version %d, which there is not", describe(key), file.Birth)
	}
}

// deadFile posts what must lead the collector to a dead file: the change that killed it, if expiry has
// not come to that yet, and else an entry among the kept files.
func (p *pass) deadFile(key []byte, file *pb.File) {
	p.references(key, file)
	p.counted.HistoricalBytes += file.Size
	path, death := splitDeadKey(key)
	p.earlier(path, file)
	var hashes []byte
	for _, b := range file.Blocks {
		if len(file.Blocks) <= maxCarriedHashes {
			hashes = append(hashes, b.GetSha256()...)
		}
	}
	passed, described := p.disposedOf(append(keyOf(tableVersions, death), path...)), deathKey(path, death, file.Birth, file.Size, hashes)
	// An import's tombstone does not wait for expiry to come to its version.
	switch tombstone := file.Birth == tombstoneBirth && death <= p.header.Oldest && len(file.Blocks) == 0; {
	case !tombstone && (file.Birth == 0 || file.Birth >= death || death > p.header.Head):
		p.fault("%s cannot have been born in version %d", describe(key), file.Birth)
	case passed || tombstone:
		p.add(bookKept, described, 1)
	default:
		p.add(bookDeaths, described, 1)
	}
}

// deathKey is a dead file's key in the ledger. It has all that expiry believes of the file without reading it.
func deathKey(path []byte, death, birth, size uint64, hashes []byte) []byte {
	sum := sha256.Sum256(append(keyOf(0, birth, size), hashes...))
	return append(deadKey(path, death), sum[:deathSumBytes]...)
}

// death posts a change that leads to a dead file. A deletion will also remove the trace of the path's creation.
func (p *pass) death(b book, path []byte, version uint64, changed *pb.Changed) {
	p.take(b, deathKey(path, version, changed.Birth, changed.Size, changed.Hashes), 1)
	if changed.Deleted {
		p.wantTrace(path, changed.Created)
	}
}

func (p *pass) disposedOf(changeKey []byte) bool {
	return bytes.Compare(changeKey, p.header.DisposedTo) < 0
}

func (p *pass) version(key []byte, cursor *tables.Cursor) {
	last, path := numberAt(key, 0), key[afterNumber:]
	if last == 0 || last > p.header.Head || bytes.Compare(key, p.header.ForgottenTo) < 0 {
		p.fault("version %d has a row, and is forgotten or still to come", last)
		return
	}
	if string(path) != historyMark {
		p.change(last, path, decode[pb.Changed](cursor))
		return
	}
	versions := decode[pb.History](cursor).Versions
	for i, v := range versions {
		version := last - uint64(len(versions)-1-i)
		if version >= p.header.Oldest {
			p.versions++
		}
		for _, changed := range v.Listed {
			p.change(version, []byte(changed.Path), changed)
		}
	}
}

func (p *pass) change(version uint64, path []byte, changed *pb.Changed) {
	if changed.Birth == 0 || p.disposedOf(append(keyOf(tableVersions, version), path...)) {
		return
	}
	if p.death(bookDeaths, path, version, changed); len(changed.File) == 0 {
		return
	}
	key, file := deadKey(path, version), &pb.File{}
	if file.UnmarshalVT(changed.File) != nil || file.Birth != changed.Birth {
		p.fault("%s is not the file that its change speaks of", describe(key))
	}
	p.references(key, file)
	p.counted.HistoricalBytes += file.Size
}

// earlier posts the dead files that a row leads to, and that must lie inline in the changes which killed them.
func (p *pass) earlier(path []byte, file *pb.File) {
	for rest, death := file.Earlier, file.Birth; len(rest) > 0 && !p.disposedOf(append(keyOf(tableVersions, death), path...)); {
		life, n := binary.Uvarint(rest)
		if n <= 0 || life == 0 || life >= death {
			p.fault("%s cannot have lived for %d versions", describe(deadKey(path, death)), life)
			return
		}
		p.add(bookDeaths, deathKey(path, death, death-life, 0, nil), 1)
		rest, death = rest[n:], death-life
	}
}

func (p *pass) afterPin(version uint64) bool {
	return p.header.OldestPin != 0 && version >= p.header.OldestPin
}

func (p *pass) wantTrace(path []byte, created uint64) {
	if p.afterPin(created) && p.disposedOf(append(keyOf(tableVersions, created), path...)) {
		p.add(bookTraces, append(keyOf(tableTraces, created), path...), 1)
	}
}

// trace must stand for a creation if some pin is older, and else be on its way out.
func (p *pass) trace(key []byte) {
	if version := numberAt(key, 0); p.afterPin(version) {
		p.take(bookTraces, key, 1)
	} else if version > p.header.Oldest || bytes.Compare(key, p.header.UntracedTo) < 0 {
		p.fault("%s has a trace that nothing needs, and that expiry will not come to", describe(key))
	}
}

func (p *pass) snapshot(snapshot *pb.Snapshot) {
	if !snapshot.Deleted {
		p.counted.Snapshots++
		p.add(bookPins, pinKey(snapshot.Version, snapshot.Folder), 1)
	}
}

func (p *pass) pin(key []byte, pin *pb.Pin) {
	p.counted.OldestPin = cmp.Or(p.counted.OldestPin, numberAt(key, 0)+1)
	if p.pinned = append(p.pinned, numberAt(key, 0)); pin.Bases > 0 {
		p.bases = append(p.bases, numberAt(key, 0))
	}
	p.take(bookPins, key, pin.Count)
	p.take(bookBases, key, pin.Bases)
	if pin.Count == 0 || numberAt(key, 0) > p.header.Head {
		p.fault("%s keeps nothing", describe(key))
	}
}

// kept checks that some pin needs a dead file or a tombstone, or that a cleanup will look at it. The pins have been read.
func (p *pass) kept(key []byte, dead *pb.Changed) {
	death, path, since := numberAt(key, 0), key[afterNumber:], dead.Birth
	p.death(bookKept, path, death, dead)
	needed := false
	if dead.Birth == tombstoneBirth {
		since, needed = dead.Created, len(p.bases) > 0 && p.bases[0] < death
	}
	if next, _ := slices.BinarySearch(p.pinned, since); next < len(p.pinned) && p.pinned[next] < death {
		needed = true
	}
	needed = needed || p.folderKeeps(path, dead.Birth, death)
	if !needed && !p.cleanupIsDue(key) {
		p.fault("%s is kept, though no pin needs it, and no cleanup will let it go", describe(deadKey(path, death)))
	}
}

func (p *pass) cleanupIsDue(key []byte) bool {
	return slices.ContainsFunc(p.keptCleanups, func(cleanup *pb.Cleanup) bool {
		return bytes.Compare(cleanup.From, key) <= 0 && bytes.Compare(key, cleanup.To) < 0
	})
}

// deletion must lead to a tombstone or to a folder's forgotten deletions, and is kept only while some pin is older.
func (p *pass) deletion(key []byte) {
	p.counted.NotedDeletions++
	version, path := numberAt(key, 0), key[afterNumber:]
	if bytes.IndexByte(path, 0) >= 0 {
		p.take(bookKept, key, 1)
	} else {
		p.take(bookKept, deathKey(path, version, tombstoneBirth, 0, nil), 1)
	}
	if !p.afterPin(version) && !p.cleanupIsDue(key) {
		p.fault("%s is kept, though no pin is older, and no cleanup will let it go", describe(key))
	}
}
