// Package build says which build of Varve this program is.
package build

import (
	"runtime/debug"
	"strings"
)

// version is set by the linker, in `make build`. Go's own record of the commit is left out of some builds.
var version string

// Version is the tag that the program was built from, or else its commit. "dirty" says that there were changes beside that.
func Version() string {
	if version != "" {
		return version
	}
	if info, known := debug.ReadBuildInfo(); known && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version
	}
	return "unknown"
}
