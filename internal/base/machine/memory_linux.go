package machine

import (
	"io/fs"
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func memoryBytes() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return smallBytes
	}
	return min(int64(info.Totalram)*int64(info.Unit), controlGroupLimit(os.DirFS("/")))
}

// controlGroupLimit returns the lowest that a container or systemd has set for the process, in either version of the interface.
func controlGroupLimit(root fs.FS) int64 {
	limit := int64(math.MaxInt64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Without it there is no limit to be found.
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		for dir := path.Join("sys/fs/cgroup", fields[1], fields[2]); strings.HasPrefix(dir, "sys/fs/cgroup"); dir = path.Dir(dir) {
			for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
				text, _ := fs.ReadFile(root, path.Join(dir, name)) // Likewise.
				if bytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
					limit = min(limit, bytes)
				}
			}
		}
	}
	return limit
}
