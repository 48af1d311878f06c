package raftlog

import "container/heap"

// turns orders the requests that wait, so that the groups share a disk that cannot keep up. A group that has a majority
// elsewhere never slows down for this node, and may keep its queue full for good. In order of arrival, every other
// group's votes would wait for all of that queue, and come after their candidates had given up.
//
// A request is due once its group has been served all the bytes that it has queued up to there, with every group served
// at the same pace. So each group's requests keep their order, and none waits for ever. Only the writing goroutine uses it.
type turns struct {
	waiting  byTurn
	arrivals uint64
	// These are in bytes served to a group that always has some waiting.
	now, latest int64
	lastDue     map[uint64]int64 // of each group that waits
}

type turn struct {
	request
	due     int64
	arrival uint64
}

func (t *turns) empty() bool { return len(t.waiting) == 0 }

func (t *turns) add(r request) {
	due := max(t.now, t.lastDue[r.Group]) + r.bytes
	if r.last {
		due = max(due, t.latest)
	}
	t.lastDue[r.Group], t.latest = due, max(t.latest, due)
	t.arrivals++
	heap.Push(&t.waiting, &turn{request: r, due: due, arrival: t.arrivals})
}

// nextFrame takes new requests, and returns in their place those that share the next frame. As a rule that is all of them.
func (t *turns) nextFrame(requests []request, maxBytes int64) []request {
	fit, bytes := t.empty(), int64(0)
	for i := range requests {
		bytes += requests[i].bytes
		fit = fit && bytes <= maxBytes && requests[i].alone == nil
	}
	if fit {
		return requests
	}
	for _, r := range requests {
		t.add(r)
	}
	clear(requests)
	return t.takeFrame(requests[:0], maxBytes)
}

// takeFrame appends the requests that share the next frame to an empty slice. Only a single one may exceed maxBytes.
func (t *turns) takeFrame(frame []request, maxBytes int64) []request {
	for bytes := int64(0); !t.empty(); {
		next := t.waiting[0]
		// One that does not fit is now due, so it begins the next frame. Else a trickle of small ones could keep it out.
		t.now = next.due
		if bytes += next.bytes; len(frame) > 0 && (bytes > maxBytes || frame[0].alone != nil || next.alone != nil) {
			break
		}
		heap.Pop(&t.waiting)
		if t.lastDue[next.Group] == next.due {
			delete(t.lastDue, next.Group)
		}
		frame = append(frame, next.request)
	}
	return frame
}

// byTurn is a heap.Interface.
type byTurn []*turn

func (h byTurn) Len() int      { return len(h) }
func (h byTurn) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byTurn) Push(t any)   { *h = append(*h, t.(*turn)) }

func (h byTurn) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].arrival < h[j].arrival
}

func (h *byTurn) Pop() any {
	n := len(*h) - 1
	t := (*h)[n]
	(*h)[n], *h = nil, (*h)[:n]
	return t
}
