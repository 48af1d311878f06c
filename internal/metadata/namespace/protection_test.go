package namespace

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/fuzztest"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/protection"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// oneBlock is a namespace with a single small block, in the file "a". The test plays its gateways and its leader.
type oneBlock struct {
	*rig
	test *testing.T
}

func newOneBlock(t *testing.T, atLevel uint32, settings *varvepb.Settings, protection string) oneBlock {
	b := oneBlock{rigAt(t, openTables(t), 7, settings, atLevel), t}
	b.upload(protection, nil)
	return b
}

func (b oneBlock) settings() *varvepb.Settings { return b.machine.header.Settings }

func (b oneBlock) set(settings *varvepb.Settings) {
	b.wantCode(b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Configure{Configure: settings}}).Error, "")
	b.lease = b.openLease()
}

func (b oneBlock) packAs(scheme *block.Scheme) *blockpb.Pack {
	nodes := slices.DeleteFunc([]uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}, func(node uint32) bool { return b.machine.stores.ByNode[node].Down })
	pack := b.pack(put("", "x").Blocks, nodes[:block.Width(scheme)]...)
	pack.Scheme = scheme
	return pack
}

// upload begins with a scheme, or else with the usual one, and writes the pack again if the gate asks for that.
func (b oneBlock) upload(protection string, scheme *block.Scheme) {
	if scheme == nil {
		scheme = block.SchemeFor(b.settings(), protection, 1)
	}
	result := b.name(protection, b.packAs(scheme))
	if len(result.Refusals) > 0 {
		result = b.name(protection, b.packAs(result.Refusals[0].Scheme))
	}
	b.wantCode(result.Error, "")
}

func (b oneBlock) name(protection string, packs ...*blockpb.Pack) *pb.Result {
	return b.apply(&pb.Command{Request: b.newID(), Op: &pb.Command_Commit{Commit: &pb.Commit{Changes: []*pb.Change{put("a", "x")}, Packs: packs, Protection: protection}}})
}

// skip uploads only if it is told to.
func (b oneBlock) skip(protection string) {
	found := b.ask(&pb.Query{Op: &pb.Query_Find{Find: &pb.Find{Protection: protection, Blocks: put("", "x").Blocks}}}).Found[0]
	if told := b.name(protection).Error.GetSendBytes(); told == found {
		b.t.Fatalf("the block was found: %t, and its bytes are asked for: %t", found, told)
	} else if told {
		b.upload(protection, nil)
	}
}

func (b oneBlock) loseInABatch(protection string) {
	member := &pb.Commit{Changes: []*pb.Change{ifVersion(0, put("a", "x"))}, Protection: protection}
	b.apply(&pb.Command{Op: &pb.Command_Batch{Batch: &pb.Batch{
		Protection: protection, Packs: []*blockpb.Pack{b.packAs(block.SchemeFor(b.settings(), protection, 1))},
		Commands: []*pb.Command{{Request: b.newID(), Op: &pb.Command_Commit{Commit: member}}},
	}}})
}

func (b oneBlock) moveTo(scheme *block.Scheme, from *blockpb.Pack) {
	b.wantCode(b.apply(&pb.Command{Op: &pb.Command_Swap{Swap: &pb.Swap{Packs: []*blockpb.Pack{b.packAs(scheme)}, From: []*blockpb.PackId{from.Id}}}}).Error, "")
}

// passAround lets something happen between the pass's survey and its swap.
func (b oneBlock) passAround(meanwhile func()) {
	if !b.machine.Progress().Raising {
		return
	}
	found := b.ask(&pb.Query{Op: &pb.Query_Survey{Survey: &pb.Survey{MostBytes: 1 << 20, Weak: &pb.PackOffset{}}}})
	if meanwhile(); len(found.Places) > 0 {
		b.moveTo(found.Weak.Schemes[0], found.Places[0].Pack)
	}
	b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: found.Weak.RaisedIndex}}})
}

func (b oneBlock) recodeIfDue() {
	if pack := b.packOf("a"); b.machine.Progress().RecodableBytes > 0 && pack.Scheme.Parity <= b.settings().Stripe.Parity {
		b.moveTo(b.settings().Stripe, pack)
	}
}

