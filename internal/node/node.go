// Package node wires the roles into one process, with one directory and one listening address. It is the only
// package that knows them all.
//
// It promises that no two processes share a directory, that a cluster is founded only when someone asks for it,
// and that a directory which is old or damaged never serves as if it were not: it reports its losses, becomes a new
// incarnation, or, where a volume may be unmounted or the node be running elsewhere, does not start.
package node

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/internal/base/ballast"
	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/internal/doors/api"
	"github.com/tidewater-imaging/varve/internal/doors/console"
	"github.com/tidewater-imaging/varve/internal/doors/s3"
	"github.com/tidewater-imaging/varve/internal/fleet/admin"
	"github.com/tidewater-imaging/varve/internal/fleet/limp"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/fleet/replicas"
	"github.com/tidewater-imaging/varve/internal/fleet/rollback"
	"github.com/tidewater-imaging/varve/internal/fleet/salvage"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus"
	"github.com/tidewater-imaging/varve/internal/metadata/host"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/store"
	"github.com/tidewater-imaging/varve/internal/upkeep/audit"
	"github.com/tidewater-imaging/varve/internal/upkeep/collect"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
	"github.com/tidewater-imaging/varve/internal/upkeep/repair"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// otherMemoryBytes is what a node may use beside its tables and the buffers of its gateway, upkeep and repair before Go's garbage collector works harder.
const otherMemoryBytes = 140 << 20

type node struct {
	Config
	levels levelRecord
	saved  savedIdentity
	// record is the node as it describes itself.
	record  *clusterpb.Node
	members membership.Config
	store   *store.Store
	server  *host.Server
	manager *replicas.Manager
	// host is set once the meta role is open. The transport, which is older, reads it.
	host atomic.Pointer[consensus.Host]
	// owing is server, for the measures of the disk, which are older too.
	owing atomic.Pointer[host.Server]
	// syncs is the FS of the roles.
	syncs   *rollback.Syncs
	witness *rollback.Witness
	// diskBallast gives its room to metaFS and ownFS, and never to shards.
	diskBallast *ballast.Ballast
	// storeFS and metaFS lie over syncs, and tell when a role's disk hangs.
	storeFS, metaFS *watchedFS
	// ownFS has the notary's notes and the map. It is watched only so that their syncs are counted.
	ownFS      *watchedFS
	times      stages.Times
	storeSyncs limp.Delays
	ballast    []byte
	// rolledBack is why this life must be a new incarnation, or nil. newborn says that it chose its disk's ID.
	rolledBack *membership.RolledBack
	newborn    bool
	// wasMember says that this life began on a disk that had joined a cluster, which may be an image.
	wasMember bool
	// resumable says that this life's replicas were stopped by a hang and forgot nothing, and resumed that the last one's were.
	resumable, resumed bool
	// withdrawals are shared by all lives.
	withdrawals *host.Withdrawals
	// served says that the life has got as far as serving, and stopping that it ends because it was asked to.
	served, stopping bool
	// closers run last to first.
	closers []func() error
}

func (n *node) onClose(closer func() error) { n.closers = append(n.closers, closer) }

// prepare settles who the node is, and opens the store, which needs no cluster.
func (n *node) prepare() (*membershippb.Identity, error) {
	address, err := n.advertised(n.Listener.Addr())
	if err != nil {
		return nil, err
	}
	identity, err := n.openIdentity()
	if err == nil && n.rolledBack != nil {
		identity, err = n.successor(identity, address)
	}
	if err != nil {
		return nil, err
	}
	if err := n.introduce(identity, address); err != nil {
		return nil, err
	}
	n.tuneRuntime()
	// To open a damaged store as a new one would hide the damage from the incarnation that it still belongs to.
	if identity.Former != nil {
		return identity, nil
	}
	return identity, n.openStore(identity)
}

