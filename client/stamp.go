package client

import "github.com/tidewater-imaging/varve/proto/varvepb"

// Stamp tells one write of a path from every other, in a transaction or a branch too. It is for a caller that cannot keep each File.
// The zero Stamp is that of an absent path.
type Stamp struct{ Version, Written uint64 }

// Stamp returns that of the write which a Stat or a listing has found.
func (f File) Stamp() Stamp { return Stamp{f.Version, f.written} }

// WithStamp gives a File its Stamp back, after it has been kept in a form that has only the exported fields.
func (f File) WithStamp(s Stamp) File {
	f.Version, f.written = s.Version, s.Written
	return f
}

// IfStamp is IfSeen of the File that has this Stamp.
func (c Change) IfStamp(s Stamp) Change {
	c.ifSeen = &varvepb.Seen{Version: s.Version, Written: s.Written}
	return c
}
