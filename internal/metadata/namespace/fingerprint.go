package namespace

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A fingerprint is what an idempotency key compares. It is the sum of its parts' digests as 256-bit numbers,
// so the parts may come in any order and any number of pieces, and be taken out again. It leaves out where the
// bytes lie and the conditions, since a job that runs again uploads afresh and may have seen newer versions.

// addDigest returns fingerprint + sign × digest. Either may be empty, which is 0.
func addDigest(fingerprint []byte, sign int, digest []byte) []byte {
	sum, carry := make([]byte, sha256.Size), 0
	copy(sum, fingerprint)
	for i, digit := range digest {
		carry += int(sum[i]) + sign*int(digit)
		sum[i], carry = byte(carry), carry>>8
	}
	return sum
}

func digestOf(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:]
}

// addChanges sums up the changes of one commit, whose order does not matter.
func addChanges(fingerprint []byte, changes []*pb.Change) []byte {
	for _, change := range changes {
		fingerprint = addDigest(fingerprint, 1, digestOf(describeChange(change)))
	}
	return fingerprint
}

// addFile counts a long transaction's file in or out. There a later write replaces an earlier one, so what
// counts is the file that a path ends up with, and neither the order of the writes nor their number.
func (s step) addFile(t *pb.Transaction, sign int, path string, file *pb.File) {
	t.DoorHeaders = s.doorHeadersOf(t)
	if o := file.Object; len(t.DoorHeaders) > 0 && len(o.GetHeaders()) > 0 && !o.Native {
		t.DoorHeaders = addDigest(t.DoorHeaders, sign, digestOf(appendFields(appendFields(nil, path), o.Headers...)))
	}
	put := &varvepb.Change_Put{Put: &varvepb.Put{ContentType: file.ContentType, Metadata: metadataMap(file.Metadata)}}
	change := &pb.Change{Change: &varvepb.Change{Path: path, Op: put}, Blocks: file.Blocks, Object: file.Object}
	t.Fingerprint = addDigest(t.Fingerprint, sign, digestOf(describeChange(change)))
}

// addRemovals counts a long transaction's deletions and restores as they were asked for, since what they
// find differs when a job runs again. A restore undoes what came before it, so its place in the order counts.
func (s step) addRemovals(t *pb.Transaction, changes []*pb.Change) {
	for _, c := range changes {
		claims := s.Header.Level >= level.Two && ClaimsAbsence(c.Change)
		switch {
		case claims && !t.CountsAbsences:
			continue
		case restores(c):
			t.Removals = digestOf(append(describeChange(c), t.Removals...))
		case c.Change.GetDelete() != nil || c.Change.GetCopy().GetMove():
			t.Removals = addChanges(t.Removals, []*pb.Change{c})
		}
		if claims {
			t.Absences = addChanges(t.Absences, []*pb.Change{c})
		}
	}
}

// ClaimsAbsence reports whether a change deletes a path only if that is absent. It changes nothing, but can conflict.
func ClaimsAbsence(c *varvepb.Change) bool {
	return c.GetDelete().GetMissingOk() && c.IfSeen != nil && c.IfSeen.Version == 0 && c.IfSeen.Written == 0
}

func fingerprintOf(t *pb.Transaction) []byte { return addDigest(t.Fingerprint, 1, t.Removals) }

// doorHeadersOf sums up the headers of the files that a transaction has from the S3 door. Level 0 left those out of the fingerprints
// that its keys still hold, so they are summed apart. The sum is nil if it is not known. The transaction is nil for a plain commit.
func (s step) doorHeadersOf(t *pb.Transaction) []byte {
	switch {
	case s.Header.Level < level.One:
		return nil
	case t == nil || t.Kind != pb.Transaction_KIND_LONG || len(t.Fingerprint) == 0:
		return []byte{0}
	}
	return t.DoorHeaders
}

