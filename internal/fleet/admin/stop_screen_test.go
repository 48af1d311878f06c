package admin

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

var (
	benchStores = flag.Int("stores", 12, "how many stores BenchmarkOkToStop has")
	benchShards = flag.Int("shards", 25_000, "how many shards each of them holds")
)

func (r *rig) loggedMs() uint64 {
	led := r.server.Led()
	return led[slices.IndexFunc(led, func(led host.Led) bool { return led.Group == r.ns.Id })].LoggedMs
}

const filledPackBytes, filledInARow = 48, 32

// fill commits tiny packs of a scheme to a new namespace, and returns the last. choose is asked for the stores of so many in a row.
func (r *rig) fill(scheme *block.Scheme, count int, choose func(row int) []uint32) (last *blockpb.Pack) {
	const perCommit, storesPerCommit = 512, 6
	settings := &varvepb.Settings{Stripe: scheme, Protection: new(block.Erasure)}
	if scheme.Data == 1 {
		settings = &varvepb.Settings{Copies: scheme, Protection: new(block.Replicated)}
	}
	_, err := r.gateway.CreateNamespace(r.t.Context(), &varvepb.CreateNamespaceRequest{Name: "filled", Settings: settings})
	must(r.t, err)
	r.ns = r.maps.Map().Namespace("filled")
	reserve := &pb.Reserve{LifeMs: 3_600_000, NeedBytes: uint64(count * filledPackBytes * block.Width(scheme))}
	lease := r.propose(&pb.Command{Op: &pb.Command_Reserve{Reserve: reserve}}).Lease
	sender := packs.New(r.net, r.maps, block.NewBuffers(0))
	var commits errgroup.Group
	commits.SetLimit(len(r.stores) / storesPerCommit)
	for first := 0; first < count; first += perCommit {
		var some []*blockpb.Pack
		for number := first; number < min(count, first+perCommit); number++ {
			last = &blockpb.Pack{Id: &blockpb.PackId{Lease: lease.Id, Writer: 1 << 63, Number: uint64(number + 1)}, Scheme: scheme, Size: filledPackBytes}
			for send, node := range choose(number / filledInARow) {
				last.Shards = append(last.Shards, &blockpb.Shard{Node: node, Incarnation: 1, Send: uint32(send), Hash: rand.Uint64()})
			}
			some = append(some, last)
		}
		commits.Go(func() error { return r.commitPacks(sender, some) })
	}
	must(r.t, commits.Wait())
	return last
}

// commitPacks gives each a file that holds its number.
func (r *rig) commitPacks(sender *packs.Packs, some []*blockpb.Pack) error {
	commit, coder := &pb.Commit{Packs: some}, new(block.Coder)
	var receipts []*blockpb.Shard
	var shards [][]byte
	for _, pack := range some {
		data := binary.BigEndian.AppendUint64(make([]byte, pack.Size-8, block.CodedBytes(pack.Scheme, int(pack.Size))), pack.Id.Number)
		pack.Blocks = []*blockpb.Block{block.Describe(data)}
		coded, err := coder.Encode(pack.Scheme, data)
		if err != nil {
			return err
		}
		for _, shard := range pack.Shards {
			receipts = append(receipts, &blockpb.Shard{Node: shard.Node, Incarnation: 1, Send: shard.Send, Replacement: pack.Id})
		}
		put := &varvepb.Change{Path: fmt.Sprintf("%09d", pack.Id.Number), Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}
		commit.Changes, shards = append(commit.Changes, &pb.Change{Change: put, Blocks: pack.Blocks}), append(shards, coded...)
	}
	if err := errors.Join(sender.Send(r.t.Context(), r.ns.Id, receipts, shards)...); err != nil {
		return err
	}
	id := &varvepb.RequestId{BirthMs: r.loggedMs(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), some[0].Id.Number)}
	for ; ; time.Sleep(10 * time.Millisecond) {
		result, err := r.meta.Propose(r.t.Context(), r.ns, &pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}}, new(route.Doubt))
		if err == nil && result.Error != nil {
			err = result.Error
		}
		if !errs.Is(err, errs.Overloaded) {
			return err
		}
	}
}

func TestOkToStopFindsOnePackAmongManyThatTheOtherStoresHaveLost(t *testing.T) {
	const count = 4096 + 512
	for name, every := range map[string]int{"the table is scanned": 1, "the packs are looked up": 16} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			last := r.fill(&block.Scheme{Data: 1, Parity: 2}, count, func(row int) []uint32 {
				if row%every == every-1 {
					return []uint32{2, 3, 4}
				}
				return []uint32{3, 4, 5}
			})
			r.lose(last, 1)
			r.wantLeaveToStop(last.Shards[0])
			r.lose(last, 2)
			r.wantWords(r.whyNotStop(last.Shards[0]), "at least 1 of filled")
		})
	}
}

// BenchmarkOkToStop has one namespace of 6+3 stripes, with one replica. The stores' indexes are in their files, which lie in memory.
func BenchmarkOkToStop(b *testing.B) {
	scheme := &block.Scheme{Data: 6, Parity: 3}
	r := newRigOf(b, uint32(headNode+*benchStores), 0, 1<<30, func(*rig) {})
	var sets [][]uint32
	for first := range *benchStores {
		var set []uint32
		for i := range block.Width(scheme) {
			set = append(set, uint32(headNode+1+(first+i)%*benchStores))
		}
		sets = append(sets, slices.Clip(set))
	}
	r.fill(scheme, *benchShards**benchStores/block.Width(scheme), func(row int) []uint32 { return sets[row%len(sets)] })
	for b.Loop() {
		began := time.Now()
		why := r.whyNotStop(&blockpb.Shard{Node: headNode + 1})
		b.Logf("it took %v, and the objections are %q", time.Since(began), why)
	}
}
