package namespace

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARaiseReachesTheFilesThatChoseThatScheme(t *testing.T) {
	scheme := func(data, parity uint32) *block.Scheme { return &block.Scheme{Data: data, Parity: parity} }
	for name, c := range map[string]struct {
		protection, chosen   string
		copies, stripe, want *block.Scheme
		raise                *varvepb.Settings
	}{
		"a stripe up to the copies":   {block.Replicated, block.Erasure, scheme(1, 3), scheme(2, 1), scheme(3, 3), &varvepb.Settings{Stripe: scheme(3, 3)}},
		"a stripe beyond the copies":  {block.Replicated, block.Erasure, scheme(1, 1), scheme(2, 1), scheme(3, 3), &varvepb.Settings{Stripe: scheme(3, 3)}},
		"copies up to the stripe":     {block.Erasure, block.Replicated, scheme(1, 1), scheme(2, 3), scheme(2, 3), &varvepb.Settings{Copies: scheme(1, 3)}},
		"copies beyond the stripe":    {block.Erasure, block.Replicated, scheme(1, 1), scheme(2, 1), scheme(1, 3), &varvepb.Settings{Copies: scheme(1, 3)}},
		"a small file's stripe, auto": {block.Auto, block.Erasure, scheme(1, 2), scheme(2, 1), scheme(3, 3), &varvepb.Settings{Stripe: scheme(3, 3)}},
	} {
		t.Run(name, func(t *testing.T) {
			settings, change := &varvepb.Settings{Protection: &c.protection, Copies: c.copies, Stripe: c.stripe}, put("a", "x")
			b := rigWith(t, openTables(t), 7, settings)
			had := block.SchemeFor(settings, c.chosen, 1)
			command := b.request(nine()[:block.Width(had)], change)
			command.GetCommit().Protection, command.GetCommit().Packs[0].Scheme = c.chosen, had
			b.wantVersion(b.apply(command), 1)
			raise := &pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: c.raise}}
			b.wantVersion(b.apply(raise), 1)
			b.restart()
			weak := func() []*block.Scheme {
				return b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}}).Weak.GetSchemes()
			}
			if found := weak(); !b.machine.Progress().Raising || len(found) != 1 || block.FormatScheme(found[0]) != block.FormatScheme(c.want) {
				t.Fatalf("raising: %t, and the block is to become %v", b.machine.Progress().Raising, found)
			}
			began, pack := b.machine.header.RaisedIndex, b.pack(change.Blocks, nine()[:block.Width(c.want)]...)
			pack.Scheme = c.want
			swap := &pb.Swap{Packs: []*blockpb.Pack{pack}, From: []*blockpb.PackId{b.packOf("a").Id}}
			b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
			left := weak()
			b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: began}}})
			if len(left) > 0 || b.machine.Progress().Raising {
				t.Fatalf("the raise goes on, for %v", left)
			}
		})
	}
}

// raisedAfterChoice has one block, whose commit chose its protection, and then new settings. With its four zones, 7+2 does not survive one.
func raisedAfterChoice(t *testing.T, settings *varvepb.Settings, chosen string, raise *varvepb.Settings) *rig {
	b, had := rigWith(t, openTables(t), 7, settings), block.SchemeFor(settings, chosen, 1)
	command := b.request(nine()[:block.Width(had)], put("a", "x"))
	command.GetCommit().Protection, command.GetCommit().Packs[0].Scheme = chosen, had
	b.wantVersion(b.apply(command), 1)
	b.wantVersion(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: raise}}), 1)
	return b
}

// owed returns what the pass would make of the one block, or "", and whether it would then wait for zones.
func (b *rig) owed() (scheme string, awaitsZones bool) {
	answer := b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}})
	b.wantCode(answer.Error, "")
	for _, s := range answer.Weak.GetSchemes() {
		scheme += fmt.Sprintf("%d+%d", s.GetData(), s.GetParity())
	}
	return scheme, answer.Weak.GetAwaitsZones()
}

func withSchemes(protection string, copies, data, parity uint32) *varvepb.Settings {
	return &varvepb.Settings{Protection: &protection, Copies: &block.Scheme{Data: 1, Parity: copies - 1}, Stripe: &block.Scheme{Data: data, Parity: parity}}
}

func TestTheRaiseOfAChosenStripeWaitsForAZone(t *testing.T) {
	b := raisedAfterChoice(t, withSchemes(block.Replicated, 2, 2, 1), block.Erasure, withSchemes(block.Replicated, 2, 7, 2))
	if scheme, waits := b.owed(); scheme != "" || !waits {
		t.Fatalf("with too few zones it is owed %q, and the pass waits: %t", scheme, waits)
	}
	b.news(13, func(s *pb.Store) { s.Zone = "fifth" })
	if scheme, waits := b.owed(); scheme != "7+2" || waits {
		t.Fatalf("with another zone it is owed %q, and the pass waits: %t", scheme, waits)
	}
}