// contents is what an idempotency key compares.
type contents struct {
	fingerprint, doorHeaders, absences []byte
	// changes is their fingerprint, if a caller's digest has taken its place. A repeat by de1d3e55's `cp` gives no digest.
	changes []byte
	// base and refusals are only kept, for a repeat to go as the first run did.
	base     *uint64
	refusals *pb.Refusals
}

func (s step) contentsOf(t *pb.Transaction) contents {
	c := contents{fingerprint: fingerprintOf(t), doorHeaders: s.doorHeadersOf(t), absences: t.Absences}
	if s.Header.Level >= level.Two && t.Kind == pb.Transaction_KIND_LONG {
		c.base, c.refusals = new(t.Base), t.Refusals
	}
	return c
}

// compared returns the contents, unless the caller has given a digest of its own.
func (c contents) compared(options *varvepb.CommitOptions) contents {
	if len(options.GetKeyDigest()) == 0 {
		return c
	}
	return contents{fingerprint: digestOf(append([]byte("\x00key digest"), options.KeyDigest...)), changes: c.fingerprint, base: c.base, refusals: c.refusals}
}

func (c contents) key(version uint64) *pb.Key {
	return &pb.Key{Fingerprint: c.fingerprint, DoorHeaders: c.doorHeaders, Version: version, Base: c.base, Refusals: c.refusals}
}

// match passes over headers that either side has not summed up, so that a true repeat is never refused. So it does over claims of
// absent paths if the first run made none, as none did below level 2, or with an earlier library.
func (c contents) match(used *pb.Key) bool {
	unknown := len(c.doorHeaders) == 0 || len(used.DoorHeaders) == 0
	same := bytes.Equal(c.fingerprint, used.Fingerprint) || len(c.absences) > 0 && bytes.Equal(addDigest(c.fingerprint, -1, c.absences), used.Fingerprint)
	same = same || len(used.Changes) > 0 && bytes.Equal(c.fingerprint, used.Changes)
	return same && (unknown || bytes.Equal(bytes.TrimRight(c.doorHeaders, "\x00"), bytes.TrimRight(used.DoorHeaders, "\x00")))
}

func appendFields(out []byte, fields ...string) []byte {
	for _, field := range fields {
		out = append(binary.AppendUvarint(out, uint64(len(field))), field...)
	}
	return out
}

// describeChange is an encoding that, unlike protobuf's, is the same on every replica and for ever.
func describeChange(c *pb.Change) []byte {
	var out []byte
	add := func(fields ...string) { out = appendFields(out, fields...) }
	change := c.GetChange()
	add(change.GetPath())
	switch put, from := change.GetPut(), change.GetCopy(); {
	case put != nil:
		add("put", put.ContentType)
		for pair := range slices.Chunk(appendMetadata(slices.Clip(c.Metadata), put.Metadata), 2) {
			if pair[0] != names.TimeKey {
				out = appendFields(appendFields(out, "metadata"), pair...)
			}
		}
		if c.Object.GetNative() { // See doorHeadersOf for the others'.
			for _, field := range c.Object.Headers {
				add("header", field)
			}
		}
		for _, b := range c.Blocks {
			add("block", string(b.GetSha256()))
		}
	case from.GetMove():
		add("move", from.From)
	case from != nil:
		add("copy", from.From, cmp.Or(c.DatedRef, from.FromRef))
	case change.GetRestore() != nil:
		add("restore", cmp.Or(c.DatedRef, change.GetRestore().FromRef))
	default:
		add("delete")
	}
	return out
}

// appendMetadata adds names and values by turns, in the order of the names.
func appendMetadata(list []string, metadata map[string]string) []string {
	names := make([]string, 0, 8) // It stays on the stack.
	for name, value := range metadata {
		if len(metadata) == 1 {
			return append(list, name, value)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	for _, name := range names {
		list = append(list, name, metadata[name])
	}
	return list
}

func metadataMap(list []string) map[string]string {
	if len(list) == 0 {
		return nil
	}
	metadata := map[string]string{}
	for i := 1; i < len(list); i += 2 {
		metadata[list[i-1]] = list[i]
	}
	return metadata
}