func (n *node) memoryLimitBytes() int64 {
	limit := n.GatewayMemoryBytes + n.fixedCacheBytes() + collect.MemoryBytes + otherMemoryBytes
	if n.record.Meta {
		limit += n.TableMemoryBytes + n.TableMemoryBytes/4 // Full tables must not make collections frequent.
	}
	if n.record.Store {
		limit += repair.MemoryBytes
	}
	return limit
}

// fixedCacheBytes goes by the tables' memory, which follows the machine's. A small machine has none to spare.
func (n *node) fixedCacheBytes() int64 {
	const smallTableBytes, mostBytes = 2 << 30, 1 << 30
	return min(max(n.TableMemoryBytes-smallTableBytes, 0)/4, mostBytes)
}

func (n *node) openStore(identity *membershippb.Identity) (err error) {
	if !n.record.Store {
		return nil
	}
	dir := n.FS.PathJoin(n.Dir, storeFolder)
	config := store.Config{FS: owingFS{n.storeFS, n}, Dir: dir, ReserveBytes: n.ReserveBytes, MustExist: identity.HasRun, Log: n.Log}
	config.IndexMemoryBytes, config.Synced = n.TableMemoryBytes/indexShare, n.storeSyncs.Note
	n.store, err = store.Open(config)
	// The incarnation goes on, since a new one would cost the replicas and the other shards, which may be needed.
	// A lone node has nobody to repair from, so it waits for the part to be put back.
	if errs.Is(err, errs.Damaged) && store.Mounted(n.FS, dir) && len(membership.LoadMap(n.FS, n.Dir, identity.ClusterId, n.Log).Map().Members()) > 1 {
		n.Log.Warn("the store has lost a part, and goes on without it", "error", err)
		config.AcceptLoss = true
		n.store, err = store.Open(config)
	}
	if err == nil {
		n.onClose(n.store.Close)
	}
	return err
}

