package arena

import (
	"bytes"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/upkeeppb"
)

// NewBlock returns an empty one, which ends with Reset.
func (a *Arena) NewBlock() *blockpb.Block {
	if a == nil {
		return &blockpb.Block{}
	}
	return a.blocks.New()
}

func (a *Arena) contents(m *pb.Contents, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		if f.tag == 1<<3|counted {
			f.err = block(a.blocks.Add(&m.Blocks), f.bytes)
		} else {
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) move(m *upkeeppb.Move, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		if f.tag == 3<<3|counted {
			f.err = a.load(a.loads.Add(&m.Loads), f.bytes)
		} else {
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) load(m *upkeeppb.Move_Load, data []byte) error {
	f, last := fields{rest: data}, lastPack{}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = ensure(&a.packIDs.Slab, &m.Id).UnmarshalVT(f.bytes)
		case 2<<3 | counted:
			f.err = ensure(&a.schemes, &m.Scheme).UnmarshalVT(f.bytes)
		case 3<<3 | counted:
			f.err = a.place(a.Places.Add(&m.Places), f.bytes, &last)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

// lastPack lets neighbours in a list of places share their pack.
type lastPack struct {
	pack    *blockpb.Pack
	encoded []byte
}

func (a *Arena) place(m *blockpb.Place, data []byte, last *lastPack) error {
	f := fields{rest: data}
	for f.next() {
		switch {
		case f.tag == 1<<3|counted:
			f.err = block(ensure(&a.blocks.Slab, &m.Block), f.bytes)
		case f.tag == 3<<3|number:
			m.Offset = uint32(f.number)
		case f.tag != 2<<3|counted || m.Pack != nil:
			m.Pack = m.Pack.CloneVT() // More may be merged into it.
			f.err = m.UnmarshalVT(f.whole)
		case last.pack != nil && bytes.Equal(last.encoded, f.bytes):
			m.Pack = last.pack
		default:
			m.Pack = a.packs.New()
			*last, f.err = lastPack{m.Pack, f.bytes}, a.pack(m.Pack, f.bytes)
		}
	}
	return f.err
}

func (a *Arena) moved(m *upkeeppb.Moved, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		if f.tag == 2<<3|counted {
			f.err = a.movedLoad(a.movedLoads.Add(&m.Loads), f.bytes)
		} else {
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) movedLoad(m *upkeeppb.Moved_Load, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		if f.tag == 2<<3|counted {
			f.err = a.shards.Add(&m.Shards).UnmarshalVT(f.bytes)
		} else {
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}
