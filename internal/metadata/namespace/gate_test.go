package namespace

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestGateRefusesAPackThatIsNotSafelyStored(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *blockpb.Pack){
		"eight shards of nine":   func(_ *rig, p *blockpb.Pack) { p.Shards = p.Shards[:8] },
		"two shards on one node": func(_ *rig, p *blockpb.Pack) { p.Shards[8].Node = 2 },
		"four shards in a zone":  func(b *rig, p *blockpb.Pack) { b.tell(13, 1, false); p.Shards[1].Node = 13 },
		"an unknown node":        func(_ *rig, p *blockpb.Pack) { p.Shards[0].Node = 99 },
		"a node marked down":     func(b *rig, _ *blockpb.Pack) { b.tell(5, 1, true) },
		"a node wiped since":     func(b *rig, _ *blockpb.Pack) { b.tell(5, 2, false) },
		"an incarnation to come": func(_ *rig, p *blockpb.Pack) { p.Shards[0].Incarnation = 2 },
		"a lease that has ended": func(b *rig, _ *blockpb.Pack) { b.endLease(b.lease, nil) },
		"a lease of the future":  func(b *rig, p *blockpb.Pack) { p.Id.Lease = b.index + 5 },
		"a lease with no budget": func(b *rig, p *blockpb.Pack) { p.Id.Lease = b.reserve(&pb.Reserve{}).Lease.Id },
		"less than was asked": func(_ *rig, p *blockpb.Pack) {
			p.Scheme, p.Shards = &block.Scheme{Data: 1, Parity: 2}, p.Shards[:3]
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRig(t)
			request := b.request(nine(), put("a", "bytes"))
			spoil(b, request.GetCommit().Packs[0])
			b.restart()
			result := b.apply(request)
			if len(result.Refusals) != 1 || result.Error.Settled || block.FormatScheme(result.Refusals[0].Scheme) != "6+3" {
				t.Fatalf("got %v, want a refusal that asks for 6+3", result)
			}
			b.wantCode(b.locate("", "a").Error, errs.NotFound)

			// The same request goes through once its bytes are written again.
			b.lease = b.openLease()
			request.GetCommit().Packs[0] = b.pack(request.GetCommit().Packs[0].Blocks, 1, 2, 3, 4, 6, 7, 8, 9, 10)
			b.wantVersion(b.apply(request), 1)
		})
	}
}

func TestAPackEntersOnlyOnce(t *testing.T) {
	b := newRig(t)
	first := b.request(three(), put("a", "bytes"))
	b.wantVersion(b.apply(first), 1)
	first.Request = b.newID()
	if result := b.apply(first); len(result.Refusals) != 1 {
		t.Fatalf("got %v, want a refusal", result)
	}
}

func TestAFileCannotNameABlockThatWasNotUploaded(t *testing.T) {
	b := newRig(t)
	request := b.request(three(), put("a", "bytes"))
	request.GetCommit().Changes = append(request.GetCommit().Changes, put("b", "other"))
	if err := b.apply(request).Error; !err.GetSendBytes() || err.Settled {
		t.Fatalf("got %v, want to be asked for the bytes", err)
	}
}

func TestOldNewsOfANodeIsIgnored(t *testing.T) {
	b := newRig(t)
	b.tell(1, 1, true)
	b.epoch -= 2
	b.tell(1, 1, false)
	if result := b.commit(put("a", "bytes")); len(result.Refusals) != 1 {
		t.Fatalf("got %v, want a refusal", result)
	}
}

func TestEqualContentNeverLowersProtection(t *testing.T) {
	b := newRig(t)
	scheme := func(path string) string { return block.FormatScheme(b.packOf(path).Scheme) }
	b.commit(put("weak", "bytes"))
	b.wantVersion(b.apply(b.request(nine(), put("strong", "bytes"))), 2)
	again := b.request(three(), put("weak again", "bytes"))
	if result := b.apply(again); len(result.Refusals) != 1 || block.FormatScheme(result.Refusals[0].Scheme) != "6+3" || scheme("strong") != "6+3" {
		t.Fatalf("got %v, want a refusal that asks for 6+3", result)
	}
	again.GetCommit().Packs[0] = b.pack(put("", "bytes").Blocks, nine()...)
	b.wantVersion(b.apply(again), 3)
	if scheme("weak") != "6+3" || scheme("strong") != "6+3" || scheme("weak again") != "6+3" {
		t.Fatalf("the block is %s, want 6+3 under every name", scheme("strong"))
	}

	// Once the stripe is degraded it cannot be reused, and three copies cannot replace it.
	b.tell(9, 1, true)
	request := b.request(three(), put("later", "bytes"))
	result := b.apply(request)
	if len(result.Refusals) != 1 || block.FormatScheme(result.Refusals[0].Scheme) != "6+3" {
		t.Fatalf("got %v, want a refusal that asks for 6+3", result)
	}
	request.GetCommit().Packs[0] = b.pack(put("", "bytes").Blocks, 1, 2, 3, 4, 5, 6, 7, 8, 10)
	b.wantVersion(b.apply(request), 4)
	if last := b.packOf("strong").Shards[8].Node; last != 10 {
		t.Fatalf("the block still lies on node %d", last)
	}
}