// introduce settles what the node says of itself.
func (n *node) introduce(identity *membershippb.Identity, address string) (err error) {
	fallback := &clusterpb.Node{Name: address, Zone: defaultZone, Gateway: true, Store: true, Meta: true}
	if member := cmp.Or(identity.Node, identity.Former.GetNode()); member != nil {
		fallback = member
		if err := n.checkUnchanged(member); err != nil {
			return err
		}
	}
	n.record, err = n.Config.record(fallback)
	if err != nil {
		return err
	}
	n.record.Address, n.record.DiskId, n.wasMember = address, identity.DiskId, identity.ClusterId != ""
	n.record.Cores = uint32(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
	n.members = membership.Config{
		FS: n.ownFS, Dir: n.Dir, Address: address, Join: n.Join, DownAfter: n.DownAfter, RepairAfter: n.RepairAfter, Dial: n.Dial, Log: n.Log,
		Cores: n.record.Cores, Formats: Formats(), Reinstate: func() (bool, error) { return rollback.Reinstate(n.FS, n.Dir) },
	}
	return cluster.CheckNode(n.record)
}

func (n *node) describe() *clusterpb.Node {
	record := n.record.CloneVT()
	if n.store != nil {
		record.FreeBytes = membership.ReportedBytes(n.store.FreeBytes())
	}
	return record
}

// live makes the node a member if it is not one, and then serves.
func (n *node) live(ctx context.Context, front *front) error {
	if front.newcomer.Identity().ClusterId == "" {
		n.Log.Info("waiting to join a cluster, or for `varve init`", "address", n.record.Address, "join", n.Join)
	}
	if err := front.newcomer.Join(ctx); err != nil {
		return err
	}
	identity := front.newcomer.Identity()
	if err := n.secureAsMember(identity.ClusterId); err != nil {
		return err
	}
	if identity.Former != nil {
		if err := n.setAside(identity); err != nil {
			return err
		}
		if err := n.openStore(identity); err != nil {
			return err
		}
	}
	// An earlier run, with other flags, may have joined and not heard the answer.
	if admitted := identity.Node; admitted.Zone != n.record.Zone || admitted.Machine != n.record.Machine || !mayHaveRoles(admitted, n.record) {
		return fmt.Errorf("this disk has joined as node %s in zone %s with --machine %q and the roles %s; start it with these",
			admitted.Name, admitted.Zone, admitted.Machine, roles(admitted))
	}
	n.saved.hold(identity)
	n.onClose(func() error { n.saved.hold(nil); return nil })
	parts, err := n.openParts(identity)
	if err != nil {
		return err
	}
	monitor := n.newMonitor(parts)
	fleet := admin.New(parts.Net, parts.Maps, parts.Meta, n.DownAfter)
	parts.Pace, parts.CheckReplaceable, parts.CheckOutdated = monitor, fleet.CheckReplaceable, fleet.CheckOutdated
	if parts.Host != nil {
		n.manager = replicas.Start(replicas.Config{
			Net: parts.Net, Host: parts.Host, Maps: parts.Maps, Meta: parts.Meta, DownAfter: n.DownAfter, ReplaceAfter: n.ReplaceAfter, Log: n.Log,
			LowOnRoom: n.server.LowOnRoom, SingleVoter: n.SingleVoter, Pace: monitor,
		})
		n.onClose(func() error { n.manager.Close(); return nil })
		parts.RootSettled, parts.MetaLow = n.manager.RootSettled, func() bool { return n.server.LowOnRoom(identity.Node.Id) }
		parts.MayBeOutgrown = func() bool { return n.server.CheckLone(cluster.RootGroup) != nil }
	}
	running := &running{manager: n.manager, member: membership.NewMember(n.members, parts), parts: parts, witness: n.witness, server: n.server}
	running.connections, running.monitor = n.connections, monitor
	running.upkeep = collect.Start(collect.Config{
		Net: parts.Net, Maps: parts.Maps, Meta: parts.Meta.ForUpkeep(), Store: n.store, Server: n.server,
		LeaseLife: n.LeaseLife, TrashFor: n.TrashFor, RecodeAfter: n.RecodeAfter, MergeAfter: n.MergeAfter, ScrubEvery: n.ScrubEvery, Log: n.Log,
	})
	n.onClose(func() error { running.upkeep.Close(); return nil })
	running.member.FenceStore = running.upkeep.Fence
	running.salvage = salvage.Serve(salvage.Config{
		Net: parts.Net, Maps: parts.Maps, Meta: parts.Meta, Member: running.member, Server: n.server, KeepRoles: n.keepRoles, Log: n.Log,
	})
	if n.server != nil {
		confirming := confirm.Start(parts.Net, parts.Maps, parts.Meta, n.server)
		n.onClose(func() error { confirming.Close(); return nil })
		running.readForCommits = confirming.ReadBytes
	}
	running.disks, running.times = []*watchedFS{n.storeFS, n.metaFS, n.ownFS}, &n.times
	running.guard = n.startGuard(parts, fleet)
	running.guard.TellTimeBy(running.member)
	n.startRepair(running)
	n.startKeeper(running)
	if n.record.Gateway {
		if err := n.openAccessLog(running); err != nil {
			return err
		}
		door := gateway.New(gateway.Config{
			Net: parts.Net, Maps: parts.Maps, Meta: parts.Meta, MemoryBytes: n.GatewayMemoryBytes, FixedCacheBytes: n.fixedCacheBytes(), SmallCluster: n.SmallCluster, Deposit: membership.Deposit,
			LeaseLife: n.LeaseLife, TransactionLife: n.TransactionLife, Beat: n.Beat, Cores: int(n.record.Cores), QueueDelay: n.QueueDelay, Log: n.Log,
			CheckNothingLeft: running.salvage.CheckNothingLeft, Notaries: n.witness.PresumedNotaries, Stages: &n.times,
			Spool: &upload.Spool{FS: owingFS{n.FS, n}, Path: n.FS.PathJoin(n.Dir, spoolFile), ReserveBytes: n.ReserveBytes},
		})
		n.onClose(func() error { door.Close(); return nil })
		running.guard.ReadThrough(door.Reads)
		running.gateway, monitor.Serving = door, door.Serving
		running.api, running.s3 = api.New(door, fleet, running.salvage, running.guard, n.Log), s3.New(door, running.guard, running.member, n.hosts(), n.Log)
		running.console = console.New(running.api, running.guard)
		running.clusterMetrics = newClusterMetrics(fleet)
	}
	reporter := newReporter(running, n.ForecastOver)
	storeDead := func() bool { return n.store != nil && n.store.Dead() }
	admin.Serve(parts.Net, n.server, func() bool { return n.witness.Doubts(n.store) }, storeDead, reporter.report)
	admin.ServeLevels(parts.Net, n.requireLevel, running.surveyLevels)
	front.open(running)
	n.served = true
	n.Log.Info("serving", "name", identity.Node.Name, "address", n.record.Address, "cluster", identity.ClusterId,
		"node", identity.Node.Id, "incarnation", identity.Node.Incarnation, "roles", roles(n.record), "build", build.Version())
	return n.runLoops(ctx, identity, running, reporter)
}

// runLoops does a member's background work until the context ends, or some of it fails.
func (n *node) runLoops(ctx context.Context, identity *membershippb.Identity, running *running, reporter *reporter) error {
	parts := running.parts
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		// An old copy of a running node's directory must not draw that node's calls to itself.
		if known := parts.Maps.Map().Node(identity.Node.Id); known != nil && known.Address != n.record.Address {
			n.witness.AwaitFirstLook(ctx)
			if ctx.Err() != nil {
				return nil
			}
		}
		return running.member.Run(ctx)
	})
	group.Go(func() error { return n.witness.Run(ctx, parts.Host, n.store) })
	group.Go(func() error { n.discardFormer(ctx, parts.Meta, parts.Maps, parts.Net.Self()); return nil })
	group.Go(func() error { running.monitor.Run(ctx); return nil })
	group.Go(func() error { reporter.run(ctx); return nil })
	group.Go(func() error { reporter.watchGrowth(ctx); return nil })
	group.Go(func() error { return n.watchDisks(ctx) })
	group.Go(func() error { return n.followLevel(ctx, parts.Maps) })
	group.Go(func() error { n.scrubIdentity(ctx); return nil })
	group.Go(func() error { return n.checkNewRole(ctx, parts.Meta) })
	if n.server != nil {
		group.Go(func() error { return n.server.Rebuild(ctx, parts.Meta, n.ReadTimeout) })
		group.Go(func() error { return n.awaitRoom(ctx) })
		group.Go(func() error { n.keepBallast(ctx, parts.Maps); return nil })
	}
	if n.store != nil {
		group.Go(func() error { return n.store.AwaitDamage(ctx) })
		group.Go(func() error { n.store.Watch(ctx); return nil })
		group.Go(func() error { n.verifyShards(ctx, parts.Maps); return nil })
		group.Go(func() error { running.keeper.Run(ctx); return nil })
	}
	return group.Wait()
}

