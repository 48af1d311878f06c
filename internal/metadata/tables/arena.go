package tables

const (
	chunkBits       = 16
	chunkBytes      = 1 << chunkBits
	firstChunkBytes = 512
)

// ref names a record of an arena: its chunk, counted from 1, and its offset there. Later records have higher refs,
// so a ref is also a point in time. 0 is none.
type ref uint32

// arena holds records that never move, in chunks that Go's garbage collector need not look into.
type arena struct {
	chunks [][]byte
	last   ref
	bytes  int
}

// add returns room for a record. Chunks start small, since most groups are nearly idle.
func (a *arena) add(size int) (ref, []byte) {
	n := len(a.chunks)
	if n == 0 || len(a.chunks[n-1])+size > cap(a.chunks[n-1]) {
		room := max(size, min(max(a.bytes, firstChunkBytes), chunkBytes))
		a.chunks, a.bytes, n = append(a.chunks, make([]byte, 0, room)), a.bytes+room, n+1
	}
	offset := len(a.chunks[n-1])
	a.chunks[n-1] = a.chunks[n-1][:offset+size]
	a.last = ref(n<<chunkBits | offset)
	return a.last, a.chunks[n-1][offset:]
}

// at returns a record, and whatever follows it in its chunk.
func (a *arena) at(r ref) []byte { return a.chunks[r>>chunkBits-1][r%chunkBytes:] }

// reset forgets every record, and keeps a chunk to use again.
func (a *arena) reset() {
	var kept []byte
	if n := len(a.chunks); n > 0 && cap(a.chunks[n-1]) <= chunkBytes {
		kept = a.chunks[n-1][:0]
	}
	clear(a.chunks)
	*a = arena{chunks: append(a.chunks[:0], kept), bytes: cap(kept)}
}
