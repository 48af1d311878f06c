package cite

import (
	"iter"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Length counts the bytes of a manifest.
type Length int64

func (l *Length) Write(data []byte) (int, error) {
	*l += Length(len(data))
	return len(data), nil
}

// Listed yields a snapshot's files from the pages that `list` gives.
func Listed(namespace, snapshot string, list func(*varvepb.ListRequest) (*varvepb.ListResponse, error)) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		request := &varvepb.ListRequest{Namespace: namespace, Ref: snapshot, Recursive: true, Blocks: true}
		for more := true; more; more = len(request.From) > 0 {
			page, err := list(request)
			if err != nil {
				yield(File{}, err)
				return
			}
			for _, listed := range page.Files {
				file := File{Path: listed.Path, Size: int64(listed.Size)}
				for _, b := range listed.Blocks {
					file.Blocks = append(file.Blocks, Block{SHA256: b.Sha256, Size: int64(b.Size)})
				}
				if !yield(file, nil) {
					return
				}
			}
			request.From = page.Next
		}
	}
}
