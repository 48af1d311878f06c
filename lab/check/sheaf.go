package check

import (
	"fmt"
	"strings"
)

// A sheaf is a folder of more files than one entry of the log takes, which are always written, moved and deleted
// together. The record and the model treat it as one file: the doors unbind it, and bind what they are shown.
const (
	sheafFolder = "x/"
	sheafFiles  = 3000
)

func isSheaf(path string) bool { return strings.HasPrefix(path, sheafFolder) && path != sheafFolder }

func memberPath(sheaf string, member int) string { return fmt.Sprintf("%s/%04d", sheaf, member) }

// member returns the content of one file of a sheaf. For any other file, that is member 0.
func (c Content) member(member int) Content {
	c.Seed += uint64(member)
	return c
}

// unbind returns the changes as they are sent.
func unbind(changes []Change) (sent []Change) {
	for _, change := range changes {
		switch {
		case !isSheaf(change.Path):
			sent = append(sent, change)
		case change.Content != nil:
			for member := range sheafFiles {
				sent = append(sent, Change{Path: memberPath(change.Path, member), Content: new(change.Content.member(member))})
			}
		default:
			change.Path += "/"
			if change.From != "" {
				change.From += "/"
			}
			sent = append(sent, change)
		}
	}
	return sent
}

// bindSheaves puts each sheaf in the place of its files, if they are all there with one version and size.
// Any other run of its files keeps a name that no model has.
func (c *Call) bindSheaves() {
	if c.isOfFile() && isSheaf(c.Path) && c.Files[0].Path == memberPath(c.Path, c.Member) {
		c.Files[0].Path = c.Path
	}
	if c.Kind != kindList || c.Path != sheafFolder {
		return
	}
	var bound []File
	for rest := c.Files; len(rest) > 0; {
		file, alike := rest[0], 0
		sheaf := file.Path[:max(0, strings.LastIndex(file.Path, "/"))]
		for alike < len(rest) && rest[alike] == (File{memberPath(sheaf, alike), file.Version, file.Size}) {
			alike++
		}
		if alike == sheafFiles {
			file.Path = sheaf
		} else {
			for alike < len(rest) && rest[alike].Version == file.Version && strings.HasPrefix(rest[alike].Path, sheaf) {
				alike++
			}
			file.Path += fmt.Sprintf(" and %d more", alike-1)
		}
		bound, rest = append(bound, file), rest[alike:]
	}
	c.Files = bound
}