// atRest returns the block's scheme once upkeep has nothing left to do.
func (b oneBlock) atRest() *block.Scheme {
	for range 3 {
		b.passAround(func() {})
		b.recodeIfDue()
	}
	if faults := b.weakness(); b.machine.Progress().Raising || len(faults) > 0 {
		b.t.Fatalf("the passes do not end, or the audit finds %q", faults)
	}
	return b.packOf("a").Scheme
}

func (b oneBlock) weakness() []string {
	rows := b.db.View(b.group)
	defer rows.Close()
	return audit.Recount(b.test.Context(), rows)
}

func TestABlockEndsAsStrongAsItIsOwedAndTheUpgradeMendsWhatLevelOneLeft(t *testing.T) {
	auto := withSchemes(block.Auto, 3, 6, 3)
	for name, c := range map[string]struct {
		settings     *varvepb.Settings
		chosen, want string
		story        func(b oneBlock)
	}{
		"uploaded again during a raise": {auto, "", "6+4", func(b oneBlock) {
			b.recodeIfDue()
			b.set(withSchemes(block.Auto, 3, 6, 4))
			b.passAround(func() { b.upload("", nil) })
		}},
		"the old stripe under a new lease": {withSchemes(block.Auto, 3, 4, 2), "", "6+3", func(b oneBlock) {
			b.set(auto)
			b.passAround(func() { b.upload("", &block.Scheme{Data: 4, Parity: 2}) })
		}},
		"copies in place of a degraded stripe": {auto, "", "6+3", func(b oneBlock) {
			b.recodeIfDue()
			b.tell(1, 1, true)
			b.upload(block.Replicated, nil)
			b.tell(1, 1, false)
		}},
		"skipped for another's copies":   {auto, block.Replicated, "6+3", func(b oneBlock) { b.skip("") }},
		"auto in a replicated namespace": {withSchemes(block.Replicated, 2, 2, 3), block.Auto, "2+3", func(oneBlock) {}},
		"taken over by a refused put":    {auto, "", "6+3", func(b oneBlock) { b.loseInABatch(block.Replicated) }},
		"a stripe that became copies": {withSchemes(block.Replicated, 3, 2, 2), block.Erasure, "2+4", func(b oneBlock) {
			b.set(withSchemes(block.Replicated, 4, 2, 2))
			b.passAround(func() {})
			b.set(withSchemes(block.Replicated, 4, 2, 4))
			b.passAround(func() {})
		}},
		"copies that became a stripe": {withSchemes(block.Erasure, 2, 2, 1), block.Replicated, "4x", func(b oneBlock) {
			b.set(withSchemes(block.Erasure, 2, 2, 2))
			b.passAround(func() {})
			b.set(withSchemes(block.Erasure, 4, 2, 2))
			b.passAround(func() {})
		}},
	} {
		for _, atLevel := range []uint32{level.One, level.Two} {
			b := newOneBlock(t, atLevel, c.settings, c.chosen)
			c.story(b)
			b.level = level.Two
			b.apply(advancing())
			if got := block.FormatScheme(b.atRest()); got != c.want {
				t.Errorf("%s, at level %d: it ends as %s, want %s", name, atLevel, got, c.want)
			}
		}
	}
}

func TestChosenCopiesStayCopiesAndAnUpgradeLeavesSoundNamespacesAlone(t *testing.T) {
	b := newOneBlock(t, level.Two, withSchemes(block.Auto, 3, 6, 3), block.Replicated)
	b.upload(block.Replicated, nil)
	if b.skip(block.Replicated); b.atRest().Data != 1 {
		t.Error("copies that were chosen have become a stripe")
	}
	for _, protection := range []string{block.Auto, block.Replicated, block.Erasure} {
		b = newOneBlock(t, level.One, withSchemes(protection, 3, 6, 3), "")
		b.level = level.Two
		if b.apply(advancing()); b.machine.Progress().Raising {
			t.Errorf("under %s the upgrade calls for a pass", protection)
		}
	}
}

