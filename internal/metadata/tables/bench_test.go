package tables

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
)

// plain is a row that costs nothing to encode.
type plain struct{ data []byte }

func (p *plain) SizeVT() int                                   { return len(p.data) }
func (p *plain) MarshalToSizedBufferVT(to []byte) (int, error) { return copy(to, p.data), nil }
func (p *plain) UnmarshalVT(from []byte) error {
	p.data = append(p.data[:0], from...)
	return nil
}

// churn does to a group's rows what small commits do to a namespace's over their lives: about 7 reads and 16 writes each.
type churn struct {
	random             *rand.Rand
	paths, kept        uint64
	head, oldest, made uint64
	key                []byte
	row, read          plain
}

func (c *churn) numbered(table byte, numbers ...uint64) []byte {
	c.key = append(c.key[:0], table)
	for _, n := range numbers {
		c.key = binary.BigEndian.AppendUint64(c.key, n)
	}
	return c.key
}

func scatter(n uint64) uint64 { return (n ^ n>>7) * 0x9e3779b97f4a7c15 }

func (c *churn) block(version uint64) []byte {
	return c.numbered('b', scatter(version), scatter(version+1<<40), scatter(version+2<<40), version)
}

func (c *churn) path(table byte, path uint64, death ...uint64) []byte {
	return c.numbered(table, append([]uint64{scatter(path) >> 58, scatter(path), path}, death...)...)
}

// filled returns a row that begins with a number, and is half incompressible.
func (c *churn) filled(number uint64, bytes int) *plain {
	c.row.data = binary.BigEndian.AppendUint64(c.row.data[:0], number)
	for len(c.row.data) < bytes {
		c.row.data = append(binary.BigEndian.AppendUint64(c.row.data, c.random.Uint64()), "the same"...)
	}
	return &c.row
}

func (c *churn) commit(b *Batch) {
	c.head++
	path := uint64(float64(c.paths) * c.random.Float64() * c.random.Float64())
	if c.made < c.paths || c.random.IntN(5) == 0 {
		path, c.made = c.made, c.made+1
	}
	nonce := c.random.Uint64()
	b.Get(c.numbered('o', c.head/16, nonce, nonce), &c.read)
	b.Put(c.key, c.filled(0, 16))
	if b.Get(c.path('f', path), &c.read) {
		b.Put(c.path('d', path, c.head), &c.read)
	}
	b.Put(c.path('f', path), c.filled(c.head, 56))
	b.Get(c.block(c.head), &c.read)
	b.Put(c.numbered('p', 1, nonce%8, c.head), c.filled(0, 72))
	b.Put(c.numbered('c', 1, nonce%8, c.head), c.filled(0, 40))
	b.Put(c.numbered('v', c.head), c.filled(path, 40))
	b.Put(c.block(c.head), c.filled(nonce%8, 32))
}

func (c *churn) expire(b *Batch) {
	if c.head < c.oldest+c.kept+c.kept/100 {
		return
	}
	versions := b.Scan(slices.Clone(c.numbered('v', c.oldest)), c.numbered('v', c.head-c.kept))
	defer versions.Close()
	for c.oldest = c.head - c.kept; versions.Valid(); versions.Next() {
		versions.Read(&c.read)
		b.Delete(versions.Key())
		if !b.Get(c.path('d', binary.BigEndian.Uint64(c.read.data), binary.BigEndian.Uint64(versions.Key()[1:])), &c.read) {
			continue
		}
		b.Delete(c.key)
		birth := binary.BigEndian.Uint64(c.read.data)
		if !b.Get(c.block(birth), &c.read) {
			b.Fail(fmt.Errorf("version %d has lost its block", birth))
			return
		}
		b.Delete(c.key)
		writer := binary.BigEndian.Uint64(c.read.data)
		b.Get(c.numbered('p', 1, writer, birth), &c.read)
		b.Delete(c.key)
		b.Delete(c.numbered('c', 1, writer, birth))
	}
}

