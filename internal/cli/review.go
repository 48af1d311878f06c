package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

// changeSum adds up the differences in one folder.
type changeSum struct {
	Path     string `json:"path"`
	Added    int    `json:"added"`
	Modified int    `json:"modified"`
	Deleted  int    `json:"deleted"`
	// These are the sizes of the files that differ, on either side.
	BytesBefore int64 `json:"bytes_before"`
	BytesAfter  int64 `json:"bytes_after"`
}

func (s *changeSum) add(d client.Difference) {
	switch d.Kind {
	case added:
		s.Added++
	case deleted:
		s.Deleted++
	default:
		s.Modified++
	}
	s.BytesBefore, s.BytesAfter = s.BytesBefore+d.SizeBefore, s.BytesAfter+d.SizeAfter
}

// changeSums has the whole, and each folder directly in it, as du does.
type changeSums struct {
	changeSum
	Folders []changeSum `json:"folders"`
}

func sumDifferences(folder string, differences []client.Difference) changeSums {
	sums, byFolder := changeSums{changeSum{Path: folder}, []changeSum{}}, map[string]*changeSum{}
	for _, d := range differences {
		sums.add(d)
		rest, isWithin := strings.CutPrefix(d.Path, folder)
		if name, _, isDeeper := strings.Cut(rest, "/"); isWithin && isDeeper {
			byFolder[name] = cmp.Or(byFolder[name], &changeSum{Path: folder + name + "/"})
			byFolder[name].add(d)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byFolder)) {
		sums.Folders = append(sums.Folders, *byFolder[name])
	}
	return sums
}

func describeSums(p page, sums changeSums) {
	p.line("ADDED\tMODIFIED\tDELETED\tBEFORE\tAFTER\tFOLDER")
	row := func(s changeSum, name string) {
		p.line("%d\t%d\t%d\t%s\t%s\t%s", s.Added, s.Modified, s.Deleted, formatBytes(s.BytesBefore), formatBytes(s.BytesAfter), name)
	}
	for _, s := range sums.Folders {
		row(s, printable(s.Path))
	}
	row(sums.changeSum, "(in all)")
}

// addDryRun lets a merge only say what it would do.
func (a *app) addDryRun(merge *cobra.Command, meant *branchFlags) {
	dryRun := merge.Flags().Bool("dry-run", false, "merge nothing; print the changes, the conflicts and the state for --if-state")
	merge.MarkFlagsMutuallyExclusive("dry-run", "if-state")
	merge.MarkFlagsMutuallyExclusive("dry-run", "on-conflict")
	merge.MarkFlagsMutuallyExclusive("dry-run", "if-head")
	mergeForReal := merge.RunE
	merge.RunE = func(command *cobra.Command, args []string) error {
		if !*dryRun {
			return mergeForReal(command, args)
		}
		a.writes = false
		return a.act(command.Context(), args, func(ctx context.Context, c *client.Client, args []string) error {
			t, err := meant.parse(c, args[0])
			if err != nil {
				return err
			}
			review, err := t.Review(ctx)
			if err != nil {
				return err
			}
			return a.print(review, func(p page) { describeReview(p, review) })
		})
	}
}

func describeReview(p page, review client.Review) {
	describeDifferences(p, review.Changes)
	for _, path := range review.Conflicts {
		p.line("conflict\t\t%s", printable(path))
	}
	more := ""
	if review.MoreConflicts {
		more = " or more"
	}
	p.line("%s, %s%s. To merge just this state, give --if-state %s", count(len(review.Changes), "change"), count(len(review.Conflicts), "conflict"), more, review.State)
}

// parseState keeps a script whose variable is empty from merging without the condition.
func parseState(text string) (string, error) {
	if text == "" {
		return "", invalid("give the state that --dry-run printed")
	}
	return text, nil
}
