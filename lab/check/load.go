package check

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

// Load is the namespaces of a run, and the jobs that work on them.
type Load struct {
	Namespaces []NamespaceLoad
	// Copies and Stripe are what all namespaces are protected by. Unset, they are 3 copies and the widest of
	// 6+3, 4+2 and 2+2 that leaves the cluster two nodes to spare, or one if it has only five.
	Copies uint32
	Stripe client.Stripe
	// CallsPerSecond is what all jobs together aim at, by holding back those of the Hot namespaces. 0 holds no one back.
	CallsPerSecond float64
}

// NamespaceLoad is one namespace. Its versions expire if KeepVersions is set.
type NamespaceLoad struct {
	Name, Protection string
	// Replicas is 3 unless set. Five become three in a cluster of fewer than seven nodes.
	Replicas     uint32
	KeepVersions uint64
	KeepFor      time.Duration
	// Thins also keeps the last version of each hour, and has some of its pins keep only one folder. It needs level 3.
	Thins bool
	// LevelThree has its jobs also append, give labels, and review branches before they merge them.
	LevelThree bool
	// QuotaBytes, if set, needs a namespace that keeps every version. StagedBytes lowers its cap, which jobs may still go beyond.
	QuotaBytes, StagedBytes uint64
	Jobs                    Jobs
	// Rest is the mean pause between two steps of a job: 20 ms unless set.
	Rest time.Duration
	// CiteEvery is how many versions compete for one snapshot's name: 100 unless set. What a snapshot names is never collected.
	CiteEvery uint64
	// Hot keeps to the load's rate, and makes so many versions that fewer of its files are large.
	Hot bool
}

// Jobs counts a namespace's jobs, by their kind.
type Jobs struct {
	// Plain jobs put, delete, copy, move, read and list, with and without conditions and keys, and take snapshots.
	Plain int
	// These three need versions that expire. They run transactions; read pinned versions; and commit thousands of files at once.
	Transactions, Pins, Sheaves int
	// Watchers ask where the newest files lie.
	Watchers int
	// Sentries ask for fresh answers at the gateways of the last leaders, which are the likeliest to give stale ones.
	Sentries int
	// Subscribers watch for new versions.
	Subscribers int
	// Scribes put a file, ask at once where it lies, and repeat that request up to minutes later.
	Scribes int
	// Strengtheners put files as copies and again as stripes, and ask where they lie.
	Strengtheners int
	// Tenants have an access key for one folder. They need versions that expire, and level 3, and do nothing in a cluster without a token.
	Tenants int
	// S3 jobs use that door: they put, also in parts and on conditions, read and list, and write into transactions.
	S3 int
}

// Tiny makes about 15 calls a second, for a simulation that is to try many seeds.
func Tiny() Load {
	return Load{Namespaces: []NamespaceLoad{
		{Name: "lasting", Protection: "auto", Rest: time.Second, Jobs: Jobs{Plain: 3, Sentries: 1, Subscribers: 1, Scribes: 1}},
		{Name: "brief", Protection: "erasure", KeepVersions: 3, Rest: time.Second, Jobs: Jobs{Plain: 3, Transactions: 1, Pins: 1, Sentries: 1, Subscribers: 1}},
	}}
}

// Light has every kind of namespace and of job, and makes a few hundred calls a second.
func Light() Load { return mixed(4, 80*time.Millisecond, 80*time.Millisecond) }

// Busy is Light at a pace that keeps several cores at work.
func Busy() Load { return mixed(8, meanRest, meanRest) }

