package host

import (
	"hash/crc32"
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func TestAnEntryThatWasDecodedAheadIsGivenOutOnceAndKeptNoLongerThanItsProposal(t *testing.T) {
	var a decodedAhead
	kept := func() (n int) {
		for range a.entries.Range {
			n++
		}
		return n
	}
	var dones []func(any, error)
	var entries [][]byte
	answered := 0
	for i := range uint64(100) {
		entry := route.Encode(&pb.Entry{LoggedMs: i, Command: make([]byte, maxAheadEntryBytes/2)})
		entries, dones = append(entries, entry), append(dones, a.add(entry, func(any, error) { answered++ }))
	}
	before := kept()
	if before == 0 || before > 2*maxAheadBytes/maxAheadEntryBytes+1 {
		t.Fatalf("%d entries are kept", before)
	}
	if first, second := a.take(slices.Clone(entries[0])), a.take(entries[0]); first == second || kept() != before-1 {
		t.Error("an entry was not given out exactly once")
	}
	// Another entry with the same checksum.
	other := namespace.Decode(entries[1])
	a.entries.Store(crc32.ChecksumIEEE(entries[0]), decodedEntry{entries[1], other})
	if a.take(entries[0]) == other {
		t.Error("an entry was taken for another")
	}
	for _, done := range dones {
		done(nil, nil)
	}
	if kept() != 0 || a.bytes.Load() != 0 || answered != len(dones) {
		t.Errorf("after %d answers, %d entries and %d bytes are left", answered, kept(), a.bytes.Load())
	}
}
