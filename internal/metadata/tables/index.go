package tables

const (
	placeMask = 1<<placeBits - 1
	// An index of over splitSlots is cut into shards, so that growing one holds a commit up for under a millisecond in ten million rows.
	leastIndexSlots, splitSlots, shardCount = 8, 1 << 16, 64
)

// tag is the first bits of a key's hash, where a slot has them. It is never 0.
type tag uint64

func tagOf(hash uint64) tag { return tag(hash&^placeMask | 1<<placeBits) }

// slot is a tag and a place, or 0.
type slot uint64

func (t tag) at(p place) slot { return slot(t) | slot(p) }
func (s slot) tag() tag       { return tag(s &^ placeMask) }
func (s slot) place() place   { return place(s & placeMask) }

// index is a hash table of places. A lookup nearly always reads one line of it, and no key but its own.
type index struct {
	only      shard
	shards    *[shardCount]shard // or nil
	sizeBytes int
}

// shard has each slot at its tag's home, or else in the first free place after that.
type shard struct {
	slots []slot
	used  int
}

func newIndex() (x index) {
	x.resize(&x.only)
	return x
}

func (x *index) shardOf(t tag) *shard {
	if x.shards == nil {
		return &x.only
	}
	return &x.shards[t>>(placeBits+1)%shardCount]
}

// home rises with the tag, so a shard is resized in one pass from end to end.
func (s *shard) home(t tag) int {
	return int(uint64(t) >> placeBits * uint64(len(s.slots)) >> (64 - placeBits))
}

func (s *shard) after(i int) int {
	if i+1 == len(s.slots) {
		return 0
	}
	return i + 1
}

// seek goes on to a slot that has the tag or is free.
func (s *shard) seek(i int, t tag) int {
	for s.slots[i] != 0 && s.slots[i].tag() != t {
		i = s.after(i)
	}
	return i
}

// seekSlot returns the first from a tag's home on that is the wanted one, which must be there.
func (s *shard) seekSlot(t tag, wanted slot) int {
	i := s.home(t)
	for s.slots[i] != wanted {
		i = s.after(i)
	}
	return i
}

func (x *index) add(added slot) {
	s := x.shardOf(added.tag())
	s.slots[s.seekSlot(added.tag(), 0)] = added
	if s.used++; 4*s.used > 3*len(s.slots) {
		if x.shards == nil && len(s.slots) > splitSlots {
			x.split()
		} else {
			x.resize(s)
		}
	}
}

// remove closes the hole with later slots that may lie there, so that no mark of it slows lookups.
func (x *index) remove(s *shard, hole int) {
	for i := s.after(hole); s.slots[i] != 0; i = s.after(i) {
		home := s.home(s.slots[i].tag())
		if hole < i && (home <= hole || home > i) || hole > i && home <= hole && home > i {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	if s.slots[hole], s.used = 0, s.used-1; len(s.slots) > 4*s.used+8*leastIndexSlots {
		x.resize(s)
	}
}

// resize leaves a shard half full.
func (x *index) resize(s *shard) {
	old := s.slots
	s.slots = make([]slot, max(2*s.used, leastIndexSlots))
	x.sizeBytes += 8 * (len(s.slots) - len(old))
	for _, each := range old {
		if each != 0 {
			s.slots[s.seekSlot(each.tag(), 0)] = each
		}
	}
}

func (x *index) split() {
	old := x.only
	*x = index{shards: new([shardCount]shard)}
	for i := range x.shards {
		x.shards[i].slots = make([]slot, 2*old.used/shardCount)
		x.sizeBytes += 8 * len(x.shards[i].slots)
	}
	for _, each := range old.slots {
		if each != 0 {
			x.add(each)
		}
	}
}
