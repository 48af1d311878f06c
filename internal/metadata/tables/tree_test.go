package tables

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

// checkTree wants the keys in order and within reach, and every count right.
func checkTree(t *testing.T, tr *tree) {
	t.Helper()
	if tr.root == nil {
		return
	}
	var last []byte
	for r := range recordsOf(tr.root) {
		if last != nil && bytes.Compare(last, r.key()) >= 0 || tr.root.find(r.key()) == nil {
			t.Fatalf("%.40q is out of place, after %.40q", r.key(), last)
		}
		last = r.key()
	}
	if size := checkCounts(t, tr.root); size != tr.bytes {
		t.Fatalf("a tree of %d bytes counts %d", size, tr.bytes)
	}
}

func recordsOf(n *node) iter.Seq[record] { return func(yield func(record) bool) { n.records(yield) } }

func checkCounts(t *testing.T, n *node) (sizeBytes int) {
	counted, live := *n, 0
	counted.recount()
	for i := range n.len() {
		live += inlineBytes(n.key(i), n.record(i).value())
	}
	if counted.rows != n.rows || counted.deletions != n.deletions || counted.newest > n.newest || live != int(n.liveBytes) {
		t.Fatalf("a node of %d rows, %d deletions and %d bytes counts %d, %d and %d", counted.rows, counted.deletions, live, n.rows, n.deletions, n.liveBytes)
	}
	if n.children != nil {
		for _, child := range n.children[:n.count+1] {
			sizeBytes += checkCounts(t, child)
		}
	}
	return sizeBytes + n.sizeBytes()
}

func contentsOf(root *node) model {
	m := model{}
	for r := range recordsOf(root) {
		m[string(r.key())] = string(r.value())
	}
	return m
}

// changeTree makes the same random change to a tree and its model, in which a deletion is an empty value.
func changeTree(tr *tree, s sharing, m model, random *rand.Rand, key, other string, putPercent int) {
	var p path
	tr.locate(s, &p, []byte(key))
	switch n := random.IntN(10_000); {
	case n < 100*putPercent:
		m[key] = strings.Repeat(fmt.Sprint(n%10), random.IntN(1<<random.IntN(8))+n%50/49*random.IntN(2*maxInlineBytes))
		tr.put(s, &p, generation(n).stamp(), []byte(key), []byte(m[key]))
	case n == 9999:
		tr.removeRange(s, span{[]byte(key), []byte(other)}, func(record) {})
		maps.DeleteFunc(m, func(each, _ string) bool { return key <= each && each < other })
	case p.found:
		delete(m, key)
		tr.remove(s, &p)
	}
}

func TestATreeAgreesWithAMapAndKeepsItsReadersMoments(t *testing.T) {
	for shape, keyOf := range map[string]func(step, drawn int) string{
		"short":            func(_, drawn int) string { return fmt.Sprint(drawn/3) + strings.Repeat("\x00", drawn%3) },
		"in deep folders":  func(_, drawn int) string { return fmt.Sprintf("%050d/%020d", drawn%7, drawn) },
		"beyond any page":  func(_, drawn int) string { return fmt.Sprintf("%0*d", maxInlineBytes-30+drawn%40, drawn%2000) },
		"in a rising wave": func(step, drawn int) string { return fmt.Sprintf("%09d", step/4+drawn%8) },
	} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			tr, s, m, random := &tree{}, sharing{now: 1}, model{}, rand.New(rand.NewPCG(1, 2))
			for round := range 24 {
				root, then := tr.root, maps.Clone(m)
				if s.newestRead = 0; round%3 == 1 {
					s = sharing{now: s.now + 1, newestRead: s.now}
				}
				for step := round * 5000; step < (round+1)*5000; step++ {
					changeTree(tr, s, m, random, keyOf(step, random.IntN(8000)), keyOf(step, random.IntN(8000)), []int{90, 2}[round/6%2])
				}
				if checkTree(t, tr); !maps.Equal(contentsOf(tr.root), m) || s.newestRead != 0 && !maps.Equal(contentsOf(root), then) {
					t.Fatalf("in round %d the tree, or its reader, has other records", round)
				}
			}
		})
	}
}

func TestAWalkSkipsDeletionsByTheNode(t *testing.T) {
	const rows = 100_000
	tr, s, p := &tree{}, sharing{now: 1}, &path{}
	for i := range rows {
		tr.locate(s, p, name(i))
		tr.put(s, p, 0, name(i), name(i)[:i/(rows-1)])
	}
	visits := 0
	leaf, _ := tr.root.first(nil, func(n *node) bool { visits++; return hasRows(n) })
	if !slices.Equal(leaf.key(leaf.len()-1), name(rows-1)) || visits > 3*fanout {
		t.Fatalf("the one row was sought in %d nodes", visits)
	}
}

func TestANodeTakesWhatItIsCountedAs(t *testing.T) {
	const allocatorsHeaderBytes = 8
	if size := unsafe.Sizeof(node{}) + allocatorsHeaderBytes; size > nodeBytes {
		t.Fatalf("it takes %d bytes", size)
	}
}
