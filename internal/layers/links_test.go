package layers

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
)

const repository = "../.."

var (
	link        = regexp.MustCompile(`\]\(([^)\s:#]*)(?:#([^)\s]*))?\)`)
	pageName    = regexp.MustCompile(`\b((?:docs|lab|test)/[\w/-]+\.md)(?:#([\w-]+))?`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^a-z0-9 _-]`)
)

func hasHeading(page []byte, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(page), -1), func(match []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

// filesMatching returns the repository's files that match any of the patterns.
func filesMatching(t *testing.T, patterns ...string) (files []string) {
	for _, pattern := range patterns {
		found, err := doublestar.FilepathGlob(filepath.Join(repository, pattern), doublestar.WithFilesOnly())
		if len(found) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		files = append(files, found...)
	}
	return files
}

func matchesIn(t *testing.T, file string, pattern *regexp.Regexp) [][]string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return pattern.FindAllStringSubmatch(string(text), -1)
}

func checkTarget(t *testing.T, from, target, anchor string) {
	if _, err := os.Stat(target); err != nil {
		t.Errorf("%s: %v", from, err)
		return
	}
	content, _ := os.ReadFile(target) // a folder has no headings
	if anchor != "" && !hasHeading(content, anchor) {
		t.Errorf("%s: %s has no heading #%s", from, target, anchor)
	}
}

func TestEveryLinkOfTheManualLeadsSomewhere(t *testing.T) {
	for _, page := range filesMatching(t, "*.md", "journal/README.md", "{docs,examples,lab,test}/**/*.md") {
		for _, match := range matchesIn(t, page, link) {
			target := page
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(page), match[1])
			}
			checkTarget(t, page, target, match[2])
		}
	}
}

// Comments, help texts and alerts name pages by their paths from the top of the repository.
func TestEveryPageThatTheCodeNamesIsThere(t *testing.T) {
	sources := "{client,cmd,deploy,examples,internal,lab,model,proto,python/src,scripts,test}/**/*.{go,py,sh,yaml,proto,pml}"
	for _, file := range filesMatching(t, "{Makefile,Dockerfile}", sources) {
		for _, match := range matchesIn(t, file, pageName) {
			checkTarget(t, file, filepath.Join(repository, match[1]), match[2])
		}
	}
}
