package client

import (
	"context"
	"maps"
	"slices"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Status is the cluster's health, as one gateway sees it.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// Health is ok, warn or error.
	Health    string    `json:"health"`
	Problems  []Problem `json:"problems"`
	NodesUp   int       `json:"nodes_up"`
	NodesDown int       `json:"nodes_down"`
	// NodesSilent are not marked down, and did not answer. The figures lack their part.
	NodesSilent []string `json:"nodes_silent"`
	// Zones has those that lack the most nodes first.
	Zones []Zone `json:"zones"`
	// Builds counts the nodes that run each.
	Builds        map[string]uint32 `json:"builds"`
	PacksDegraded uint64            `json:"packs_degraded"`
	PacksLost     uint64            `json:"packs_lost"`
	// WeakestPack is nil if no pack is known.
	WeakestPack  *Margin `json:"weakest_pack"`
	WeakestGroup *Margin `json:"weakest_group"`
	// StoredBytes are the distinct blocks that are needed, and RawBytes the shards of all packs.
	StoredBytes uint64         `json:"stored_bytes"`
	RawBytes    uint64         `json:"raw_bytes"`
	FreeBytes   uint64         `json:"free_bytes"`
	Repair      RepairProgress `json:"repair"`
	Backlog     Backlog        `json:"backlog"`
	// ReadForCommits is, by namespace, how many bytes the stores have read so far for large commits that wait for that.
	ReadForCommits map[string]uint64 `json:"read_for_commits,omitempty"`
	// Mirrors are those that follow a source.
	Mirrors []MirrorLag `json:"mirrors"`
	// Balance is all zeros until the upgrade to level 3 is finished.
	Balance Balance `json:"balance"`
	// The rates are of the last few seconds. Refusals are by reason.
	RequestsPerSecond float64            `json:"requests_per_second"`
	Hot               []HotNamespace     `json:"hot"`
	RefusalsPerSecond map[string]float64 `json:"refusals_per_second"`
	// These say when the first meta node, and the stores, will be full at the present rate. Each is nil while they do not grow.
	MetaForecast  *Forecast `json:"meta_forecast"`
	StoreForecast *Forecast `json:"store_forecast"`
	// Growing has the few namespaces that grow most.
	Growing []Growth `json:"growing"`
	// OpenTransactions has the few namespaces in which the most pile up.
	OpenTransactions []OpenTransactions `json:"open_transactions"`
	// Half of the writes that succeeded took at most WriteP50Ms, and 99 in 100 at most WriteP99Ms.
	WritesPerSecond float64 `json:"writes_per_second"`
	WriteP50Ms      uint32  `json:"write_p50_ms"`
	WriteP99Ms      uint32  `json:"write_p99_ms"`
	Namespaces      int     `json:"namespaces"`
	// RootLeader is empty while the root group does not answer.
	RootLeader   string   `json:"root_leader"`
	RootReplicas []string `json:"root_replicas"`
	Nodes        []Node   `json:"nodes"`
	Homes        []Home   `json:"homes"`
}

// Problem is one reason why the health is not ok.
type Problem struct {
	// Code is stable, such as NODE_DOWN.
	Code string `json:"code"`
	// Severity is warn or error.
	Severity string `json:"severity"`
	Message  string `json:"message"`
	Remedy   string `json:"remedy"`
}

// Zone counts the nodes in one.
type Zone struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	Up    int    `json:"up"`
}

// Margin is how many more shards a pack, or replicas a group, can surely lose. Below 0 it has lost too many.
type Margin struct {
	Losses int `json:"losses"`
	// Of is a namespace, or "(root)".
	Of string `json:"of"`
}

