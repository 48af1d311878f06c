package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

func (a *app) lostCommand() *cobra.Command {
	command := a.reading("lost NS", "List the files that have lost more than their protection covers", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			files := []client.LostFile{}
			for file, err := range c.ListLost(ctx, args[0]) {
				if err != nil {
					return err
				}
				files = append(files, file)
			}
			return a.print(files, func(p page) { describeLost(p, files) })
		}))
	command.Long = `List, by path and version, the files that cannot be read because more shards are gone than their protection
covers. Uploading the same content again, by put or sync and to any path, heals every version that has it.
If the file came as an S3 multipart upload, that must be from a file, and not from a pipe.`
	return command
}

func describeLost(p page, files []client.LostFile) {
	if len(files) == 0 {
		p.line("nothing is lost")
		return
	}
	p.line("VERSIONS\tSIZE\tSTATE\tPATH")
	for _, f := range files {
		versions, state := fmt.Sprintf("v%d to head", f.FromVersion), "lost"
		if f.UntilVersion != 0 {
			versions = fmt.Sprintf("v%d to %s", f.FromVersion, names.RefBefore(f.UntilVersion))
		} else if f.Branch != "" {
			versions = "branch " + printable(f.Branch)
		}
		if f.MayReturn {
			state = "on nodes that are down"
		}
		p.line("%s\t%s\t%s\t%s", versions, formatBytes(f.Size), state, printable(f.Path))
	}
}

// healParts comes before an upload of local files, which by itself would not heal those that came in parts.
func (a *app) healParts(ctx context.Context, c *client.Client, namespace string, sources []client.Source, f *commitFlags) error {
	sent, err := c.HealParts(ctx, namespace, sources, client.PublishOptions{Author: authorOr(f.options.Author), Protection: f.options.Protection})
	if sent > 0 && err == nil && !a.json {
		_, _ = fmt.Fprintf(a.stderr, "sent %s to heal lost files that had come in parts\n", formatBytes(sent))
	}
	return err
}

// writtenFile names a file by its path and the version that wrote it, which is 0 for a branch's own.
type writtenFile struct {
	path    string
	version uint64
}

// lostAt returns the files that cannot be read, among those that the address may show. A branch's base may be any version.
func lostAt(ctx context.Context, c *client.Client, at client.Address) (map[writtenFile]bool, error) {
	files := map[writtenFile]bool{}
	for file, err := range c.ListLost(ctx, at.Namespace) {
		atHead := file.UntilVersion == 0 && file.Branch == ""
		if err != nil || !atHead && at.Ref == "" {
			return files, err
		}
		if file.Branch == "" || file.Branch == at.Ref {
			files[writtenFile{file.Path, file.FromVersion}] = true
		}
	}
	return files, nil
}