func TestALostBlockCannotBeCopiedUntilItIsUploadedAgain(t *testing.T) {
	b := newRig(t)
	b.commit(put("a", "bytes"))
	b.tell(1, 2, false)
	b.tell(2, 2, false)
	b.tell(3, 1, true)
	b.wantVersion(b.commit(cp("a", "only unreachable", false)), 2)
	b.tell(3, 2, false)
	b.wantCode(b.commit(cp("a", "b", false)).Error, errs.Damaged)
	b.wantVersion(b.apply(b.request([]uint32{4, 5, 6}, put("c", "bytes"))), 3)
	b.wantVersion(b.commit(cp("a", "b", false)), 4)
}

func TestNewSettingsReachAGatewayThatHoldsAnOlderLease(t *testing.T) {
	b := newRig(t)
	configure := &pb.Command_Configure{Configure: &varvepb.Settings{Copies: &block.Scheme{Data: 1, Parity: 1}}}
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: configure}), 0)
	result := b.commit(put("a", "bytes"))
	if len(result.Refusals) != 1 || block.FormatScheme(result.Refusals[0].Scheme) != "2x" {
		t.Fatalf("got %v, want a refusal that asks for 2x", result)
	}
}

func TestALeaseEndsOnlyIfNoRenewalCameBetween(t *testing.T) {
	b := newRig(t)
	seen := b.reserve(&pb.Reserve{Lease: b.lease}).Lease.Renewals
	b.commit(put("a", "use renews it"))
	b.endLease(b.lease, &seen)
	seen = b.reserve(&pb.Reserve{Lease: b.lease}).Lease.GetRenewals()
	if seen == 0 {
		t.Fatal("an ending that had missed a renewal ended the lease")
	}
	b.endLease(b.lease, &seen)
	b.restart()
	b.wantCode(b.reserve(&pb.Reserve{Lease: b.lease}).Error, errs.Unavailable)
}

func TestStagedBytesStayUnderTheCap(t *testing.T) {
	b := newRig(t)
	b.endLease(b.lease, nil)
	b.wantCode(b.reserve(&pb.Reserve{NeedBytes: 17 << 30}).Error, errs.Full)
	large := b.reserve(&pb.Reserve{NeedBytes: 15 << 30, SpareBytes: 8 << 30}).Lease
	b.wantCode(b.reserve(&pb.Reserve{NeedBytes: 2 << 30}).Error, errs.Overloaded)
	b.wantCode(b.reserve(&pb.Reserve{NeedBytes: 1 << 29}).Error, errs.Overloaded)
	b.wantCode(b.reserve(&pb.Reserve{NeedBytes: 1 << 20}).Error, "")
	if staged := b.describe().StagedBytes; staged < 15<<30 || staged > 16<<30 {
		t.Fatalf("%d bytes are staged", staged)
	}
	b.endLease(large.Id, nil)
	b.wantCode(b.reserve(&pb.Reserve{NeedBytes: 2 << 30}).Error, "")
}

func TestTheDefaultNeverAdaptsAndWhatIsSuggestedLeavesAStoreToSpare(t *testing.T) {
	const copies = "--protection replicated --copies "
	for stores, want := range map[int]string{1: copies + "1", 2: copies + "2", 3: copies + "2", 4: copies + "3", 6: "--stripe 2+3", 9: "--stripe 5+3"} {
		if _, err := FirstSettings(nil, stores); !errs.Is(err, errs.Invalid) || !strings.Contains(err.Error(), "`"+want+"`") {
			t.Errorf("%d stores: got %v, want a refusal that suggests %s", stores, err, want)
		}
		if settings, err := FirstSettings(ForSmallCluster(nil, stores), stores); err != nil || len(Notes(settings)) == 0 {
			t.Errorf("%d stores: the suggestion gives %v, %v", stores, settings, err)
		}
	}
	if settings, err := FirstSettings(nil, 10); err != nil || block.FormatScheme(settings.Stripe) != "6+3" || len(Notes(settings)) > 0 {
		t.Errorf("10 stores: got %v, %v", settings, err)
	}
	for protection, stores := range map[string]int{block.Auto: 8, block.Erasure: 8, block.Replicated: 2, "raid": 12} {
		if _, err := FirstSettings(&varvepb.Settings{Protection: &protection}, stores); !errs.Is(err, errs.Invalid) {
			t.Errorf("%s on %d stores: got %v", protection, stores, err)
		}
	}
}
