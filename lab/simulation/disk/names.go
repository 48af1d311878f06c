package disk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// inode is a file, or a folder if it has entries.
type inode struct {
	content
	entries map[string]*inode
}

func newFolder() *inode { return &inode{entries: map[string]*inode{}} }

// link gives a name in a folder to an inode, or takes it away if that is nil.
type link struct {
	folder  *inode
	name    string
	to, was *inode
}

func (l link) set(to *inode) {
	if to == nil {
		delete(l.folder.entries, l.name)
	} else {
		l.folder.entries[l.name] = to
	}
}

// change is what one call does to names. It reaches the disk whole or not at all.
type change []link

// touches reports whether the change is to one of the folders, and if so adds its others to them.
func (c change) touches(folders map[*inode]bool) bool {
	if !slices.ContainsFunc(c, func(l link) bool { return folders[l.folder] }) {
		return false
	}
	for _, l := range c {
		folders[l.folder] = true
	}
	return true
}

// unsynced lists the changes that a loss of power may undo, oldest first. Those of one folder reach the disk in
// order. A file's own sync does nothing for its name.
type unsynced []change

func (u *unsynced) apply(c ...link) {
	for i, l := range c {
		c[i].was = l.folder.entries[l.name]
		l.set(l.to)
	}
	*u = append(*u, c)
}

func (u *unsynced) sync(folder *inode) {
	folders := map[*inode]bool{folder: true}
	for i, c := range slices.Backward(*u) {
		if c.touches(folders) {
			*u = slices.Delete(*u, i, i+1)
		}
	}
}

// losePower returns how many changes it undid.
func (u *unsynced) losePower(random *rand.Rand) int {
	var undone []change
	behind, oneIn := map[*inode]bool{}, []int{1, 2, 8}[random.IntN(3)]
	for _, c := range *u {
		if random.IntN(oneIn) == 0 {
			behind[c[0].folder] = true
		}
		if c.touches(behind) {
			undone = append(undone, c)
		}
	}
	for _, c := range slices.Backward(undone) {
		for _, l := range slices.Backward(c) {
			l.set(l.was)
		}
	}
	*u = nil
	return len(undone)
}

// walk visits this inode and all beneath it, in the order of their names.
func (n *inode) walk(visit func(*inode)) {
	visit(n)
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].walk(visit)
	}
}

func (n *inode) clone() *inode {
	clone := &inode{content: n.content.clone(), entries: maps.Clone(n.entries)}
	for name, child := range n.entries {
		clone.entries[name] = child.clone()
	}
	return clone
}

func (n *inode) bytes() uint64 {
	total := uint64(n.size)
	for _, child := range n.entries {
		total += child.bytes()
	}
	return total
}