func TestTheAuditFindsABlockThatNothingWillStrengthen(t *testing.T) {
	b := newOneBlock(t, level.One, withSchemes(block.Auto, 3, 6, 3), "")
	b.recodeIfDue()
	if b.set(withSchemes(block.Auto, 3, 6, 4)); len(b.weakness()) > 0 {
		t.Fatalf("during a pass it finds %q", b.weakness())
	}
	b.passAround(func() { b.upload("", nil) })
	if faults := b.weakness(); len(faults) != 1 || !strings.Contains(faults[0], "is owed the survival of 4 losses") {
		t.Fatalf("it finds %q", faults)
	}
}

func TestNoHistoryOfPutsAndRaisesLeavesABlockBelowWhatWasAsked(t *testing.T) {
	db, all := openTables(t), protection.Choices()
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		b := oneBlock{rigWith(t, db, 7+seed, withSchemes(all[1+r.IntN(3)], 2, 2, 1)), t}
		var chosen []string
		choose := func() string {
			chosen = append(chosen, all[r.IntN(4)])
			return chosen[len(chosen)-1]
		}
		stripes := []*block.Scheme{nil, b.settings().Stripe}
		write := func() {
			switch r.IntN(3) {
			case 0:
				b.upload(choose(), stripes[r.IntN(len(stripes))])
			case 1:
				b.skip(choose())
			default:
				b.loseInABatch(all[r.IntN(4)])
			}
		}
		b.upload(choose(), nil)
		for range 10 {
			switch s := b.settings(); r.IntN(6) {
			case 0:
				b.set(withSchemes(all[1+r.IntN(3)], min(5, s.Copies.Parity+1+r.Uint32N(2)), 2, min(4, s.Stripe.Parity+r.Uint32N(2))))
				stripes = append(stripes, b.settings().Stripe)
			case 1:
				b.tell(1, 1, r.IntN(2) == 0)
			case 2:
				b.passAround(write)
			case 3:
				b.passAround(b.recodeIfDue)
				b.recodeIfDue()
			default:
				write()
			}
			if faults := b.weakness(); len(faults) > 0 {
				t.Fatalf("seed %d: %q", seed, faults)
			}
		}
		b.wantAllOf(seed, chosen)
	}
}

func TestEqualBytesLeaveABlockAsStrongWhileItsStripeIsWiderThanTheCluster(t *testing.T) {
	b := newOneBlock(t, level.Two, withSchemes(block.Replicated, 3, 6, 2), block.Erasure)
	b.set(withSchemes(block.Replicated, 3, 9, 3))
	b.atRest()
	b.news(12, func(s *pb.Store) { s.Absent, s.Incarnation = true, 2 })
	if b.upload("", nil); b.packOf("a").Scheme.Parity != 3 {
		t.Fatalf("it is %v", b.packOf("a").Scheme)
	}
}

// Level 1 kept no trace of the second protection, and upkeep may have moved the block since.
func TestABlockFromBeforeTheUpgradeFollowsEveryLaterRaiseAndKeepsItsKind(t *testing.T) {
	for want, c := range map[string]struct {
		first, second string
		raised        *varvepb.Settings
	}{
		"4x":  {block.Replicated, block.Erasure, withSchemes(block.Replicated, 2, 2, 3)},
		"2+3": {block.Erasure, block.Replicated, withSchemes(block.Erasure, 4, 2, 1)},
	} {
		for _, when := range []string{"never", "before the raise", "during the pass"} {
			b := newOneBlock(t, level.One, withSchemes(c.first, 2, 2, 1), "")
			b.skip(c.second)
			b.level = level.Two
			if b.apply(advancing()); when == "before the raise" {
				b.upload("", nil)
			}
			if b.set(c.raised); when == "during the pass" {
				b.passAround(func() { b.upload("", nil) })
			}
			want := want
			if when == "before the raise" {
				want = "4x" // The row then says auto too, which may have brought a small block to a stripe.
			}
			if got := block.FormatScheme(b.atRest()); got != want {
				t.Errorf("uploaded again %s, it ends as %s, want %s", when, got, want)
			}
		}
	}
}

