package transport

import "errors"

var errRecalled = errors.New("another node has taken its place")

// addressed is a message for one group.
type addressed interface{ GetGroup() uint64 }

func groupOf(m Message) uint64 {
	if to, ok := m.(addressed); ok {
		return to.GetGroup()
	}
	return 0
}

// Recall ends the waits for a node's answers about some groups, as if their time had passed, since their callers had better ask another.
// It is for the calls of Attempt and Begin whose messages name a group. They stay open.
func (n *Net) Recall(node uint32, isMeant func(group uint64) bool) {
	var links []*link
	n.mu.RLock()
	for to, l := range n.links {
		if to.to.Node == node {
			links = append(links, l)
		}
	}
	n.mu.RUnlock()
	for _, l := range links {
		l.recall(isMeant)
	}
}

func (l *link) recall(isMeant func(group uint64) bool) {
	var attempts []call
	l.mu.Lock()
	for id, c := range l.calls {
		switch {
		case c.group == 0 || !isMeant(c.group):
		case c.stays:
			c.pending = l.leaveOpen(id, c)
			attempts = append(attempts, c)
		case c.pending != nil:
			c.pending.recalled.Store(true)
		}
	}
	l.mu.Unlock()
	for _, c := range attempts {
		c.done(nil, c.pending)
	}
}
