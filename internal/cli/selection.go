package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/spf13/cobra"
)

// selection says which files of a folder a transfer takes.
type selection struct {
	// Each pattern matches a whole path within the folder.
	include, exclude       []string
	followLinks, keepLinks bool
}

func (s *selection) addPatterns(command *cobra.Command) {
	command.Flags().Var(globFlag(&s.include), "include", "take only the files and folders that match, such as '*.tif' or 'june/**/a?'; may be repeated")
	command.Flags().Var(globFlag(&s.exclude), "exclude", "leave out those that match, even if they are included; may be repeated")
}

func (s *selection) addFollowing(command *cobra.Command) {
	// This publishes the bytes behind a link; nothing was measured. It is off so that a tree comes back as it was (journal
	// 67), and no file from outside it is published unasked. Turn it on when readers will not have the links' targets.
	command.Flags().BoolVarP(&s.followLinks, "follow-links", "L", false, "upload the file that a symbolic link points to, instead of the link")
	// This publishes every link as it is; nothing was measured. It is off because the text of a link into a cache would pass
	// for the data (journal 109). Turn it on when readers will have what the links point to, as with /usr/bin/python3.
	command.Flags().BoolVar(&s.keepLinks, "keep-links", false, "upload a symbolic link as a link even if it leads out of the folder")
	command.MarkFlagsMutuallyExclusive("follow-links", "keep-links")
}

// globFlag reads globs much as .gitignore does: one with no inner slash matches a name at any depth, and a folder stands for all in it.
func globFlag(into *[]string) parsed {
	return parsed{"GLOB", func(text string) error {
		glob, onlyFolders := strings.CutSuffix(text, "/")
		if glob == "" || !doublestar.ValidatePattern(glob) {
			return errors.New("it is not a glob")
		}
		if !strings.Contains(glob, "/") {
			glob = "**/" + glob
		}
		glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
		if *into = append(*into, glob+"/**/*"); !onlyFolders {
			*into = append(*into, glob)
		}
		return nil
	}}
}

// takes is given a file's path within the folder.
func (s *selection) takes(path string) bool {
	return (len(s.include) == 0 || matchesAny(s.include, path)) && !matchesAny(s.exclude, path)
}

// mayTakeIn reports whether some file in a folder could be taken.
func (s *selection) mayTakeIn(folder string) bool {
	coversAll := func(pattern string) bool {
		above, all := strings.CutSuffix(pattern, "/**/*")
		return all && doublestar.MatchUnvalidated(above, folder)
	}
	return !slices.ContainsFunc(s.exclude, coversAll) && !matchesAny(s.exclude, folder) &&
		(len(s.include) == 0 || slices.ContainsFunc(s.include, func(pattern string) bool { return leadsInto(pattern, folder) }))
}

// leadsInto reports whether a pattern's beginning matches a folder. One that has a slash within braces may.
func leadsInto(pattern, folder string) bool {
	for end := range pattern {
		if start := pattern[:end]; pattern[end] == '/' && (!doublestar.ValidatePattern(start) || doublestar.MatchUnvalidated(start, folder)) {
			return true
		}
	}
	return false
}

// checkUnused is for a transfer of one file.
func (s *selection) checkUnused() error {
	if len(s.include)+len(s.exclude) > 0 {
		return invalid("--include and --exclude choose among the files of a folder, and need one, with -r")
	}
	return nil
}

func matchesAny(patterns []string, path string) bool {
	for _, pattern := range patterns {
		if doublestar.MatchUnvalidated(pattern, path) {
			return true
		}
	}
	return false
}