// Heavy is for separate machines, and for hours. Most of it falls on hot namespaces that keep a thousand versions.
// Those that keep every version get some tens of commits a second whatever the rate, so that all can be read back.
func Heavy(hotNamespaces, jobsEach int, callsPerSecond float64) Load {
	load := mixed(4, 200*time.Millisecond, 50*time.Millisecond)
	load.CallsPerSecond = callsPerSecond
	for i := range hotNamespaces {
		load.Namespaces = append(load.Namespaces, NamespaceLoad{
			Name: fmt.Sprint("hot", i), Protection: []string{"auto", "replicated", "auto", "erasure"}[i%4], KeepVersions: 1000,
			Rest: 5 * time.Millisecond, Hot: true, Jobs: Jobs{Plain: jobsEach, Sentries: 1, Scribes: 1},
		})
	}
	for i := range load.Namespaces {
		load.Namespaces[i].CiteEvery = 2000
	}
	return load
}

func mixed(plain int, lastingRest, expiringRest time.Duration) Load {
	lasting := Jobs{Plain: plain, Watchers: 1, Sentries: 1, Subscribers: 1, Scribes: 1, S3: 2}
	brief := Jobs{Plain: plain, Transactions: plain / 2, Pins: plain / 2, Sheaves: 1, Sentries: 1, Subscribers: 1, Scribes: 1, S3: 1, Tenants: 1}
	load := Load{Namespaces: []NamespaceLoad{
		{Name: "busy", Protection: "auto", Rest: lastingRest, Jobs: lasting},
		{Name: "striped", Protection: "erasure", Rest: lastingRest, Jobs: lasting},
		{Name: "copied", Protection: "replicated", Rest: lastingRest, Jobs: lasting},
		{Name: "five", Protection: "auto", Replicas: 5, Rest: lastingRest, Jobs: lasting},
		{Name: "counted", Protection: "auto", KeepVersions: 12, Rest: expiringRest, Jobs: brief},
		{Name: "aged", Protection: "erasure", KeepVersions: 2, KeepFor: 700 * time.Millisecond, Rest: expiringRest, Jobs: brief},
		{Name: "thinned", Protection: "erasure", KeepVersions: 2, KeepFor: 700 * time.Millisecond, Thins: true, Rest: expiringRest, Jobs: brief},
	}}
	for i := range load.Namespaces {
		load.Namespaces[i].LevelThree = true
	}
	return load
}

// fitted fills in what is unset, for a cluster of so many nodes.
func (l Load) fitted(nodes int) (Load, error) {
	stripe := client.Stripe{Data: 2, Parity: 2}
	if nodes >= 11 {
		stripe = client.Stripe{Data: 6, Parity: 3}
	} else if nodes >= 8 {
		stripe.Data = 4
	}
	fitted := Load{Copies: cmp.Or(l.Copies, 3), Stripe: cmp.Or(l.Stripe, stripe), CallsPerSecond: l.CallsPerSecond}
	for _, n := range l.Namespaces {
		if n.KeepVersions == 0 && n.Jobs.Transactions+n.Jobs.Pins+n.Jobs.Sheaves+n.Jobs.Tenants > 0 {
			return l, fmt.Errorf("%s keeps every version, so it can have no jobs for transactions, pins, sheaves or tenants", n.Name)
		}
		n.Rest, n.CiteEvery = cmp.Or(n.Rest, meanRest), cmp.Or(n.CiteEvery, 100)
		if n.Replicas == 0 || nodes < 7 {
			n.Replicas = 3
		}
		fitted.Namespaces = append(fitted.Namespaces, n)
	}
	if len(fitted.Namespaces) == 0 {
		return l, fmt.Errorf("the load has no namespace")
	}
	return fitted, nil
}

// pacer hands out the moments at which hot jobs may take a step, so that calls keep to a rate.
type pacer struct {
	gap time.Duration

	mu  sync.Mutex
	due time.Time
}

// book counts calls, or takes them back, and returns how long the next has to wait. Time that went unused is not made up for.
func (p *pacer) book(calls int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if earliest := now.Add(-100 * time.Millisecond); p.due.Before(earliest) {
		p.due = earliest
	}
	p.due = p.due.Add(time.Duration(calls) * p.gap)
	return p.due.Sub(now)
}
