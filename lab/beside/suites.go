//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

func (t *trial) run(suite string) error {
	switch suite {
	case "large":
		t.large()
	case "small":
		t.small()
	case "copy":
		t.copies()
	default:
		return fmt.Errorf("there is no suite %q", suite)
	}
	return t.err
}

func (t *trial) get(o object, offset, length int64) error {
	reply, err := t.door.open(t.ctx, o, offset, length)
	if err != nil {
		return err
	}
	defer reply.Close()
	return t.check(o, reply, offset, length)
}

func (t *trial) getInRanges(o object) error {
	return each(int(o.size/partBytes), partsAtOnce, func(i int) error { return t.get(o, int64(i)*partBytes, partBytes) })
}

func (t *trial) putWhole(all []object) func(int) error {
	return func(i int) error { return t.door.put(t.ctx, all[i]) }
}

func (t *trial) getWhole(all []object) func(int) error {
	return func(i int) error { return t.get(all[i%len(all)], 0, all[i%len(all)].size) }
}

func (t *trial) getRange(all []object, length int64) func(int) error {
	return func(int) error {
		o := all[rand.IntN(len(all))]
		return t.get(o, rand.Int64N(o.size-length), length)
	}
}

func (t *trial) large() {
	const size = 64 * mib
	t.warm(t.objects(10, size), 10)
	alone, together, huge := t.objects(6, size), t.objects(36, size), t.objects(1, gib)[0]
	t.counted("put 64 MiB", size, 1, len(alone), t.putWhole(alone))
	t.counted("put 64 MiB", size, 12, len(together), t.putWhole(together))
	t.counted("put 1 GiB in 10 streams of parts", gib, 1, 1, func(int) error { return t.door.putInParts(t.ctx, huge) })
	all := slices.Concat(alone, together)
	t.untimed(len(all), 12, t.getWhole(all))
	t.clocked("get 64 MiB", size, 1, t.getWhole(all))
	t.clocked("get 64 MiB", size, 12, t.getWhole(all))
	t.counted("get 1 GiB in 10 streams of ranges", gib, 1, 2, func(int) error { return t.getInRanges(huge) })
	t.clocked("range of 1 MiB", mib, 32, t.getRange(all, mib))
	if t.err != nil {
		return
	}
	t.cluster.killLast(2)
	t.door, t.err = openDoor(t.cluster)
	t.untimed(len(all), 12, t.getWhole(all))
	t.clocked("two down: get 64 MiB", size, 12, t.getWhole(all))
}

func (t *trial) small() {
	for _, row := range []struct {
		name          string
		size          int64
		streams, most int
	}{{"4 KiB", 4 * kib, 4, 100_000}, {"4 KiB", 4 * kib, 64, 100_000}, {"1 MiB", mib, 32, 3000}} {
		all := t.objects(row.most, row.size)
		stored := make([]bool, len(all))
		t.counted("put "+row.name, row.size, row.streams, len(all), t.withinSpan(func(i int) error {
			stored[i] = true
			return t.door.put(t.ctx, all[i])
		}))
		// Each is read once, so that no cache answers.
		all = chosen(all, stored)
		t.counted("get "+row.name, row.size, row.streams, len(all), t.getWhole(all))
	}
	tiles := t.objects(8, 64*mib)
	t.warm(tiles, 8)
	for _, streams := range []int{4, 32} {
		t.clocked("range of 64 KiB", 64*kib, streams, t.getRange(tiles, 64*kib))
	}
}

func chosen(all []object, which []bool) (some []object) {
	for i, o := range all {
		if which[i] {
			some = append(some, o)
		}
	}
	return some
}

// copies has one source that came in parts, and one that came in one request.
func (t *trial) copies() {
	sources := t.objects(2, gib)
	t.untimed(1, 1, func(int) error { return t.door.putInParts(t.ctx, sources[0]) })
	t.untimed(1, 1, t.putWhole(sources[1:]))
	for i, row := range []struct {
		name   string
		source object
		copy   func(object, string) error
	}{
		{"copy 1 GiB", sources[0], func(o object, to string) error { return t.door.copy(t.ctx, o, to) }},
		{"copy 1 GiB by the parts that it came in", sources[0], func(o object, to string) error { return t.door.copyInParts(t.ctx, o, to) }},
		{"copy 1 GiB by new parts", sources[1], func(o object, to string) error { return t.door.copyInParts(t.ctx, o, to) }},
	} {
		copied := row.source
		copied.key = fmt.Sprint("copy", i)
		t.counted(row.name, gib, 1, 1, func(int) error { return row.copy(row.source, copied.key) })
		t.untimed(1, 1, func(int) error { return t.getInRanges(copied) })
	}
}
