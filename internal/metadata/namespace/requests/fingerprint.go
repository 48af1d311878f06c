package requests

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// A fingerprint is what an idempotency key compares. It is the sum of its parts' digests as 256-bit numbers,
// so the parts may come in any order and any number of pieces, and be taken out again. It leaves out where the
// bytes lie and the conditions, since a job that runs again uploads afresh and may have seen newer versions.

// AddDigest returns fingerprint + sign × digest. Either may be empty, which is 0.
func AddDigest(fingerprint []byte, sign int, digest []byte) []byte {
	sum, carry := make([]byte, sha256.Size), 0
	copy(sum, fingerprint)
	for i, digit := range digest {
		carry += int(sum[i]) + sign*int(digit)
		sum[i], carry = byte(carry), carry>>8
	}
	return sum
}

func DigestOf(data []byte) []byte {
	digest := sha256.Sum256(data)
	return digest[:]
}

// AddChanges sums up the changes of one commit, whose order does not matter.
func AddChanges(fingerprint []byte, changes []*pb.Change) []byte {
	for _, change := range changes {
		fingerprint = AddDigest(fingerprint, 1, DigestOf(DescribeChange(change)))
	}
	return fingerprint
}

// AddFile counts a long transaction's file in or out. There a later write replaces an earlier one, so what
// counts is the file that a path ends up with, and neither the order of the writes nor their number.
func (s *Step) AddFile(t *pb.Transaction, sign int, path string, file *pb.File) {
	t.DoorHeaders = s.doorHeadersOf(t)
	if o := file.Object; len(t.DoorHeaders) > 0 && len(o.GetHeaders()) > 0 && !o.Native {
		t.DoorHeaders = AddDigest(t.DoorHeaders, sign, DigestOf(AppendFields(AppendFields(nil, path), o.Headers...)))
	}
	put := &varvepb.Change_Put{Put: &varvepb.Put{ContentType: file.ContentType, Metadata: schema.MetadataMap(file.Metadata)}}
	change := &pb.Change{Change: &varvepb.Change{Path: path, Op: put}, Blocks: file.Blocks, Object: file.Object}
	t.Fingerprint = AddDigest(t.Fingerprint, sign, DigestOf(DescribeChange(change)))
}

// AddRemovals counts a long transaction's deletions and restores as they were asked for, since what they
// find differs when a job runs again. A restore undoes what came before it, so its place in the order counts.
func (s *Step) AddRemovals(t *pb.Transaction, changes []*pb.Change) {
	for _, c := range changes {
		claims := s.Header.Level >= level.Two && ClaimsAbsence(c.Change)
		switch {
		case claims && !t.CountsAbsences:
			continue
		case c.Change.GetRestore() != nil:
			t.Removals = DigestOf(append(DescribeChange(c), t.Removals...))
		case c.Change.GetDelete() != nil || c.Change.GetCopy().GetMove():
			t.Removals = AddChanges(t.Removals, []*pb.Change{c})
		}
		if claims {
			t.Absences = AddChanges(t.Absences, []*pb.Change{c})
		}
	}
}

// ClaimsAbsence reports whether a change deletes a path only if that is absent. It changes nothing, but can conflict.
func ClaimsAbsence(c *varvepb.Change) bool {
	return c.GetDelete().GetMissingOk() && c.IfSeen != nil && c.IfSeen.Version == 0 && c.IfSeen.Written == 0
}

// FingerprintOf returns that of all that a transaction has written.
func FingerprintOf(t *pb.Transaction) []byte { return AddDigest(t.Fingerprint, 1, t.Removals) }

// doorHeadersOf sums up the headers of the files that a transaction has from the S3 door. Level 0 left those out of the fingerprints
// that its keys still hold, so they are summed apart. The sum is nil if it is not known. The transaction is nil for a plain commit.
func (s *Step) doorHeadersOf(t *pb.Transaction) []byte {
	switch {
	case s.Header.Level < level.One:
		return nil
	case t == nil || t.Kind != pb.Transaction_KIND_LONG || len(t.Fingerprint) == 0:
		return []byte{0}
	}
	return t.DoorHeaders
}

// Contents is what an idempotency key compares.
type Contents struct {
	Fingerprint, doorHeaders, absences []byte
	// changes is their fingerprint, if a caller's digest has taken its place. A repeat by de1d3e55's `cp` gives no digest.
	changes []byte
	// base and refusals are only kept, for a repeat to go as the first run did.
	base     *uint64
	refusals *pb.Refusals
}

// ContentsOfCommit is for one outside of any transaction.
func (s *Step) ContentsOfCommit(changes []*pb.Change) Contents {
	return Contents{Fingerprint: AddChanges(nil, changes), doorHeaders: s.doorHeadersOf(nil)}
}

// ContentsOf is for the commit of a transaction.
func (s *Step) ContentsOf(t *pb.Transaction) Contents {
	c := Contents{Fingerprint: FingerprintOf(t), doorHeaders: s.doorHeadersOf(t), absences: t.Absences}
	if s.Header.Level >= level.Two && t.Kind == pb.Transaction_KIND_LONG {
		c.base, c.refusals = new(t.Base), t.Refusals
	}
	return c
}

// Compared returns the contents, unless the caller has given a digest of its own.
func (c Contents) Compared(options *varvepb.CommitOptions) Contents {
	if len(options.GetKeyDigest()) == 0 {
		return c
	}
	return Contents{Fingerprint: DigestOf(append([]byte("\x00key digest"), options.KeyDigest...)), changes: c.Fingerprint, base: c.base, refusals: c.refusals}
}

// Key returns the row of an idempotency key that has made a version of these contents.
func (c Contents) Key(version uint64) *pb.Key {
	return &pb.Key{Fingerprint: c.Fingerprint, DoorHeaders: c.doorHeaders, Version: version, Base: c.base, Refusals: c.refusals}
}

// Match passes over headers that either side has not summed up, so that a true repeat is never refused. So it does over claims of
// absent paths if the first run made none, as none did below level 2, or with an earlier library.
func (c Contents) Match(used *pb.Key) bool {
	unknown := len(c.doorHeaders) == 0 || len(used.DoorHeaders) == 0
	same := bytes.Equal(c.Fingerprint, used.Fingerprint) || len(c.absences) > 0 && bytes.Equal(AddDigest(c.Fingerprint, -1, c.absences), used.Fingerprint)
	same = same || len(used.Changes) > 0 && bytes.Equal(c.Fingerprint, used.Changes)
	return same && (unknown || bytes.Equal(bytes.TrimRight(c.doorHeaders, "\x00"), bytes.TrimRight(used.DoorHeaders, "\x00")))
}

func AppendFields(out []byte, fields ...string) []byte {
	for _, field := range fields {
		out = append(binary.AppendUvarint(out, uint64(len(field))), field...)
	}
	return out
}

// DescribeChange is an encoding that, unlike protobuf's, is the same on every replica and for ever.
func DescribeChange(c *pb.Change) []byte {
	var out []byte
	add := func(fields ...string) { out = AppendFields(out, fields...) }
	change := c.GetChange()
	add(change.GetPath())
	switch put, from := change.GetPut(), change.GetCopy(); {
	case put != nil:
		add("put", put.ContentType)
		for pair := range slices.Chunk(schema.AppendMetadata(slices.Clip(c.Metadata), put.Metadata), 2) {
			if pair[0] != names.TimeKey {
				out = AppendFields(AppendFields(out, "metadata"), pair...)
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
