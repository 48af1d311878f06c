package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/node"
	"github.com/tidewater-imaging/varve/lab/check"
)

// One seed in so many is heavy, and costs several of the others.
const heavyOneIn = 8

// One in so many, and never a heavy one, has limits on bytes.
const limitedOneIn = 4

// settings are what a seed chooses before anything runs.
type settings struct {
	Nodes, Zones int
	// Link is a message's time one way, and Sync a disk's for a sync.
	Link, Sync  latency
	BufferBytes int
	YieldOneIn  int
	Node        node.Config
	Load        check.Load
	// Secured gives the cluster a token, and so TLS between its nodes, and access keys.
	Secured bool
	// Delay passes before the cluster starts. The simulated clock begins at 23:00.
	Delay time.Duration
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawSettings keeps clusters small and times short, since a seed's cost is about its nodes times its seconds.
func drawSettings(seed uint64) settings {
	const ms, second = time.Millisecond, time.Second
	r := rand.New(rand.NewPCG(seed, 0x5e771265))
	s := settings{
		Nodes: oneOf(r, 5, 5, 5, 6, 6, 6, 7, 7, 9, 12), Link: latency(oneOf(r, ms/10, ms/2, 3*ms)), Sync: latency(oneOf(r, ms/3, 2*ms, 8*ms)),
		BufferBytes: oneOf(r, 16<<10, 256<<10, 4<<20), YieldOneIn: oneOf(r, 0, 4, 16, 64),
		Node: node.Config{
			Tick: oneOf(r, 50*ms, 100*ms), DownAfter: oneOf(r, 2*second, 3*second), LeaseLife: oneOf(r, 2*second, 4*second),
			RepairAfter: oneOf(r, second, 3*second, 6*second), ReplaceAfter: oneOf(r, 2*second, 4*second, 8*second),
			HungAfter: oneOf(r, 4*second, 6*second), TrashFor: oneOf(r, 50*ms, 50*ms, second, 3*second),
			RecodeAfter: oneOf(r, second/2, 2*second, 5*second), ScrubEvery: oneOf(r, 8*second, 20*second),
			ReserveBytes: 1 << 30, CompareEvery: oneOf(r, 5*second, 20*second), MaxLogBytes: oneOf[int64](r, 256<<10, 256<<10, 1<<20, 8<<20),
		},
	}
	s.Zones, s.Load = oneOf(r, 1, 3, s.Nodes), drawLoad(r)
	// As with 6+3 and three copies, the stripe is then the stronger.
	if s.Nodes > 5 && r.IntN(4) == 0 {
		s.Load.Stripe, s.Load.Namespaces = client.Stripe{Data: 2, Parity: 3}, append(s.Load.Namespaces, check.Strengthening())
	}
	// With the smaller two, the tables use their redo log and evict rows, as full ones do.
	s.Node.TableMemoryBytes = oneOf[int64](r, 0, 256<<10, 2<<20)
	// Of the followers that come back, some then get the log that was kept, and some find that it has given way.
	s.Node.KeptLogBytes = []int64{0, 0, 256 << 10, 4 << 20}[seed/3%4]
	s.Node.MergeAfter = []time.Duration{second / 2, 2 * second}[seed/7%2]
	if seed%heavyOneIn == 0 {
		s.makeHeavy()
	}
	if seed%limitedOneIn == 1 {
		s.addLimits(r)
	}
	if seed%thinnedOneIn == 2 && seed < firstDisaster {
		s.thin(r)
	}
	if seed%securedOneIn == 3 && seed < firstDisaster {
		s.addTenants()
	}
	if seed >= firstDisaster {
		s.fitForDisaster()
	}
	return s
}

// makeHeavy adds a namespace of thousands of files, and gives the nodes the smallest log. So the log is trimmed
// again and again, and a replica that was away or is new needs a snapshot of several chunks.
func (s *settings) makeHeavy() {
	s.Nodes, s.Node.MaxLogBytes = min(s.Nodes, 9), 256<<10 // More nodes would near the bound on the heap.
	s.Zones = min(s.Zones, s.Nodes)
	s.Load.Namespaces = append(s.Load.Namespaces, check.NamespaceLoad{
		Name: "heavy", Protection: "auto", KeepVersions: 30, Rest: 100 * time.Millisecond, Jobs: check.Jobs{Plain: 1, Sheaves: 1},
	})
}

// thinnedOneIn seeds keep the last version of each hour, and take snapshots of one folder.
const thinnedOneIn = 3

// thin starts the cluster so late that an hour and a day end under its load.
func (s *settings) thin(r *rand.Rand) {
	for i, ns := range s.Load.Namespaces {
		s.Load.Namespaces[i].Thins = ns.KeepVersions > 0
	}
	s.Delay = time.Hour - time.Duration(10+r.IntN(20))*time.Second
}

// securedOneIn seeds have a token, and a job whose access key opens one folder.
const securedOneIn = 5

func (s *settings) addTenants() {
	s.Secured = true
	for i, ns := range s.Load.Namespaces {
		if ns.Jobs.Transactions > 0 {
			s.Load.Namespaces[i].Jobs.Tenants = 1
		}
	}
}

// addLimits adds a namespace that reaches its quota, and gives the others so small a cap that their larger jobs go beyond it.
func (s *settings) addLimits(r *rand.Rand) {
	for i := range s.Load.Namespaces {
		s.Load.Namespaces[i].StagedBytes = 1 << 20
	}
	s.Load.Namespaces = append(s.Load.Namespaces, check.Limited(oneOf[uint64](r, 600<<10, 700<<10, 1<<20)))
}

// drawLoad varies the tiny load, so that the seeds between them have every kind of namespace and of job.
func drawLoad(r *rand.Rand) check.Load {
	load := check.Tiny()
	for i := range load.Namespaces {
		ns := &load.Namespaces[i]
		ns.Replicas, ns.Rest = oneOf[uint32](r, 3, 3, 3, 5), oneOf(r, ns.Rest, ns.Rest, ns.Rest/3)
		ns.Jobs.Watchers, ns.LevelThree = oneOf(r, 0, 0, 1), true
		if ns.KeepVersions > 0 {
			ns.Protection, ns.KeepVersions = oneOf(r, "erasure", "auto", "auto", "replicated"), oneOf[uint64](r, 1, 3, 10)
			ns.Jobs.Sheaves = oneOf(r, 0, 0, 0, 0, 0, 0, 0, 1)
		}
	}
	return load
}
