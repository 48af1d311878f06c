package names

import "strings"

// ZarrMetadata returns the names of the file that describes a Zarr array, in formats 3 and 2.
func ZarrMetadata() [2]string { return [...]string{"zarr.json", ".zarray"} }

// IsZarrMetadata reports whether a path ends in one of those.
func IsZarrMetadata(path string) bool {
	name, known := path[strings.LastIndexByte(path, '/')+1:], ZarrMetadata()
	return name == known[0] || name == known[1]
}
