package upload

import (
	"slices"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// uploadOf has a file for each letter. Capitals are new paths.
func uploadOf(t *testing.T, lease *leases.Lease, letters string) *Upload {
	u := &Upload{lease: lease, settings: lease.Settings, ns: &clusterpb.Namespace{}, intake: []byte(letters)}
	for i, letter := range letters {
		b, err := u.gather(u.intake[i:][:1])
		if err != nil {
			t.Fatal(err)
		}
		if letter < 'a' {
			u.NoteNewPath([]*blockpb.Block{b})
		}
	}
	return u
}

func TestNewPathsComeLastInABatchThatTakesSeveralPacks(t *testing.T) {
	t.Parallel()
	for blockBytes, want := range map[uint32][]string{4: {"bcef", "AD"}, 6: {"AbcDef"}} {
		lease := &leases.Lease{Settings: &varvepb.Settings{BlockSize: &blockBytes, Copies: &block.Scheme{Data: 1, Parity: 2}}}
		var p Packer
		first, second := uploadOf(t, lease, "Abc"), uploadOf(t, lease, "Def")
		p.Expect(first)
		p.Expect(second)
		p.Add(first)
		p.Add(second)
		p.End()
		var got []string
		for _, u := range p.Packs {
			got = append(got, string(u.Data))
			for i, b := range u.Pack.Blocks {
				if !slices.Equal(b.Sha256, block.Describe(u.Data[i:][:1]).Sha256) {
					t.Errorf("block %d of %q has another's hash", i, u.Data)
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the packs are %q, want %q", got, want)
		}
	}
}
