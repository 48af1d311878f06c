package arena

import "github.com/tidewater-imaging/varve/proto/varvepb"

// parts has what only the parts of a publish need.
type parts struct {
	changes Slab[varvepb.PublishPart_Change]
	sizes   Slab[varvepb.PublishPart_DataBytes]
	commits Slab[varvepb.PublishPart_Commit]
}

func (p *parts) reset() {
	p.changes.Reset()
	p.sizes.Reset()
	p.commits.Reset()
}

func (a *Arena) part(m *varvepb.PublishPart, data []byte) error {
	f := fields{rest: data}
	for f.next() {
		switch {
		case m.Part == nil && f.tag == 1<<3|counted:
			part := a.parts.changes.New()
			m.Part, f.err = part, a.change(ensure(&a.changes, &part.Change), f.bytes)
		case f.tag == 2<<3|number:
			part := a.parts.sizes.New()
			m.Part, part.DataBytes = part, f.number
		case m.Part == nil && f.tag == 4<<3|counted:
			part := a.parts.commits.New()
			m.Part, f.err = part, a.commitOptions(ensure(&a.options, &part.Commit), f.bytes)
		default:
			f.err = m.UnmarshalVT(f.whole)
		}
	}
	return f.err
}
