package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// pinKey takes "" for the pin of a whole version.
func pinKey(version uint64, folder string) []byte {
	if folder == "" {
		return keyOf(tablePins, version)
	}
	return append(keyOf(tableFolderPins, version), folder...)
}

func (p *pass) folderPin(key []byte, pin *pb.Pin) {
	if p.folderPins == nil {
		p.folderPins = map[string][]uint64{}
	}
	folder := string(key[afterNumber:])
	if pin.Layer == 0 {
		p.folderPins[folder] = append(p.folderPins[folder], numberAt(key, 0))
	}
	p.take(bookPins, key, pin.Count)
	if pin.Count == 0 || numberAt(key, 0) > p.header.Head || key[len(key)-1] != '/' {
		p.fault("%s keeps nothing", describe(key))
	}
}

// layer notes the lease whose intents a folder's pin has adopted. No other pin, and no transaction, may let go of those.
func (p *pass) layer(key []byte, cursor *tables.Cursor) {
	lease := decode[pb.Pin](cursor).Layer
	if lease == 0 {
		return
	}
	if p.layers[lease] || p.transactions[lease] {
		p.fault("%s shares the files of lease %d", describe(key), lease)
	}
	p.layers[lease] = true
}

// folderKeeps reports whether the pin of some folder has a dead file. Those pins have been read.
func (p *pass) folderKeeps(path []byte, birth, death uint64) bool {
	for i, b := range path {
		if b != '/' {
			continue
		}
		versions := p.folderPins[string(path[:i+1])]
		next, _ := slices.BinarySearch(versions, birth)
		if next < len(versions) && versions[next] < death {
			return true
		}
	}
	return false
}

// thinned posts the pin of a version that is kept as the last of its hour.
func (p *pass) thinned(key []byte, row *pb.Thinned) {
	if row.Kept.GetVersion() != numberAt(key, 0) {
		p.fault("%s is not of the version that its key names", describe(key))
	}
	p.add(bookPins, keyOf(tablePins, numberAt(key, 0)), 1)
	p.thinning.Count++
	if row.Kept.GetDaily() {
		p.thinning.FirstDaily = cmp.Or(p.thinning.FirstDaily, row)
	} else {
		p.thinning.FirstHourly = cmp.Or(p.thinning.FirstHourly, row)
	}
}
