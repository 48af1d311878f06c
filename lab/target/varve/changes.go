package varve

import (
	"io"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/lab/target"
)

// translation is a commit's changes as the client takes them. It serves one commit after another.
type translation struct {
	changes [3]client.Change
	puts    [3]put
}

type put struct {
	change   *target.Change
	metadata map[string]string
	open     func() (io.ReadCloser, error)
}

type source struct{ io.SectionReader }

func (*source) Close() error { return nil }

func (t *translation) changesOf(commit *target.Commit) []client.Change {
	changes, puts := t.changes[:], t.puts[:]
	if count := len(commit.Changes); count > len(changes) {
		changes, puts = make([]client.Change, count), make([]put, count)
	}
	for i := range commit.Changes {
		changes[i] = puts[i].translate(&commit.Changes[i])
	}
	return changes[:len(commit.Changes)]
}

func (p *put) translate(change *target.Change) client.Change {
	switch {
	case change.Delete:
		return client.Delete(change.Path).MissingOK()
	case change.From != "":
		return client.Copy(change.From, change.Path).MissingOK()
	case p.open == nil:
		p.metadata, p.open = map[string]string{}, func() (io.ReadCloser, error) { return &source{*p.change.Open()}, nil }
	}
	p.change, p.metadata[labelKey] = change, change.Label
	put := client.Put(change.Path, client.Opener(change.Size, p.open)).WithMetadata(p.metadata)
	if change.IfVersion != nil {
		return put.IfVersion(*change.IfVersion)
	}
	return put
}
