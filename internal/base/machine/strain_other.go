//go:build !linux

package machine

import "time"

func processTime() (_ time.Duration, known bool) { return 0, false }

func allowedCoreTicks() (busy, total int64) { return 0, 0 }