func (c *churn) apply(t testing.TB, db *DB, group uint64, commits int) {
	b := db.Batch(group)
	defer b.Close()
	for range commits {
		c.commit(b)
	}
	c.expire(b)
	b.Put(c.numbered(0), c.filled(c.head, 48))
	b.Put(c.numbered('a'), c.filled(c.head, 160))
	if err := b.Commit(); err != nil {
		t.Fatal(err)
	}
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLifeOfACommit counts the CPU of the whole process, so writing back, compacting and collecting garbage are in
// it. It needs -benchtime 1000000x or so for those to come round.
func BenchmarkLifeOfACommit(b *testing.B) {
	for _, shape := range []struct {
		name             string
		groups, perBatch int
		paths, kept      uint64
	}{{"one hot group", 1, 50, 100_000, 200_000}, {"50 groups", 50, 1, 5000, 1000}} {
		b.Run(shape.name, func(b *testing.B) {
			db := open(b, Options{Dir: b.TempDir()})
			groups := make([]churn, shape.groups)
			for i := range groups {
				groups[i] = churn{random: rand.New(rand.NewPCG(1, uint64(i))), paths: shape.paths, kept: shape.kept}
				for groups[i].head < shape.paths+shape.kept {
					groups[i].apply(b, db, uint64(1+i), 100)
				}
			}
			began, turn := cpuTime(b), 0
			reads, writes := db.Operations()
			for b.ReportAllocs(); b.Loop(); turn++ {
				if group := turn / shape.perBatch % len(groups); turn%shape.perBatch == 0 {
					groups[group].apply(b, db, uint64(1+group), shape.perBatch)
				}
			}
			readsAfter, writesAfter := db.Operations()
			b.ReportMetric(float64(cpuTime(b)-began)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(readsAfter-reads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(writesAfter-writes)/float64(b.N), "writes/op")
		})
	}
}

// BenchmarkRead is a view, and the four rows that a read of a file needs.
func BenchmarkRead(b *testing.B) {
	db := open(b, Options{Dir: b.TempDir()})
	c := churn{random: rand.New(rand.NewPCG(1, 1)), paths: 100_000, kept: 1 << 40}
	for c.head < c.paths {
		c.apply(b, db, 1, 100)
	}
	must(b, db.Flush(b.Context()))
	for b.ReportAllocs(); b.Loop(); {
		r, path := db.View(1), c.random.Uint64N(c.paths)
		if !r.Get(c.numbered('a'), &c.read) || !r.Get(c.path('f', path), &c.read) || !r.Get(c.block(path+1), &c.read) ||
			!r.Get(c.numbered('p', 1, binary.BigEndian.Uint64(c.read.data), path+1), &c.read) {
			b.Fatal(r.Err())
		}
		r.Close()
	}
}

// BenchmarkOneCore reports how much CPU goes by while a goroutine that is due waits for writing back and compactions.
// Unlike a time on the clock, that is the same on a busy machine.
func BenchmarkOneCore(b *testing.B) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	db := open(b, Options{Dir: b.TempDir()})
	c := churn{random: rand.New(rand.NewPCG(1, 1)), paths: 100_000, kept: 200_000}
	var waits []time.Duration
	for b.Loop() {
		for range 10 {
			c.apply(b, db, 1, 1)
		}
		before := cpuTime(b)
		time.Sleep(time.Microsecond)
		waits = append(waits, cpuTime(b)-before)
	}
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p99-ms": 0.99, "p999-ms": 0.999, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, unit)
	}
}

// BenchmarkReplay is a start with a long redo log.
func BenchmarkReplay(b *testing.B) {
	options := Options{Dir: b.TempDir(), MemoryBytes: 4 << 30}
	db, groups := open(b, options), make([]churn, 50)
	for i := range groups {
		groups[i] = churn{random: rand.New(rand.NewPCG(1, uint64(i))), paths: 5000, kept: 1000}
	}
	for turn := range 100_000 {
		groups[turn%len(groups)].apply(b, db, uint64(1+turn%len(groups)), 4)
	}
	must(b, db.Flush(b.Context()))
	b.SetBytes(db.pebble.Metrics().Total().TablesSize)
	for must(b, db.Close()); b.Loop(); {
		must(b, open(b, options).Close())
	}
}