// RepairProgress is about how many packs are due for repair or for a move, and how fast that goes.
type RepairProgress struct {
	Packs          uint64  `json:"packs"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// SecondsLeft is 0 if there is nothing to do, or no pace to go by.
	SecondsLeft uint64 `json:"seconds_left"`
}

// Balance is how evenly the stores are filled.
type Balance struct {
	// LeastFull and MostFull are the parts of their capacity, from 0 to 1, that the emptiest store and the fullest hold.
	LeastFull float64 `json:"least_full"`
	MostFull  float64 `json:"most_full"`
	// BytesToMove is about how much has yet to go from fuller stores to emptier ones.
	BytesToMove uint64 `json:"bytes_to_move"`
}

// Backlog is what waits to be collected and to be re-coded, and the oldest upkeep that is due and not done.
type Backlog struct {
	ReclaimableBytes uint64 `json:"reclaimable_bytes"`
	RecodableBytes   uint64 `json:"recodable_bytes"`
	OverdueSeconds   uint64 `json:"overdue_seconds"`
	OverdueOn        string `json:"overdue_on"`
	// BackupLagSeconds is how far the slowest backup of a namespace is behind, beyond the usual second.
	BackupLagSeconds uint64 `json:"backup_lag_seconds"`
	// WithoutBackup counts the namespaces that have a replica on every store.
	WithoutBackup uint32 `json:"without_backup"`
}

// Forecast is of one meta node, or of all the stores.
type Forecast struct {
	Node        string `json:"node,omitempty"`
	BytesPerDay uint64 `json:"bytes_per_day"`
	SecondsLeft uint64 `json:"seconds_left"`
}

func decodeForecast(f *varvepb.Forecast) *Forecast {
	if f == nil {
		return nil
	}
	return &Forecast{f.Node, f.BytesPerDay, f.SecondsLeft}
}

// Growth is that of a namespace's rows on each replica, and of its shards on all the stores.
type Growth struct {
	Namespace        string `json:"namespace"`
	MetaBytesPerDay  uint64 `json:"meta_bytes_per_day"`
	StoreBytesPerDay uint64 `json:"store_bytes_per_day"`
}

// OpenTransactions are those of the access key that holds the most of a namespace's places, or of its staging room.
type OpenTransactions struct {
	Namespace   string `json:"namespace"`
	AccessKey   string `json:"access_key"`
	Count       int    `json:"count"`
	StagedBytes uint64 `json:"staged_bytes"`
}

// HotNamespace is one of the busiest few.
type HotNamespace struct {
	Name              string  `json:"name"`
	RequestsPerSecond float64 `json:"requests_per_second"`
}

// Home is where some namespaces have their replicas, and send their small requests. Its first node should lead them.
type Home struct {
	Nodes      []string `json:"nodes"`
	Gateways   []string `json:"gateways"`
	Namespaces int      `json:"namespaces"`
	Hot        bool     `json:"hot"`
	// Cells are those of the stores that it writes to. None means all.
	Cells []uint32 `json:"cells,omitempty"`
}

// Status asks one gateway, which asks every node. Bad health is no error. A client keeps to that gateway while it reaches
// all that it asks, or else watching would in time link every gateway to every node.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var out varvepb.StatusResponse
	if err := c.query(ctx, c.newRetrier(mix(c.gateways.salt+c.statusTurn.Load())), "Status", &varvepb.StatusRequest{}, &out); err != nil {
		return Status{}, err
	}
	uncounted := func(p *varvepb.Problem) bool { return p.Code == "PACKS_UNCOUNTED" }
	if out.RootLeader == "" || len(out.NodesSilent) > 0 || slices.ContainsFunc(out.Problems, uncounted) {
		c.statusTurn.Add(1)
	}
	repair, backlog := out.Repair, out.Backlog
	status := Status{
		ClusterID: out.ClusterId, Health: out.Health, Namespaces: int(out.Namespaces), RootLeader: out.RootLeader, RootReplicas: orEmpty(out.RootReplicas),
		NodesUp: int(out.NodesUp), NodesDown: int(out.NodesDown), NodesSilent: orEmpty(out.NodesSilent),
		PacksDegraded: out.PacksDegraded, PacksLost: out.PacksLost, WeakestPack: marginOf(out.WeakestPack), WeakestGroup: marginOf(out.WeakestGroup),
		StoredBytes: out.StoredBytes, RawBytes: out.RawBytes, FreeBytes: out.FreeBytes, RequestsPerSecond: out.RequestsPerSecond,
		WritesPerSecond: out.WritesPerSecond, WriteP50Ms: out.WriteP50Ms, WriteP99Ms: out.WriteP99Ms,
		Repair:  RepairProgress{repair.GetPacks(), repair.GetBytesPerSecond(), repair.GetSecondsLeft()},
		Balance: Balance{out.Balance.GetLeastFull(), out.Balance.GetMostFull(), out.Balance.GetBytesToMove()},
		Backlog: Backlog{
			backlog.GetReclaimableBytes(), backlog.GetRecodableBytes(), backlog.GetOverdueSeconds(), backlog.GetOverdueOn(),
			backlog.GetBackupLagSeconds(), backlog.GetWithoutBackup(),
		},
		Builds: map[string]uint32{}, RefusalsPerSecond: map[string]float64{},

		Nodes:        convertAll(out.Nodes, nodeOf),
		Problems:     convertAll(out.Problems, func(p *varvepb.Problem) Problem { return Problem{p.Code, p.Severity, p.Message, p.Remedy} }),
		Zones:        convertAll(out.Zones, func(z *varvepb.Zone) Zone { return Zone{z.Name, int(z.Nodes), int(z.Up)} }),
		Hot:          convertAll(out.Hot, func(h *varvepb.HotNamespace) HotNamespace { return HotNamespace{h.Name, h.RequestsPerSecond} }),
		MetaForecast: decodeForecast(out.MetaForecast), StoreForecast: decodeForecast(out.StoreForecast),
		Growing: convertAll(out.Growing, func(g *varvepb.Growth) Growth { return Growth{g.Namespace, g.MetaBytesPerDay, g.StoreBytesPerDay} }),
		OpenTransactions: convertAll(out.OpenTransactions, func(o *varvepb.OpenTransactions) OpenTransactions {
			return OpenTransactions{o.Namespace, o.AccessKey, int(o.Count), o.StagedBytes}
		}),
		ReadForCommits: out.ReadForCommits,
		Mirrors:        convertAll(out.Mirrors, func(m *varvepb.MirrorLag) MirrorLag { return MirrorLag{m.Name, m.Seconds} }),
		Homes: convertAll(out.Homes, func(h *varvepb.Home) Home {
			return Home{orEmpty(h.Nodes), orEmpty(h.Gateways), int(h.Namespaces), h.Hot, h.Cells}
		}),
	}
	maps.Copy(status.Builds, out.Builds)
	maps.Copy(status.RefusalsPerSecond, out.RefusalsPerSecond)
	return status, nil
}

func marginOf(m *varvepb.Margin) *Margin {
	if m == nil {
		return nil
	}
	return &Margin{int(m.Losses), m.Of}
}

// convertAll never returns nil, which JSON would show as null.
func convertAll[From, To any](all []From, convert func(From) To) []To {
	converted := make([]To, len(all))
	for i, one := range all {
		converted[i] = convert(one)
	}
	return converted
}