func TestTheAuditFindsAnOldBlockThatARaiseHasPassedBy(t *testing.T) {
	b := newOneBlock(t, level.One, withSchemes(block.Replicated, 2, 2, 1), "")
	b.level = level.Two
	b.set(withSchemes(block.Replicated, 2, 2, 3))
	b.apply(&pb.Command{Op: &pb.Command_Raised{Raised: &pb.Raised{RaisedIndex: b.machine.header.RaisedIndex}}})
	if faults := b.weakness(); len(faults) != 1 {
		t.Fatalf("it finds %q", faults)
	}
}

// Before the upgrade, one protection is chosen while the settings change, or several while they do not.
func TestNoHistoryAcrossTheUpgradeLeavesABlockBelowWhatWasAsked(t *testing.T) {
	db, all := openTables(t), protection.Choices()
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 1))
		b := oneBlock{rigAt(t, db, 7+seed, withSchemes(all[1+r.IntN(3)], 2+r.Uint32N(2), 2, 1+r.Uint32N(2)), level.One), t}
		chosen, several := []string{all[r.IntN(4)]}, r.IntN(2) == 0
		b.upload(chosen[0], nil)
		for step := range 10 {
			if step == 5 {
				b.level = level.Two
				b.apply(advancing())
			}
			switch s, upgraded := b.settings(), step >= 5; r.IntN(4) {
			case 0, 1:
				if upgraded || !several {
					b.set(withSchemes(all[1+r.IntN(3)], min(5, s.Copies.Parity+1+r.Uint32N(2)), 2, min(4, s.Stripe.Parity+r.Uint32N(2))))
				}
			case 2:
				b.passAround(func() {})
				b.recodeIfDue()
			default:
				if upgraded || several {
					chosen = append(chosen, all[r.IntN(4)])
					b.skip(chosen[len(chosen)-1])
				}
			}
		}
		b.wantAllOf(seed, chosen)
	}
}

func (b oneBlock) wantAllOf(seed uint64, chosen []string) {
	got, s := b.atRest(), b.settings()
	for _, protection := range chosen {
		want := block.SchemeFor(s, protection, 1).Parity
		if block.Recodes(s) {
			want = max(want, block.SchemeFor(s, protection, block.MaxBytes).Parity)
		}
		if got.Parity < want {
			b.test.Errorf("seed %d: it was put as %q, and ends as %v under %v", seed, chosen, got, s)
		}
	}
}

func TestHistoriesWithSeveralProtectionsAndRaisesBeforeTheUpgradeLeaveNoBlockWeak(t *testing.T) {
	db, all := openTables(t), protection.Choices()
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 1))
		b := oneBlock{rigAt(t, db, 7+seed, withSchemes(all[1+r.IntN(3)], 2+r.Uint32N(2), 2, 1+r.Uint32N(2)), level.One), t}
		first, chosen := b.settings(), []string{all[r.IntN(4)]}
		b.upload(chosen[0], nil)
		for step := range 10 {
			if step == 5 {
				b.upgrade(first)
			}
			switch s := b.settings(); r.IntN(4) {
			case 0, 1:
				b.set(withSchemes(all[1+r.IntN(3)], min(5, s.Copies.Parity+1+r.Uint32N(2)), 2, min(4, s.Stripe.Parity+r.Uint32N(2))))
			case 2:
				b.passAround(func() {})
				b.recodeIfDue()
			default:
				chosen = append(chosen, all[r.IntN(4)])
				b.skip(chosen[len(chosen)-1])
			}
		}
		b.wantAllOf(seed, chosen)
	}
}

// upgrade is the entry by which a leader takes the namespace to level 2.
func (b oneBlock) upgrade(bornWith *varvepb.Settings) {
	b.level = level.Two
	entry := b.entry(advancing())
	entry.FirstSettings = bornWith
	b.applyEntry(fuzztest.Encode(entry))
}

