//go:build !poison && !race

package poison

import "sync"

// On says whether this build poisons.
const On = false

// Pool holds pointers.
type Pool = sync.Pool
