package tree

import "strings"

// FolderOf returns the folder that a file or a folder lies in.
func FolderOf(path string) string {
	return path[:strings.LastIndexByte(strings.TrimSuffix(path, "/"), '/')+1]
}

// IsMarker reports whether a path is a folder marker's: an empty object, such as "a/b/", by which S3 tools make a folder
// exist. It is copied and deleted with its folder, and is no file to any other door.
func IsMarker(path string) bool { return strings.HasSuffix(path, "/") }
