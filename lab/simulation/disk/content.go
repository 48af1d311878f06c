package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
)

const (
	pageBytes   = 4096
	sectorBytes = 512
)

// A nil page is all zeros, so that logs which are written in advance cost no memory.
type page [pageBytes]byte

// content is a file's bytes as programs see them, and what is needed to go back to those that the disk has.
type content struct {
	pages []*page
	size  int64
	// syncedPages holds the synced form of each page that has been written since.
	syncedPages map[int64]*page
	syncedSize  int64
}

func (c *content) readAt(p []byte, offset int64) int {
	p = p[:max(0, min(int64(len(p)), c.size-offset))]
	for rest := p; len(rest) > 0; {
		part := rest[:min(int64(len(rest)), pageBytes-offset%pageBytes)]
		if from := c.pages[offset/pageBytes]; from != nil {
			copy(part, from[offset%pageBytes:])
		} else {
			clear(part)
		}
		rest, offset = rest[len(part):], offset+int64(len(part))
	}
	return len(p)
}

func (c *content) writeAt(p []byte, offset int64) {
	if len(p) > 0 {
		c.resize(max(c.size, offset+int64(len(p))))
	}
	for len(p) > 0 {
		index, part := offset/pageBytes, p[:min(int64(len(p)), pageBytes-offset%pageBytes)]
		if c.pages[index] != nil || bytes.Count(part, []byte{0}) < len(part) {
			copy(c.dirty(index)[offset%pageBytes:], part)
		}
		p, offset = p[len(part):], offset+int64(len(part))
	}
}

// dirty returns a page to write on. A synced page is never written on, so images may share it.
func (c *content) dirty(index int64) *page {
	if _, dirty := c.syncedPages[index]; !dirty {
		if c.syncedPages == nil {
			c.syncedPages = map[int64]*page{}
		}
		c.syncedPages[index], c.pages[index] = c.pages[index], copyPage(c.pages[index])
	}
	return c.pages[index]
}

func copyPage(from *page) *page {
	to := new(page)
	if from != nil {
		*to = *from
	}
	return to
}

func (c *content) resize(size int64) {
	count := int((size + pageBytes - 1) / pageBytes)
	c.pages = append(c.pages, make([]*page, max(0, count-len(c.pages)))...)[:count]
	if size < c.size && size%pageBytes != 0 {
		c.pages[count-1] = copyPage(c.pages[count-1])
		clear(c.pages[count-1][size%pageBytes:])
	}
	c.size = size
}

func (c *content) sync() {
	clear(c.syncedPages)
	c.syncedSize = c.size
}

func (c *content) clone() content {
	clone := content{pages: slices.Clone(c.pages), size: c.size, syncedSize: c.size}
	for index := range c.syncedPages {
		clone.pages[index] = copyPage(c.pages[index])
	}
	return clone
}

// losePower keeps none of what was not synced, or all up to some byte, or some of its sectors. It reports
// whether there was any such thing.
func (c *content) losePower(random *rand.Rand) bool {
	indexes := slices.Sorted(maps.Keys(c.syncedPages))
	if len(indexes) == 0 && c.size == c.syncedSize {
		return false
	}
	size, lost := c.syncedSize, func(int64) bool { return true }
	switch way := random.IntN(4); {
	case way == 0 && len(indexes) > 0:
		tear := c.someChangedByte(indexes, random)
		size, lost = max(size, min(c.size, tear)), func(at int64) bool { return at >= tear }
	case way == 1:
		sector, gone := int64(-1), false
		size += random.Int64N(c.size - size + 1)
		lost = func(at int64) bool {
			if at/sectorBytes != sector {
				sector, gone = at/sectorBytes, random.IntN(3) == 0
			}
			return gone
		}
	}
	for _, index := range indexes {
		for i, synced := range copyPage(c.syncedPages[index]) {
			if lost(index*pageBytes + int64(i)) {
				c.pages[index][i] = synced
			}
		}
	}
	c.resize(size)
	c.sync()
	return true
}

// someChangedByte aims a tear at what was written, which may be a small part of its page.
func (c *content) someChangedByte(indexes []int64, random *rand.Rand) int64 {
	index := indexes[random.IntN(len(indexes))]
	changed := []int64{pageBytes}
	for i, synced := range copyPage(c.syncedPages[index]) {
		if c.pages[index][i] != synced {
			changed = append(changed, int64(i))
		}
	}
	return index*pageBytes + changed[random.IntN(len(changed))]
}