func TestChosenCopiesRiseThoughTheStripeLacksZones(t *testing.T) {
	b := raisedAfterChoice(t, withSchemes(block.Erasure, 2, 7, 2), block.Replicated, withSchemes(block.Erasure, 3, 7, 2))
	if scheme, _ := b.owed(); scheme != "1+2" {
		t.Fatalf("it is owed %q", scheme)
	}
}

// pass does what a leader would for the one block, and reports whether the raise is over.
func (b *rig) pass() (over bool) {
	survey := &pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}}
	if found := b.ask(survey); len(found.Places) > 0 {
		scheme, nodes := found.Weak.Schemes[0], []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
		pack := b.pack(put("a", "x").Blocks, nodes[:block.Width(scheme)]...)
		pack.Scheme = scheme
		swap := &pb.Swap{Packs: []*blockpb.Pack{pack}, From: []*blockpb.PackId{b.packOf("a").Id}}
		b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: swap}}).Error, "")
	}
	if found := b.ask(survey).Weak; !found.AwaitsZones {
		b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: found.RaisedIndex}}})
	}
	return !b.machine.Progress().Raising
}

func TestAPackIsOwedTheSchemeOfItsKindThoughTheDefaultChangesToo(t *testing.T) {
	for name, c := range map[string]struct {
		before, after *varvepb.Settings
		want          string
	}{
		"a stripe": {withSchemes(block.Erasure, 2, 2, 1), withSchemes(block.Replicated, 2, 3, 3), "3+3"},
		"copies":   {withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Erasure, 4, 2, 1), "1+3"},
		"one copy": {withSchemes(block.Replicated, 1, 2, 1), withSchemes(block.Auto, 3, 6, 3), "6+3"},
	} {
		t.Run(name, func(t *testing.T) {
			b := raisedAfterChoice(t, c.before, c.before.GetProtection(), c.after)
			if scheme, waits := b.owed(); scheme != c.want || waits || !b.machine.Progress().Raising || !b.pass() {
				t.Fatalf("it is owed %q, want %s; the pass waits: %t", scheme, c.want, waits)
			}
		})
	}
}

func TestAStripeThatWaitsForAZoneGetsTheDefaultsParityAndStaysOwedItsOwn(t *testing.T) {
	b := raisedAfterChoice(t, withSchemes(block.Replicated, 3, 2, 1), block.Erasure, withSchemes(block.Replicated, 3, 9, 3))
	rezone := func(zone string) {
		for _, node := range []uint32{4, 8, 12} {
			b.news(node, func(s *pb.Store) { s.Zone = zone })
		}
	}
	if rezone("1"); b.pass() || block.FormatScheme(b.packOf("a").Scheme) != "2+2" {
		t.Fatalf("with three zones it is %v, and the raise goes on: %t", b.packOf("a").Scheme, b.machine.Progress().Raising)
	}
	if rezone("0"); !b.pass() || block.FormatScheme(b.packOf("a").Scheme) != "9+3" {
		t.Fatalf("with four zones it is %v, and the raise goes on: %t", b.packOf("a").Scheme, b.machine.Progress().Raising)
	}
}

func TestARaiseWaitsForTheStoresThatAChosenStripeNeeds(t *testing.T) {
	b := raisedAfterChoice(t, withSchemes(block.Replicated, 2, 6, 1), block.Erasure, withSchemes(block.Replicated, 2, 9, 3))
	b.news(12, func(s *pb.Store) { s.Absent, s.Incarnation = true, 2 })
	if b.pass() {
		t.Fatalf("the raise is over, and the block is %v", b.packOf("a").Scheme)
	}
}

func TestWhatLevelZeroLeftWeakIsRaisedThoughTheNamespaceIsIdle(t *testing.T) {
	b := newRigAt(t, level.Zero)
	configure := func(settings *varvepb.Settings) {
		b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: settings}}).Error, "")
	}
	configure(withSchemes(block.Erasure, 2, 2, 1))
	b.lease = b.openLease()
	command := b.request(three(), put("a", "x"))
	command.GetCommit().Packs[0].Scheme = &block.Scheme{Data: 2, Parity: 1}
	if b.wantVersion(b.apply(command), 1); b.machine.Progress().Raising {
		t.Fatal("a pass is called for, and nothing is weak")
	}
	configure(withSchemes(block.Replicated, 2, 3, 3))
	b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: b.machine.header.RaisedIndex}}})
	if b.restart(); b.machine.header.RaisedIndex != 0 || !b.machine.Progress().Raising || !b.census(&pb.Census{}).Raising {
		t.Fatal("the old raise has not ended as it did, or its weak pack goes unnoticed")
	}
	b.level = level.One
	if b.apply(advancing()); !b.machine.Progress().Raising || !b.pass() || block.FormatScheme(b.packOf("a").Scheme) != "3+3" {
		t.Fatalf("the block is %v", b.packOf("a").Scheme)
	}
}
