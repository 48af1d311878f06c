package node

import (
	"cmp"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/machine"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/gateway"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/commit"
	"github.com/tidewater-imaging/varve/internal/upkeep/collect"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

const (
	defaultZone                 = "default"
	defaultReserveBytes         = 1 << 30
	defaultGatewayMemoryBytes   = admit.DefaultMemoryBytes
	defaultDownAfter            = 10 * time.Second
	defaultRepairAfter          = 10 * time.Minute
	defaultReplaceAfter         = time.Minute
	defaultHungAfter            = time.Minute
	defaultCompareEvery         = 6 * time.Hour
	defaultRepairBytesPerSecond = 64 << 20
	minDownAfter                = 100 * time.Millisecond
)

// Config says what a node is. Only Dir and Listen are needed.
type Config struct {
	Dir    string
	Listen string
	// Advertise is where other nodes reach this one. The default is Listen, with the machine's name for a wildcard.
	Advertise string

	// Name, Zone and Roles are fixed once the node is a member, and may be left out from then on. At first they
	// default to the advertised address, "default", and all of "gateway", "store" and "meta".
	Name  string
	Zone  string
	Roles []string
	// Machine is shared by the nodes, one for each disk, that fail together. It is fixed too. Empty means one of its own.
	Machine string
	// Join holds the addresses of some other nodes, and may hold this node's too.
	Join []string

	Security

	// SingleVoter is for a cluster of one or two meta nodes. A group whose only voter is this node then serves after a
	// restart too, and never gains another voter. It is a setting, since nothing on the disk can tell an old image.
	SingleVoter bool
	// SmallCluster, if not 0, gives a namespace that is created through this node, with no protection, the one that is
	// suggested for so many stores.
	SmallCluster int
	// ReserveBytes of the disk are never given to shards. 0 means 1 GiB.
	ReserveBytes int64
	// GatewayMemoryBytes bounds the bytes of files on their way through. 0 means admit.DefaultMemoryBytes.
	GatewayMemoryBytes int64
	// TableMemoryBytes bounds the rows that the meta role keeps in memory. 0 means a share of the machine's.
	TableMemoryBytes int64
	// MaxLogBytes, Tick and LeaseLife are passed on, and 0 means their owners' defaults.
	MaxLogBytes int64
	Tick        time.Duration
	LeaseLife   time.Duration
	// KeptLogBytes is that of consensus.Config. 0 means 16 GiB, or none if MaxLogBytes is set, which then bounds the whole log.
	KeptLogBytes int64
	// ReadTimeout is that of host.Server.Rebuild.
	ReadTimeout time.Duration
	// Beat is how long a busy gateway gathers small publishes; 0 means commit.DefaultBeat. A leader's is half as long.
	Beat time.Duration
	// Strain is that of transport.Config, for a node that SharesProcess.
	Strain func() float64
	// QueueDelay is that of gateway.Config.
	QueueDelay time.Duration
	// TransactionLife is how long a transaction may idle unless its client says, and TrashFor how long an erased
	// shard rests in the trash. 0 means an hour.
	TransactionLife time.Duration
	TrashFor        time.Duration
	// TrustFor is how long a node that is cut off goes by the access keys that it knows. 0 means an hour.
	TrustFor time.Duration
	// ForecastOver is the time whose growth tells when the disks will be full. 0 means an hour.
	ForecastOver time.Duration
	// NameRest is that of host.Config.
	NameRest time.Duration
	// CompareEvery is how often replicas compare digests, and the log and tables are scrubbed. 0 means 6 hours.
	CompareEvery time.Duration
	// DownAfter is how long a node may be silent before it is marked down. 0 means 10 s.
	DownAfter time.Duration
	// HungAfter is how long one call to a disk may take, while the process runs, before the disk counts as failed. 0 means a minute.
	HungAfter time.Duration
	// RepairAfter is how long a node may be down before its shards are rebuilt, and ReplaceAfter before its replicas
	// are replaced. RecodeAfter is how long small blocks stay copies. ScrubEvery is how often every shard is read.
	// RepairBytesPerSecond is a store's budget for rebuilding and moving shards. 0 means the defaults above.
	RepairAfter, ReplaceAfter, RecodeAfter, ScrubEvery time.Duration
	RepairBytesPerSecond                               int64
	// MergeAfter is how old small stripes are at least before they are merged into large ones. 0 means an hour.
	MergeAfter time.Duration
	Log        *slog.Logger

	// FS, Listener and Dial are the seams for faults. Nil means the real disk, and TCP. Run closes the Listener.
	FS       vfs.FS
	Listener net.Listener
	Dial     membership.Dial
	// SharesProcess says that the process is not this node's alone, so the node neither limits its memory nor reports on it.
	// That lets many nodes run in one process, where it saves much collecting of garbage. It is off because a real node must bound its memory.
	// Turn it on only in tests and in the simulation (journals 36 and 450).
	SharesProcess bool
	// NoBackup has this node back no namespace up. That saves a few µs a commit. It is off because a namespace that loses all its
	// replicas is then gone. Turn it on only in tests of what a recovery does without a backup, and on every node (journal 221).
	NoBackup bool

	// connections lies beneath the Listener, once the node runs.
	connections *connections
	// missedFinish says that another node has shown the saved map to be from before the cluster rose to level.Oldest.
	missedFinish bool
}

func (c Config) withDefaults() (Config, error) {
	c.ReserveBytes = cmp.Or(c.ReserveBytes, defaultReserveBytes)
	c.GatewayMemoryBytes = cmp.Or(c.GatewayMemoryBytes, defaultGatewayMemoryBytes)
	if c.TableMemoryBytes == 0 && !c.SharesProcess {
		c.TableMemoryBytes = machine.TableMemoryBytes(1)
	}
	c.DownAfter = cmp.Or(c.DownAfter, defaultDownAfter)
	c.RepairAfter, c.ReplaceAfter = cmp.Or(c.RepairAfter, defaultRepairAfter), cmp.Or(c.ReplaceAfter, defaultReplaceAfter)
	c.RecodeAfter, c.ScrubEvery = cmp.Or(c.RecodeAfter, collect.DefaultRecodeAfter), cmp.Or(c.ScrubEvery, collect.DefaultScrubEvery)
	c.RepairBytesPerSecond = cmp.Or(c.RepairBytesPerSecond, defaultRepairBytesPerSecond)
	c.TrustFor = cmp.Or(c.TrustFor, time.Hour)
	c.ForecastOver = cmp.Or(c.ForecastOver, time.Hour)
	c.HungAfter = cmp.Or(c.HungAfter, defaultHungAfter)
	c.CompareEvery = cmp.Or(c.CompareEvery, defaultCompareEvery)
	c.Beat = cmp.Or(c.Beat, commit.DefaultBeat)
	c.LeaseLife = cmp.Or(c.LeaseLife, gateway.DefaultLeaseLife)
	c.Log = cmp.Or(c.Log, slog.Default())
	if c.FS == nil {
		c.FS = withStandIns(vfs.Default, c.Dir, c.Log)
	}
	switch {
	case c.Dir == "" || (c.Listen == "" && c.Listener == nil):
		return c, errs.New(errs.Invalid, "a node needs a directory and an address to listen on")
	case min(c.ReserveBytes, c.GatewayMemoryBytes, c.TableMemoryBytes, c.MaxLogBytes, c.KeptLogBytes, c.RepairBytesPerSecond, int64(c.SmallCluster)) < 0,
		min(c.Tick, c.Beat, c.QueueDelay, c.LeaseLife, c.TransactionLife, c.TrashFor, c.NameRest, c.RepairAfter, c.ReplaceAfter, c.RecodeAfter, c.MergeAfter, c.ScrubEvery, c.CompareEvery, c.HungAfter, c.ReadTimeout) < 0:
		return c, errs.New(errs.Invalid, "a node's sizes and times cannot be negative")
	case c.TableMemoryBytes != 0 && c.TableMemoryBytes < leastTableMemoryBytes:
		return c, errs.New(errs.Invalid, "--table-memory is %d bytes, and must be at least %dKiB; give it a unit, such as MiB", c.TableMemoryBytes, leastTableMemoryBytes>>10)
	case c.ForecastOver < 10*time.Second:
		return c, errs.New(errs.Invalid, "--forecast-over must be at least 10s")
	case c.TrustFor < time.Second:
		return c, errs.New(errs.Invalid, "a node must trust what it knows for at least a second")
	case c.DownAfter < minDownAfter:
		return c, errs.New(errs.Invalid, "a node cannot be marked down after less than %v", minDownAfter)
	}
	join := make([]string, len(c.Join))
	for i, address := range c.Join {
		join[i] = strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
		if _, _, err := net.SplitHostPort(join[i]); err != nil {
			return c, errs.New(errs.Invalid, "an address to join must be HOST:PORT, not %q", address)
		}
	}
	c.Join = join
	return c, nil
}

// advertised returns the address for the map, given where the node really listens.
func (c Config) advertised(bound net.Addr) (string, error) {
	address := cmp.Or(c.Advertise, c.Listen, bound.String())
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", errs.New(errs.Invalid, "the address to advertise must be HOST:PORT, not %q", address)
	}
	if port == "0" {
		_, port, err = net.SplitHostPort(bound.String())
	}
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		host, err = os.Hostname()
	}
	if err != nil {
		return "", errs.New(errs.Invalid, "cannot tell where others reach %s; give --advertise: %v", address, err)
	}
	return net.JoinHostPort(host, port), nil
}

