package namespace

import (
	"github.com/tidewater-imaging/varve/internal/base/prefetch"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A node applies a few commits to one namespace and then turns to another, so all that an entry needs has left the processor's cache.
// These ask for it early and together, one step of pointers at a time. Only speed depends on them.

// expectHeader comes before the entry is decoded.
func (m *Machine) expectHeader(entry []byte) {
	const mostBytes = 4 << 10 // The processor fetches the rest by itself.
	prefetch.Object(m)
	prefetch.Bytes(entry[:min(len(entry), mostBytes)])
	prefetch.Object(m.header)
	m.leases.Expect()
	m.outcomes.ExpectSpans()
}

// expectSettings comes after that.
func (m *Machine) expectSettings() {
	h := m.header
	prefetch.Object(h.Settings)
	prefetch.Object(h.Open)
	m.leases.ExpectTotals()
	for _, key := range [...][]byte{h.DisposedTo, h.ForgottenTo, h.UntracedTo} {
		prefetch.Bytes(key)
	}
}

// expectRows names the rows that a batch is likely to read.
func (s step) expectRows(batch *pb.Batch) {
	s.blocks.ExpectPacks(batch.GetPacks())
	for _, command := range batch.GetCommands() {
		s.eachKeyRead(command.GetCommit(), s.Rows.Expect)
		s.outcomes.Expect(command.Request)
	}
	s.leases.ExpectRenewal()
	if settings := s.Header.Settings; settings != nil {
		prefetch.Object(settings.BlockSize)
		prefetch.Object(settings.Protection)
		prefetch.Object(settings.Copies)
		prefetch.Object(settings.Stripe)
		prefetch.Object(settings.KeepVersions)
		prefetch.Object(settings.KeepForMs)
		prefetch.Object(settings.MaxStagedBytes)
	}
}

func (s *scratch) eachKeyRead(commit *pb.Commit, visit func(key []byte)) {
	for _, c := range commit.GetChanges() {
		for _, path := range [...]string{c.GetChange().GetPath(), c.GetChange().GetCopy().GetFrom()} {
			if path != "" {
				s.key = append(append(s.key[:0], schema.Files), path...)
				visit(s.key)
			}
		}
		for _, b := range c.GetBlocks() {
			s.key = append(append(s.key[:0], schema.Blocks), b.GetSha256()...)
			visit(s.key)
		}
	}
}
