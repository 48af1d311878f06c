package mount

// A small file costs a request whatever its size, and a request for some hundreds costs little more. So small files are fetched
// in groups of neighbours: ahead of a program that goes through a folder in order, and around each file of a program that picks
// them at random, as a training job does. The second pays only if they stay cached until they are read, so it ends once the mount
// has fetched half of what the cache holds (journal 425).

const (
	smallFileBytes = 256 << 10
	groupFiles     = 128
	// A program that opens fewer files of a folder gets only those.
	opensBeforeGroups = 4
	groupsAhead       = 2
)

func (e *entry) isSmall() bool { return len(e.blocks) == 1 && e.size <= smallFileBytes }

// noteOpened is told of each file that a program opens.
func (m *Mount) noteOpened(folder string, e *entry) {
	if !e.isSmall() {
		return
	}
	l, place, err := m.listings.find(folder, e.name)
	if err != nil || place < 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	inOrder := place == l.lastOpened+1
	l.lastOpened = place
	l.opened++
	if l.opened < opensBeforeGroups || !inOrder && !m.pieces.disk.hasRoomForGuesses() {
		return
	}
	first, last := place/groupFiles, place/groupFiles
	if inOrder {
		last += groupsAhead
	}
	if l.fetchedGroups == nil {
		l.fetchedGroups = map[int]bool{}
	}
	// A group is fetched once in each pass through the folder.
	if inOrder {
		delete(l.fetchedGroups, first-1)
	}
	for group := first; group <= last && group*groupFiles < len(l.entries); group++ {
		files := l.entries[group*groupFiles : min((group+1)*groupFiles, len(l.entries))]
		if !l.fetchedGroups[group] {
			l.fetchedGroups[group] = m.pieces.goAhead(func() { m.pieces.fetchGroup(files) })
		}
	}
}

func (ps *pieces) fetchGroup(files []entry) {
	var paths []string
	var claimed []pieceID
	for i := range files {
		e := &files[i]
		if !e.isSmall() {
			continue
		}
		id := pieceID{block: e.blocks[0].SHA256, size: e.size}
		if ps.disk.has(id) {
			continue
		}
		if _, isNew := ps.memory.claim(id); isNew {
			paths, claimed = append(paths, e.path), append(claimed, id)
		}
	}
	m := ps.mount
	contents, _ := m.config.Client.ReadFiles(m.ctx, m.at, paths) // Whoever wants one of the rest asks for it, and is told why not.
	arrived := map[pieceID][]byte{}
	for i, id := range claimed {
		if i < len(contents) && contents[i].Err == nil && id.matches(contents[i].Data) {
			arrived[id] = contents[i].Data
			ps.settle(id, contents[i].Data, nil)
		} else {
			ps.settle(id, nil, errNotAhead)
		}
	}
	for id, data := range arrived {
		ps.disk.write(id, data)
	}
}