// record returns what the configuration says of the node. What it leaves out comes from `fallback`.
func (c Config) record(fallback *clusterpb.Node) (*clusterpb.Node, error) {
	node := &clusterpb.Node{Name: cmp.Or(c.Name, fallback.Name), Zone: cmp.Or(c.Zone, fallback.Zone), Machine: cmp.Or(c.Machine, fallback.Machine)}
	if len(c.Roles) == 0 {
		node.Gateway, node.Store, node.Meta = fallback.Gateway, fallback.Store, fallback.Meta
	}
	for _, role := range c.Roles {
		switch role {
		case "gateway":
			node.Gateway = true
		case "store":
			node.Store = true
		case "meta":
			node.Meta = true
		default:
			return nil, errs.New(errs.Invalid, "%q is not a role; the roles are gateway, store and meta", role)
		}
	}
	return node, nil
}

// checkUnchanged refuses to make a member into another node: layouts and groups were chosen by what it said it was.
func (c Config) checkUnchanged(member *clusterpb.Node) error {
	asked, err := c.record(member)
	if err != nil {
		return err
	}
	if asked.Name != member.Name || asked.Zone != member.Zone || !mayHaveRoles(member, asked) {
		return errs.New(errs.Invalid,
			"%s belongs to node %s in zone %s with the roles %s, and these cannot change; give the same, or use an empty directory",
			c.Dir, member.Name, member.Zone, roles(member))
	}
	if asked.Machine != member.Machine {
		return errs.New(errs.Invalid, "node %s joined with --machine %q, and that cannot change; give the same, or use an empty directory",
			member.Name, member.Machine)
	}
	return nil
}

func roles(node *clusterpb.Node) string {
	var names []string
	if node.Gateway {
		names = append(names, "gateway")
	}
	if node.Store {
		names = append(names, "store")
	}
	if node.Meta {
		names = append(names, "meta")
	}
	return strings.Join(names, ",")
}

// leastTableMemoryBytes is above any number that is meant as MiB or GiB, and lacks its unit.
const leastTableMemoryBytes = 128 << 10

// defaultKeptLogBytes are over ten minutes of the log at 60,000 commits a second.
const defaultKeptLogBytes = 16 << 30

func (c *Config) keptLogBytes() int64 {
	if c.KeptLogBytes == 0 && c.MaxLogBytes == 0 {
		return defaultKeptLogBytes
	}
	return c.KeptLogBytes
}
