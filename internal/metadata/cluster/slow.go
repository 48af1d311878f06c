package cluster

import "github.com/tidewater-imaging/varve/proto/clusterpb"

// Slowness is the ways in which a node has found itself far slower than its peers. It is only policy: such a node
// is spared the work that others can do, and still does whatever it is given.
type Slowness uint32

const (
	SlowProcess Slowness = 1 << iota // it is held up, or waits for a core
	SlowLink
	SlowLogDisk
	SlowStoreDisk
	// Outpaced is no fault. It says only that another node of its home has quicker cores, and had better lead.
	Outpaced
	// Starved is none either. Its machine is virtual, and waits for its host's cores much more than a peer's does.
	Starved
)

// Pace is what a node has found out about itself, which the map may not say yet.
type Pace interface {
	Slowness() Slowness
	Changed() <-chan struct{}
}

// NextChange is Changed for a Pace that may be nil.
func NextChange(p Pace) <-chan struct{} {
	if p == nil {
		return nil
	}
	return p.Changed()
}

// SlownessOf takes nil too.
func SlownessOf(node *clusterpb.Node) Slowness { return Slowness(node.GetSlow()) }

// Limps reports whether the node is slow in any role.
func (s Slowness) Limps() bool { return s&^(Outpaced|Starved) != 0 }

// AsGateway reports whether the node's clients would wait.
func (s Slowness) AsGateway() bool { return s&(SlowProcess|SlowLink) != 0 }

// AsLeader reports whether the commits of the groups that it led would wait.
func (s Slowness) AsLeader() bool { return s.AsGateway() || s&SlowLogDisk != 0 }

// AsStore reports whether shards would wait.
func (s Slowness) AsStore() bool { return s.AsGateway() || s&SlowStoreDisk != 0 }

// Roles names those in which it is slow, of those that the node has.
func (s Slowness) Roles(node *clusterpb.Node) (roles []string) {
	for i, slow := range []bool{node.Meta && s.AsLeader(), node.Store && s.AsStore(), node.Gateway && s.AsGateway()} {
		if slow {
			roles = append(roles, []string{"leader", "store", "gateway"}[i])
		}
	}
	return roles
}

// String names the likeliest cause, if any. To a process that is held up, its link and its disks seem slow too.
func (s Slowness) String() string {
	switch {
	case s&SlowProcess != 0:
		return "processor"
	case s&SlowLink != 0:
		return "network"
	case s.Limps():
		return "disk"
	}
	return ""
}
