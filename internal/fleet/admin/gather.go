package admin

import (
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/cluster"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

// A gateway that called every node would dial hundreds, over paths that have gone cold. So in a large cluster the question
// travels from watcher to watcher, whose links are always in use, and the reports come back the same way (journal 261).
const (
	// Up to so many nodes are all called.
	maxCalled = 64
	// Each node on the way waits a little less than the one that asked it, so a silent one costs only those behind it.
	relayTimeout, relayTimeoutStep = time.Second, 70 * time.Millisecond
)

// askReports asks each node that is not marked down. The root cannot be asked in their place: what is wrong may be
// what keeps it from hearing of it. A node is silent only if it has not answered this one's own call.
func (f *Fleet) askReports(m *cluster.Map) (reports nodeReports) {
	asked, said := filter(m.Members(), func(node *clusterpb.Node) bool { return !node.Down }), map[uint32]*fleetpb.Report{}
	ask := func(branches []*fleetpb.Branch) {
		answers := make(chan []*fleetpb.Report, 1)
		gather(f.net, branches, func(reports []*fleetpb.Report) { answers <- reports })
		for _, report := range <-answers {
			said[report.Node] = report
		}
	}
	if len(asked) > maxCalled {
		ask(treeFrom(m, f.net.Self().Node))
	}
	var rest []*fleetpb.Branch
	for _, node := range asked {
		rest = appendIf(said[node.Id] == nil, rest, branchTo(node, answerTimeout))
	}
	ask(rest)
	for _, node := range asked {
		reports = append(reports, nodeReport{node, said[node.Id]})
	}
	return reports
}

func branchTo(node *clusterpb.Node, timeout time.Duration) *fleetpb.Branch {
	return &fleetpb.Branch{Node: node.Id, Incarnation: node.Incarnation, TimeoutMs: uint32(timeout.Milliseconds())}
}

func timeoutOf(branch *fleetpb.Branch) time.Duration {
	return time.Duration(branch.TimeoutMs) * time.Millisecond
}

// treeFrom returns the shortest ways from a node to all the others that are up.
func treeFrom(m *cluster.Map, self uint32) []*fleetpb.Branch {
	watchers, root, reached := membership.AllWatchers(m), branchTo(&clusterpb.Node{Id: self}, relayTimeout), map[uint32]bool{self: true}
	for queue := []*fleetpb.Branch{root}; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		for _, node := range watchers(from.Node) {
			if !reached[node.Id] {
				branch := branchTo(node, max(timeoutOf(from)-relayTimeoutStep, relayTimeoutStep))
				from.Below, queue, reached[node.Id] = append(from.Below, branch), append(queue, branch), true
			}
		}
	}
	return root.Below
}

// gather never blocks. It calls done once, with the reports of the branches that have answered in time.
func gather(net *transport.Net, branches []*fleetpb.Branch, done func([]*fleetpb.Report)) {
	var mu sync.Mutex
	var reports []*fleetpb.Report
	awaited := len(branches)
	if awaited == 0 {
		done(nil)
	}
	for _, branch := range branches {
		to := transport.Peer{Node: branch.Node, Incarnation: branch.Incarnation}
		net.Go(to, transport.Control, kindReport, branch, timeoutOf(branch), func(response []byte, err error) {
			mu.Lock()
			defer mu.Unlock()
			if answer := new(fleetpb.Reports); err == nil && answer.UnmarshalVT(response) == nil {
				reports = append(reports, answer.Reports...)
			}
			awaited--
			if awaited == 0 {
				done(reports)
			}
		})
	}
}

func serveReports(net *transport.Net, report func() *fleetpb.Report) {
	net.Handle(kindReport, func(_ transport.Peer, request []byte, reply transport.Reply) {
		if reply == nil {
			return
		}
		branch := &fleetpb.Branch{}
		if err := branch.UnmarshalVT(request); err != nil {
			reply(nil, errs.New(errs.Invalid, "unreadable request for reports: %v", err))
			return
		}
		own := report()
		own.Node = net.Self().Node
		gather(net, branch.Below, func(below []*fleetpb.Report) { reply(&fleetpb.Reports{Reports: append(below, own)}, nil) })
	})
}
