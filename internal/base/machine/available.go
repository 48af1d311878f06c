package machine

import (
	"fmt"
	"math"
	"os"
	"strings"
)

// AvailableBytes returns how much more memory the machine could give now. It is boundless where the system does not say.
func AvailableBytes() int64 {
	text, _ := os.ReadFile("/proc/meminfo") // Then nothing is found in it.
	_, rest, _ := strings.Cut(string(text), "MemAvailable:")
	var kib int64
	if _, err := fmt.Sscan(rest, &kib); err != nil {
		return math.MaxInt64
	}
	return kib << 10
}