func TestTheUpgradeMendsABlockWhoseSecondProtectionWasRaisedBefore(t *testing.T) {
	for name, c := range map[string]struct {
		first, raised *varvepb.Settings
		second, want  string
	}{
		"copies that were put as erasure": {withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, 6, 3), block.Erasure, "6+3"},
		"a stripe that takes more room":   {withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, 2, 3), block.Replicated, "2x"},
		"a stripe beside more copies":     {withSchemes(block.Erasure, 2, 3, 1), withSchemes(block.Erasure, 3, 3, 1), block.Erasure, "3+1"},
		"copies that were put once":       {withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, 6, 3), "", "2x"},
		"copies below the first stripe":   {withSchemes(block.Replicated, 2, 4, 2), withSchemes(block.Replicated, 2, 6, 3), block.Replicated, "2x"},
		"no raise":                        {withSchemes(block.Replicated, 3, 6, 3), &varvepb.Settings{KeepVersions: new(uint64(5))}, block.Replicated, "3x"},
		"a stripe that does not fit":      {withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, 9, 3), block.Replicated, "2x"},
	} {
		b := newOneBlock(t, level.One, c.first, "")
		first := b.settings()
		if c.second != "" {
			b.skip(c.second)
		}
		b.set(c.raised)
		b.passAround(func() {})
		if b.settings().Stripe.Data == 9 {
			b.news(12, func(s *pb.Store) { s.Absent, s.Incarnation = true, 2 })
		}
		b.upgrade(first)
		b.restart()
		if got := block.FormatScheme(b.atRest()); got != c.want {
			t.Errorf("%s: it ends as %s, want %s", name, got, c.want)
		}
	}
}

func TestAnUploadDuringTheUpgradesPassDoesNotKeepABlockFromItsSecondProtection(t *testing.T) {
	b := newOneBlock(t, level.One, withSchemes(block.Replicated, 2, 2, 1), "")
	first := b.settings()
	b.skip(block.Erasure)
	b.set(withSchemes(block.Replicated, 2, 6, 3))
	b.passAround(func() {})
	b.upgrade(first)
	b.passAround(func() { b.upload("", nil) })
	if got := block.FormatScheme(b.atRest()); got != "6+3" {
		t.Fatalf("it ends as %s", got)
	}
}

// wantMendedByARaise is for a block whose old row does not say that it missed one. It keeps what it had until that setting is lowered and raised.
func (b oneBlock) wantMendedByARaise(had string, lowered, raised *varvepb.Settings, parity uint32) {
	b.test.Helper()
	if got := block.FormatScheme(b.atRest()); got != had {
		b.test.Fatalf("it was %s, and is %s after the upgrade", had, got)
	}
	b.set(lowered)
	if got := block.FormatScheme(b.atRest()); got != had {
		b.test.Fatalf("it was %s, and is %s while the setting is lowered", had, got)
	}
	b.set(raised)
	if got := b.atRest(); got.Parity < parity {
		b.test.Errorf("it is %s after the raise", block.FormatScheme(got))
	}
}

func TestARaiseMendsOldCopiesThatWerePutAsErasureThoughTheStripeIsLargerOrDoesNotFit(t *testing.T) {
	for _, data := range []uint32{2, 9} {
		b := newOneBlock(t, level.One, withSchemes(block.Replicated, 2, 2, 1), "")
		first := b.settings()
		b.skip(block.Erasure)
		b.set(withSchemes(block.Replicated, 2, data, 3))
		b.passAround(func() {})
		b.news(12, func(s *pb.Store) { s.Absent, s.Incarnation = true, 2 })
		b.upgrade(first)
		b.atRest()
		b.news(12, func(s *pb.Store) { s.Absent, s.Incarnation = false, 3 }) // A stripe that does not fit cannot be set again.
		b.wantMendedByARaise("2x", withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, data, 3), 3)
	}
}

