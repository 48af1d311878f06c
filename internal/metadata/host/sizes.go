package host

import "github.com/tidewater-imaging/varve/internal/metadata/namespace/schema"

// EachSize visits the namespaces' replicas, with the bytes of their rows here and of their shards on the stores.
func (s *Server) EachSize(visit func(group uint64, rowsBytes, rawBytes int64, leads bool)) {
	for _, each := range s.replicas.Range {
		r := each.(*replica)
		visit(r.group, s.host.RowsBytes(r.group), int64(r.now().RawBytes), s.leads(r.group))
	}
}

// FreeBytes returns how much the rows may still grow before commits that add files are refused. It is not known if the disk cannot be measured.
func (s *Server) FreeBytes() (bytes uint64, known bool) {
	available := s.room.lastAvailable.Load()
	return schema.Less(available, s.room.keptBytes+s.OwedBytes()), available > 0
}
