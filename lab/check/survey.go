package check

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	// RootName stands for the root among the groups. No namespace can have it.
	RootName = "(root)"
	rootSize = 5

	MetricRepaired   = "varve_repaired_shards_total"
	MetricRecoded    = "varve_recoded_bytes_total"
	metricMerged     = "varve_merged_bytes_total"
	metricCollected  = "varve_collected_bytes_total"
	MetricPromoted   = "varve_replicas_promoted_total"
	MetricAgreements = "varve_digest_agreements_total"
	MetricMismatches = "varve_digest_mismatches_total"
	MetricRecovering = "varve_replicas_recovering"
	MetricMoving     = "varve_groups_moving"
)

// Harm is what a fault left for the cluster to mend.
type Harm struct {
	// Ended is when the last blow fell, or was undone.
	Ended time.Duration
	// Gone are the nodes that never return. Drained is when the cluster said that they held nothing, if it was asked.
	Gone    []string      `json:",omitempty"`
	Drained time.Duration `json:",omitempty"`
	// Replaced is a disk that the cluster must find to be gone, and Rotten a shard that was corrupted and that no one reads.
	Replaced, Rotten Holder
	// Waits says that a group has to wait for a node, until it returns or is removed.
	Waits bool `json:",omitempty"`
}

// Survey is one look at the cluster, whose parts were asked for in this order.
type Survey struct {
	Start, End time.Duration
	Status     client.Status
	// Layouts are those of the keepsakes: small files, each written once, that nothing overwrites.
	Layouts []Layout
	// Groups gives each group's voters, and Metrics what each running node counts.
	Groups  map[string][]string           `json:",omitempty"`
	Metrics map[string]map[string]float64 `json:",omitempty"`
	// Only a survey that found nothing amiss so far reads the keepsakes' shards, and then audits.
	Audits map[string]client.Audit `json:",omitempty"`
	// Failure is what cut it short.
	Failure string `json:",omitempty"`
}

// Layout is where a namespace's leader said that the shards of a keepsake lie.
type Layout struct {
	Namespace, Path string
	Shards          []Holder
}

// Holder is a disk, and the name of a shard on it.
type Holder struct {
	Node  string `json:",omitempty"`
	Disk  uint32 `json:",omitempty"`
	Shard string `json:",omitempty"`
}

func (r *Record) healing() bool { return len(r.Surveys) > 0 }

func (s *Survey) down() (names []string) {
	for _, node := range s.Status.Nodes {
		if !node.Up {
			names = append(names, node.Name)
		}
	}
	return names
}

// Node returns what the status said of one, if anything.
func (s *Survey) Node(name string) client.Node {
	for _, node := range s.Status.Nodes {
		if node.Name == name {
			return node
		}
	}
	return client.Node{}
}

// NamesWaitFor reports whether the status said that a group waits for the node.
func (s *Survey) NamesWaitFor(node string) bool {
	named := regexp.MustCompile(`\b` + regexp.QuoteMeta(node) + `\b`)
	return slices.ContainsFunc(s.Status.Problems, func(p client.Problem) bool { return p.Code == "GROUP_WAITING" && named.MatchString(p.Message) })
}

// Sum adds up a metric over the nodes.
func (s *Survey) Sum(metric string) (sum float64) {
	for _, metrics := range s.Metrics {
		sum += metrics[metric]
	}
	return sum
}

// rise returns how far a counter has risen since an earlier survey. A node that restarted counts from 0.
func (s *Survey) rise(metric string, since *Survey) (sum int) {
	for node, metrics := range s.Metrics {
		if sum += int(metrics[metric]); since.Metrics[node][metric] <= metrics[metric] {
			sum -= int(since.Metrics[node][metric])
		}
	}
	return sum
}

// gone returns the nodes that faults which began by then have taken for good.
func (r *Record) gone(by time.Duration) (nodes []string) {
	for _, fault := range r.Faults {
		if fault.Harm != nil && fault.Begun < by {
			nodes = append(nodes, fault.Harm.Gone...)
		}
	}
	return nodes
}

// Unhealed says how a survey falls short of a cluster that is whole again after the harm, or returns "".
func (r *Record) Unhealed(s *Survey, harm *Harm) string {
	if what := r.Amiss(s, harm); what != "" {
		return what
	}
	for _, history := range r.Namespaces {
		if audit := s.Audits[history.Name]; !audit.Clean || audit.MissingShards > 0 || audit.FaultCount > 0 {
			return fmt.Sprintf("%s has no clean audit: %.300s", history.Name, strings.Join(audit.Faults, "; "))
		}
	}
	return ""
}

// Amiss is Unhealed without the audits.
func (r *Record) Amiss(s *Survey, harm *Harm) string {
	gone := r.gone(s.Start)
	tolerated := []string{"NODE_DOWN"}
	if r.Untold {
		gone = s.down()
		// A small cluster can do nothing about these.
		if slices.ContainsFunc(s.Status.Problems, func(p client.Problem) bool { return p.Code == "TOO_FEW_ZONES" }) {
			tolerated = append(tolerated, "TOO_FEW_ZONES", "PACKS_CROWDED")
		}
		tolerated = append(tolerated, "NODE_DRAINING")
	}
	for _, problem := range s.Status.Problems {
		if !slices.Contains(tolerated, problem.Code) {
			return problem.Code + ": " + problem.Message
		}
	}
	switch {
	case s.Failure != "":
		return s.Failure
	case s.Status.PacksDegraded+s.Status.PacksLost > 0:
		return "packs are degraded or lost"
	case harm.Replaced.Node != "" && s.Node(harm.Replaced.Node).Incarnation <= harm.Replaced.Disk:
		return "an empty or old disk passes for the last one of " + harm.Replaced.Node
	case s.Sum(MetricRecovering) > 0:
		return "replicas are in recovery"
	}
	for name := range r.Zones {
		if s.Node(name).Up == slices.Contains(gone, name) && s.Node(name).Name != "" {
			return fmt.Sprintf("status says of %s: up is %v", name, s.Node(name).Up)
		}
	}
	for _, layout := range s.Layouts {
		for _, shard := range layout.Shards {
			if node := s.Node(shard.Node); !node.Up || node.Incarnation != shard.Disk || shard == harm.Rotten {
				return fmt.Sprintf("%s of %s counts on a shard that is lost or corrupt: %v", layout.Path, layout.Namespace, shard)
			}
		}
	}
	return r.ShortGroup(s.Groups, gone)
}

// ShortGroup names a group that has not just its number of voters, on distinct nodes that are there, or returns "".
func (r *Record) ShortGroup(groups map[string][]string, gone []string) string {
	sizes := map[string]int{RootName: rootSize}
	if r.Untold && len(groups[RootName]) == 3 {
		sizes[RootName] = 3 // It shrinks for a drain. Status says so if it could be larger.
	}
	for _, history := range r.Namespaces {
		sizes[history.Name] = len(history.Replicas)
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		size := sizes[name]
		there := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(groups[name]))), func(node string) bool { return slices.Contains(gone, node) })
		if len(there) != size || len(groups[name]) != size {
			return fmt.Sprintf("%s has the voters %v", name, groups[name])
		}
	}
	return ""
}