func TestARaiseMendsAnOldStripeThatWasPutAsCopiesWhichWereRaisedBefore(t *testing.T) {
	b := newOneBlock(t, level.One, withSchemes(block.Erasure, 3, 6, 3), "")
	first := b.settings()
	b.skip(block.Replicated)
	b.set(withSchemes(block.Erasure, 5, 6, 3))
	b.passAround(func() {})
	b.upgrade(first)
	b.wantMendedByARaise("6+3", withSchemes(block.Erasure, 3, 6, 3), withSchemes(block.Erasure, 5, 6, 3), 4)
}

// The first settings show no raise here, and the rows are the same whichever protection the second put chose.
func TestARaiseMendsAnOldBlockWhoseSecondProtectionWasLoweredAndRaisedAgain(t *testing.T) {
	var rows [2]string
	for i, second := range []string{block.Replicated, block.Erasure} {
		b := newOneBlock(t, level.One, withSchemes(block.Replicated, 2, 2, 3), "")
		first := b.settings()
		b.set(withSchemes(block.Replicated, 2, 2, 1))
		b.skip(second)
		b.set(withSchemes(block.Replicated, 2, 2, 3))
		b.passAround(func() {})
		view := b.db.View(b.group)
		all := view.Scan(nil, []byte{0xff})
		for ; all.Valid(); all.Next() {
			rows[i] += string(all.Key()) + string(all.Value())
		}
		all.Close()
		view.Close()
		b.upgrade(first)
		b.wantMendedByARaise("2x", withSchemes(block.Replicated, 2, 2, 1), withSchemes(block.Replicated, 2, 2, 3), 3)
	}
	if rows[0] != rows[1] {
		t.Fatal("level 1 has left a trace of the second protection, which the upgrade could go by")
	}
}

func TestTheUpgradeLeavesTheSizeOfANamespaceAloneWhoseRetentionHasChanged(t *testing.T) {
	for want, settings := range map[string]*varvepb.Settings{
		"1x": withSchemes(block.Replicated, 1, 6, 3), "2x": withSchemes(block.Replicated, 2, 6, 3), "3x": withSchemes(block.Replicated, 3, 6, 3),
	} {
		b := newOneBlock(t, level.One, settings, "")
		first := b.settings()
		b.skip("")
		b.set(&varvepb.Settings{KeepVersions: new(uint64(5))})
		b.upgrade(first)
		if got := block.FormatScheme(b.atRest()); got != want {
			t.Errorf("%s has become %s", want, got)
		}
	}
}

func TestALargeOldBlockWhoseStripeWasRaisedIsNotTakenForOneThatWasPutAsCopies(t *testing.T) {
	b := newOneBlock(t, level.Two, withSchemes(block.Auto, 4, 4, 2), "")
	h, policy, stripe := b.machine.header, b.machine.stores.Policy(b.machine.header), b.packAs(&block.Scheme{Data: 4, Parity: 2})
	a := policy.AskedOf(&pb.Block{References: 1, ParityAsked: 1, Size: block.MaxBytes}, protection.Pack{Data: 4, Parity: 2})
	if got := policy.RaiseTo(&pb.Pack{Pack: stripe}, block.MaxBytes, a); got != nil {
		t.Errorf("the upgrade makes it %v", got)
	}
	h.RaisesCopies = true
	if got := block.FormatScheme(policy.RaiseTo(&pb.Pack{Pack: stripe}, block.MaxBytes, a)); got != "4+3" {
		t.Errorf("a later raise of the copies makes it %s", got)
	}
}

func TestAnOldStripeThatFollowsTheCopiesLeavesAStoreToRepairOnto(t *testing.T) {
	for machines, want := range map[uint32]string{6: "2+3", 7: "3+3", 8: "4+3"} {
		b := newOneBlock(t, level.One, withSchemes(block.Erasure, 3, 4, 2), "")
		b.level = level.Two
		b.apply(advancing())
		for node := machines + 1; node <= 12; node++ {
			b.news(node, func(s *pb.Store) { s.Absent, s.Incarnation = true, 2 })
		}
		b.set(&varvepb.Settings{Copies: &block.Scheme{Data: 1, Parity: 3}})
		if got := block.FormatScheme(b.atRest()); got != want {
			t.Errorf("on %d machines it ends as %s, want %s", machines, got, want)
		}
	}
}
