package bind

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A name may be a snapshot's or a branch's, and only the answer says which. So the names of branches are remembered, and their reads
// go straight to the leader. Only time depends on that.
const (
	branchMemory          = time.Minute
	maxRememberedBranches = 4096
)

type namedRef struct {
	namespace uint64
	ref       string
}

type knownBranches struct {
	mu    sync.Mutex
	until map[namedRef]time.Time
}

func (k *knownBranches) has(ref namedRef) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Now().Before(k.until[ref])
}

func (k *knownBranches) add(ref namedRef) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.until == nil || len(k.until) >= maxRememberedBranches {
		k.until = map[namedRef]time.Time{}
	}
	ref.ref = strings.Clone(ref.ref) // It is part of a request.
	k.until[ref] = time.Now().Add(branchMemory)
}

func isFixed(ref string) bool { return !names.IsMoving(ref) && !names.IsTransaction(ref) }

// seemsFixed reports whether a ref names a snapshot or a numbered version, for all that this gateway knows.
func (n *Namespaces) seemsFixed(ns *clusterpb.Namespace, ref string) bool {
	return isFixed(ref) && !n.branches.has(namedRef{ns.Id, ref})
}

// askVouchers finds files in one round trip, as route.Client.QueryVouched says, or returns nil. Other queries have pages, which
// replicas may end at different places.
func (n *Namespaces) askVouchers(ctx context.Context, ns *clusterpb.Namespace, query *pb.Query) *pb.Answer {
	many := query.GetLocateMany()
	findsFiles := query.GetLocate() != nil || many != nil && len(many.Versions) == 0 // Else a file's error may be that its version is absent.
	if !findsFiles || !n.seemsFixed(ns, query.Ref) || n.hadOutage(ns) {
		return nil
	}
	answer, branch := n.meta.QueryVouched(ctx, ns, query)
	if branch {
		n.branches.add(namedRef{ns.Id, query.Ref})
	}
	return answer
}

// MayGlimpse reports whether a read of a ref takes a leader's round, on a gateway whose reads have no reason to save messages.
func (n *Namespaces) MayGlimpse(ns *clusterpb.Namespace, ref string) bool {
	plain := ref == "" || names.IsTransaction(ref) || n.branches.has(namedRef{ns.Id, ref})
	n.shared.mu.Lock()
	defer n.shared.mu.Unlock()
	return plain && n.shared.beatLength() == 0
}
