package admin

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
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

// fill commits tiny packs of a scheme, 32 in a row to the same stores. choose is given the number of the first of those.
func (r *rig) fill(scheme *block.Scheme, count int, choose func(first int) []uint32) (all []*blockpb.Pack) {
	const perCommit, inARow, packBytes = 512, 32, 48
	settings, protection := &varvepb.Settings{Stripe: scheme, Protection: new(block.Erasure)}, block.Erasure
	if scheme.Data == 1 {
		settings, protection = &varvepb.Settings{Copies: scheme, Protection: new(block.Replicated)}, block.Replicated
	}
	_, err := r.gateway.CreateNamespace(r.t.Context(), &varvepb.CreateNamespaceRequest{Name: "filled", Settings: settings})
	must(r.t, err)
	r.ns = r.maps.Map().Namespace("filled")
	reserve := &pb.Reserve{LifeMs: 3_600_000, NeedBytes: uint64(count * packBytes * block.Width(scheme))}
	lease := r.propose(&pb.Command{Op: &pb.Command_Reserve{Reserve: reserve}}).Lease
	sender := packs.New(r.net, r.maps, block.NewBuffers(0))
	for first := 0; first < count; first += perCommit {
		commit := &pb.Commit{Protection: protection}
		var receipts []*blockpb.Shard
		var shards [][]byte
		var nodes []uint32
		for number := first; number < min(count, first+perCommit); number++ {
			if number%inARow == 0 {
				nodes = choose(number)
			}
			data := binary.BigEndian.AppendUint64(make([]byte, packBytes-8, block.CodedBytes(scheme, packBytes)), uint64(number))
			pack := &blockpb.Pack{Id: &blockpb.PackId{Lease: lease.Id, Writer: 1 << 63, Number: uint64(number + 1)}, Scheme: scheme, Size: packBytes}
			pack.Blocks = []*blockpb.Block{block.Describe(data)}
			coded, err := new(block.Coder).Encode(scheme, data)
			must(r.t, err)
			for send, node := range nodes {
				pack.Shards = append(pack.Shards, &blockpb.Shard{Node: node, Incarnation: 1, Send: uint32(send), Hash: rand.Uint64()})
				receipts = append(receipts, &blockpb.Shard{Node: node, Incarnation: 1, Send: uint32(send), Replacement: pack.Id})
			}
			put := &varvepb.Change{Path: fmt.Sprintf("%09d", number), Op: &varvepb.Change_Put{Put: &varvepb.Put{}}}
			commit.Packs, commit.Changes = append(commit.Packs, pack), append(commit.Changes, &pb.Change{Change: put, Blocks: pack.Blocks})
			shards = append(shards, coded...)
		}
		for _, err := range sender.Send(r.t.Context(), r.ns.Id, receipts, shards) {
			must(r.t, err)
		}
		id := &varvepb.RequestId{BirthMs: r.loggedMs(), Nonce: binary.BigEndian.AppendUint64(make([]byte, 8), uint64(first))}
		r.propose(&pb.Command{Request: id, Op: &pb.Command_Commit{Commit: commit}})
		all = append(all[:min(len(all), 1<<14)], commit.Packs...)
	}
	return all
}

func TestOkToStopFindsOnePackAmongManyThatTheOtherStoresHaveLost(t *testing.T) {
	const count = 4096 + 512
	for name, every := range map[string]int{"the table is scanned": 1, "the packs are looked up": 16} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			all := r.fill(&block.Scheme{Data: 1, Parity: 2}, count, func(first int) []uint32 {
				if first/32%every == every-1 {
					return []uint32{2, 3, 4}
				}
				return []uint32{3, 4, 5}
			})
			last := all[count-1]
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
	r.fill(scheme, *benchShards**benchStores/block.Width(scheme), func(first int) []uint32 { return sets[first/32%len(sets)] })
	for b.Loop() {
		began := time.Now()
		why := r.whyNotStop(&blockpb.Shard{Node: headNode + 1})
		b.Logf("it took %v, and the objections are %q", time.Since(began), why)
	}
}