func (n *node) openParts(identity *membershippb.Identity) (membership.Parts, error) {
	parts := membership.Parts{Identity: identity, Maps: membership.LoadMap(n.FS, n.Dir, identity.ClusterId, n.Log)}
	if err := n.takeUpLevel(parts); err != nil {
		return parts, err
	}
	parts.Addresses = membership.NewAddresses(parts.Maps)
	parts.Screen = func(peer transport.Peer, address string) error { return n.witness.Screen(peer, address) }
	suspect := func(peer uint32) {
		if host := n.host.Load(); host != nil {
			host.Suspect(peer)
		}
	}
	parts.Net = transport.New(transport.Config{
		ClusterID: identity.ClusterId, Self: cluster.Peer(identity.Node), Address: parts.Addresses.Lookup, Dial: n.Dial, Log: n.Log,
		Screen: parts.Screen, Broken: suspect, Silent: suspect, Strain: n.strainGauge(),
	})
	// The Net closes before the meta role, so that no handler runs on what has been closed.
	defer n.onClose(func() error { parts.Net.Close(); return nil })
	parts.Meta = route.NewClient(parts.Net, parts.Maps)
	parts.Meta.HearElections()
	if err := n.openWitness(parts); err != nil {
		return parts, err
	}
	if n.store != nil {
		n.store.RefuseEndedEras(func(namespace, lease uint64) bool { return parts.Maps.Map().EraHasEnded(namespace, lease) })
		n.store.Serve(parts.Net)
		n.store.KeepForRepair(keptForRepair(parts.Maps, identity.Node.Id))
		parts.Room, parts.StoreDead = unhung(n.store.Room), n.store.Dead
	}
	if n.record.Meta {
		server, err := host.Open(host.Config{
			FS: n.metaFS, Dir: n.FS.PathJoin(n.Dir, metaFolder), Net: parts.Net, Maps: parts.Maps, Log: n.Log,
			MemoryBytes: n.TableMemoryBytes, KeptLogBytes: n.keptLogBytes(), Stages: &n.times,
			Tick: n.Tick, Beat: n.Beat / 2, MaxLogBytes: n.MaxLogBytes, MustExist: identity.HasRun && identity.Node.Meta, CompareEvery: n.CompareEvery, ScrubEvery: n.ScrubEvery,
			Recovering: !n.newborn && !n.resumed, Directory: n.witness, ReserveBytes: n.ReserveBytes, Withdrawals: n.withdrawals, NameRest: n.NameRest,
			MayBeOutgrown: n.wasMember && !n.SingleVoter, BackupEvery: n.backupEvery(), Suggest: parts.Addresses.Suggest,
			BallastBytes: n.diskBallast.Bytes,
			// Not through metaFS, where a measure that hung and then failed would keep the replicas from being opened anew.
			Usage: func() (vfs.DiskUsage, error) { return n.FS.GetDiskUsage(n.FS.PathJoin(n.Dir, metaFolder)) },
		})
		if err != nil {
			return parts, err
		}
		n.onClose(server.Close)
		n.server, parts.Host = server, server.Host()
		n.host.Store(parts.Host)
		n.owing.Store(server)
		audit.Serve(parts.Net, parts.Host, parts.Maps)
	}
	if identity.HasRun {
		return parts, nil
	}
	if identity.Founder {
		if err := membership.FoundRoot(parts.Host, identity); err != nil {
			return parts, err
		}
	}
	identity.HasRun = true
	return parts, n.changeIdentity(func(next *membershippb.Identity) { next.HasRun = true })
}

func (n *node) startGuard(parts membership.Parts, fleet *admin.Fleet) *access.Guard {
	guard := access.New(nil, parts.Maps, parts.Meta)
	guard.FollowTokens(n.ring, n.Dial)
	guard.BeAt(n.PublicURL)
	guard.PaceReaders(n.PublicRateBytes)
	guard.Among(access.Gateways{
		Ask:       func(ctx context.Context) membership.Hearsay { return membership.AskAround(ctx, parts.Net, parts.Maps) },
		SavedWord: membership.LoadWord(n.members), SaveWord: func(at time.Time) { membership.SaveWord(n.members, at) },
		Tell: func(ctx context.Context) ([]string, error) {
			return fleet.TellGateways(ctx), membership.Deposit(ctx, parts.Net, parts.Maps.Map())
		},
	})
	guard.TrustFor(n.TrustFor)
	if n.record.Gateway {
		membership.ServeWord(parts.Net, parts.Maps, guard.LastWord)
		ctx, stop := context.WithCancel(context.Background())
		var asking sync.WaitGroup
		asking.Go(func() { guard.KeepWord(ctx) })
		n.onClose(func() error { stop(); asking.Wait(); return nil })
	}
	return guard
}
