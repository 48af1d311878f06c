package arena

import "github.com/tidewater-imaging/varve/internal/base/prefetch"

// ExpectBatch asks the processor for the memory that a batch of a few small commits will fill. Only speed depends on it.
func (a *Arena) ExpectBatch() {
	const commits, files, shards = 2, 4, 6
	prefetch.Bytes(a.brief[:min(cap(a.brief), 1<<10)])
	a.batches.expect(1)
	a.packs.expect(1)
	a.packIDs.expect(1)
	a.schemes.expect(1)
	a.shards.expect(shards)
	a.blocks.expect(3 * files)
	a.commands.expect(commits)
	a.requests.expect(commits)
	a.commits.expect(commits)
	a.options.expect(commits)
	a.logged.expect(files)
	a.changes.expect(files)
	a.puts.expect(files)
	a.numbers.expect(files)
	a.Files.expect(2 * files)
	a.Strings.expect(4 * files)
	a.Versions.expect(commits)
	a.Changed.expect(files)
}

func (s *Slab[T]) expect(n int) { prefetch.Slice(s.room[:min(n, cap(s.room))]) }

func (l *Lists[T]) expect(n int) {
	l.Slab.expect(n)
	l.lists.expect(3 * n)
}
