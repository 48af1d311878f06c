package arena

import (
	"bytes"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func (a *Arena) file(m *pb.File, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | number:
			m.Birth = f.number
		case 2<<3 | number:
			m.Size = f.number
		case 3<<3 | counted:
			f.err = block(a.blocks.Add(&m.Blocks), f.bytes)
		case 4<<3 | counted:
			m.ContentType = f.text()
		case 5<<3 | counted:
			m.Metadata = a.Strings.Append(m.Metadata, f.text())
		case 6<<3 | number:
			m.UnixMs = int64(f.number)
		case 7<<3 | number:
			m.Created = f.number
		case 8<<3 | counted:
			m.Earlier = f.bytes
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}

// ChangedInPlace decodes one whose strings and bytes point into the data.
func ChangedInPlace(m *pb.Changed, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | counted:
			m.Path = f.text()
		case 3<<3 | number:
			m.Birth = f.number
		case 4<<3 | number:
			m.Size = f.number
		case 5<<3 | counted:
			m.Hashes = f.bytes
		case 7<<3 | counted:
			m.File = f.bytes
		case 2<<3 | number:
			m.Deleted = f.number != 0
		case 6<<3 | number:
			m.Created = f.number
		default:
			m.Hashes, m.File = bytes.Clone(m.Hashes), bytes.Clone(m.File) // The generated decoder may write to them.
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}
