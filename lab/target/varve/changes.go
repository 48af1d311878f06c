package varve

import (
	"io"
	"sync"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/target"
)

// translation is a commit's changes as the client takes them. It serves one commit after another.
type translation struct {
	changes []client.Change
	puts    []*put
}

var translations = sync.Pool{New: func() any { return new(translation) }}

type put struct {
	change   *target.Change
	metadata map[string]string
	open     func() (io.ReadCloser, error)
}

type source struct{ io.SectionReader }

func (*source) Close() error { return nil }

func newPut() *put {
	p := &put{metadata: map[string]string{}}
	p.open = func() (io.ReadCloser, error) { return &source{*p.change.Open()}, nil }
	return p
}

func (t *translation) changesOf(commit *target.Commit) []client.Change {
	t.changes = t.changes[:0]
	for i := range commit.Changes {
		if i == len(t.puts) {
			t.puts = append(t.puts, newPut())
		}
		t.changes = append(t.changes, t.puts[i].translate(&commit.Changes[i]))
	}
	return t.changes
}

func (p *put) translate(change *target.Change) client.Change {
	switch {
	case change.Delete:
		return client.Delete(change.Path).MissingOK()
	case change.From != "":
		return client.Copy(change.From, change.Path).MissingOK()
	}
	p.change, p.metadata[labelKey] = change, change.Label
	put := client.Put(change.Path, client.Opener(change.Size, p.open)).WithMetadata(p.metadata)
	if change.IfVersion != nil {
		return put.IfVersion(*change.IfVersion)
	}
	return put
}
