package arena

import (
	"encoding/binary"

	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// oneOf is a message, and what holds it as one choice of a field.
type oneOf[Op, M any] struct {
	op      Op
	message M
}

type (
	batchOp  = oneOf[pb.Command_Batch, pb.Batch]
	commitOp = oneOf[pb.Command_Commit, pb.Commit]
	swapOp   = oneOf[pb.Command_Swap, pb.Swap]
	putOp    = oneOf[varvepb.Change_Put, varvepb.Put]
)

func entry(m *pb.Entry, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 4<<3 | counted:
			m.Command = f.bytes
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) command(m *pb.Command, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = request(ensure(&a.requests, &m.Request), f.bytes)
		case 2<<3 | counted:
			if m.Op != nil {
				f.err = m.UnmarshalVT(f.whole)
				break
			}
			op := a.commits.New()
			m.Op, op.op.Commit = &op.op, &op.message
			f.err = a.commit(&op.message, f.bytes)
		case 16<<3 | counted:
			if m.Op != nil {
				f.err = m.UnmarshalVT(f.whole)
				break
			}
			op := a.swaps.New()
			m.Op, op.op.Swap = &op.op, &op.message
			f.err = a.swap(&op.message, f.bytes)
		case 31<<3 | counted:
			if m.Op != nil {
				f.err = m.UnmarshalVT(f.whole)
				break
			}
			op := a.batches.New()
			m.Op, op.op.Batch = &op.op, &op.message
			f.err = a.batch(&op.message, f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func request(m *varvepb.RequestId, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | fixed:
			m.NamespaceId = binary.LittleEndian.Uint64(f.whole[1:])
		case 2<<3 | number:
			m.BirthMs = f.number
		case 3<<3 | counted:
			m.Nonce = f.bytes
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) batch(m *pb.Batch, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = a.pack(a.packs.Add(&m.Packs), f.bytes)
		case 3<<3 | counted:
			f.err = a.command(a.commands.Add(&m.Commands), f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) commit(m *pb.Commit, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = a.loggedChange(a.logged.Add(&m.Changes), f.bytes)
		case 2<<3 | counted:
			f.err = a.pack(a.packs.Add(&m.Packs), f.bytes)
		case 7<<3 | counted:
			f.err = a.commitOptions(ensure(&a.options, &m.Options), f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) commitOptions(m *varvepb.CommitOptions, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = request(ensure(&a.requests, &m.RequestId), f.bytes)
		case 2<<3 | counted:
			m.Message = f.text()
		case 3<<3 | counted:
			m.IdempotencyKey = f.text()
		case 5<<3 | counted:
			m.Author = f.text()
		case 12<<3 | counted:
			m.Committer = f.text()
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) loggedChange(m *pb.Change, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = a.change(ensure(&a.changes, &m.Change), f.bytes)
		case 2<<3 | counted:
			f.err = block(a.blocks.Add(&m.Blocks), f.bytes)
		case 4<<3 | counted:
			m.Metadata = a.Strings.Append(m.Metadata, f.text())
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) change(m *varvepb.Change, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			m.Path = f.text()
		case 3<<3 | counted:
			if m.Op != nil {
				f.err = m.UnmarshalVT(f.whole)
				break
			}
			op := a.puts.New()
			m.Op, op.op.Put = &op.op, &op.message
			f.err = a.put(&op.message, f.bytes)
		case 6<<3 | number:
			*ensure(&a.numbers, &m.IfVersion) = f.number
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) put(m *varvepb.Put, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			m.ContentType = f.text()
		case 2<<3 | counted:
			name, value, plain := pairIn(f.bytes)
			if !plain {
				f.err = m.UnmarshalVT(f.whole)
				break
			}
			if m.Metadata == nil {
				m.Metadata = a.maps.take()
			}
			m.Metadata[name] = value
		case 4<<3 | number:
			*ensure(&a.numbers, &m.Size) = f.number
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) pack(m *blockpb.Pack, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = ensure(&a.packIDs.Slab, &m.Id).UnmarshalVT(f.bytes)
		case 2<<3 | counted:
			f.err = ensure(&a.schemes, &m.Scheme).UnmarshalVT(f.bytes)
		case 4<<3 | counted:
			f.err = a.shards.Add(&m.Shards).UnmarshalVT(f.bytes)
		case 5<<3 | counted:
			f.err = block(a.blocks.Add(&m.Blocks), f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func block(m *blockpb.Block, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			m.Sha256 = f.bytes
		case 2<<3 | number:
			m.Size = uint32(f.number)
		case 4<<3 | number:
			m.Overwrites = f.number != 0
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

func (a *Arena) swap(m *pb.Swap, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			f.err = a.pack(a.packs.Add(&m.Packs), f.bytes)
		case 2<<3 | counted:
			f.err = a.packIDs.Add(&m.From).UnmarshalVT(f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}
