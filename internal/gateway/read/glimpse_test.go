package read

import (
	"testing"

	"github.com/tidewater-imaging/varve/proto/blockpb"
)

func TestBytesThatWereReadAheadServeOnlyTheirOwnPlaceAndRange(t *testing.T) {
	at := func(hash string, pack uint64) *blockpb.Place {
		return &blockpb.Place{Block: &blockpb.Block{Sha256: []byte(hash), Size: 100}, Pack: &blockpb.Pack{Id: &blockpb.PackId{Number: pack}}}
	}
	closed := make(chan struct{})
	close(closed)
	d := &Download{glimpse: &glimpse{placed: closed, done: closed, piece: piece{place: at("old", 1), offset: 10, bytes: 6}, data: []byte("abcdef")}}
	for name, c := range map[string]struct {
		piece
		want string
	}{
		"a part of it":           {piece{place: at("old", 1), offset: 12}, "cde"},
		"the file's next block":  {piece{place: at("new", 1), offset: 12}, ""},
		"a block that has moved": {piece{place: at("old", 2), offset: 12}, ""},
		"an earlier range":       {piece{place: at("old", 1), offset: 9}, ""},
		"a longer one":           {piece{place: at("old", 1), offset: 14}, ""},
	} {
		data := make([]byte, 3)
		if taken := d.takeGlimpse(c.piece, data); taken != (c.want != "") || taken && string(data) != c.want {
			t.Errorf("%s: taken is %v, with %q", name, taken, data)
		}
	}
}
