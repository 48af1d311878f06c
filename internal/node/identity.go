package node

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	"github.com/tidewater-imaging/varve/proto/membershippb"
)

// savedIdentity is the identity as the directory has it, while a life serves.
type savedIdentity struct {
	mu       sync.Mutex
	identity *membershippb.Identity
}

func (s *savedIdentity) hold(identity *membershippb.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.identity = identity.CloneVT()
}

func (s *savedIdentity) node() *clusterpb.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.identity.Node
}

// changeIdentity saves the identity, if that changes it.
func (n *node) changeIdentity(change func(*membershippb.Identity)) error {
	n.saved.mu.Lock()
	defer n.saved.mu.Unlock()
	next := n.saved.identity.CloneVT()
	if next == nil {
		return errors.New("the node is stopping")
	}
	if change(next); proto.Equal(next, n.saved.identity) {
		return nil
	}
	if err := membership.SaveIdentity(n.FS, n.Dir, next); err != nil {
		return err
	}
	n.saved.identity = next
	return nil
}
