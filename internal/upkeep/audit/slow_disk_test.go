package audit_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

func TestAStoreThatMustSeekForEachShardIsNotCalledSilent(t *testing.T) {
	var cold atomic.Bool
	r := newRigOn(t, disktest.Seeking(&cold))
	for i := range 400 {
		must(t, r.put(fmt.Sprint(i), fmt.Sprint(i)))
	}
	cold.Store(true)
	defer cold.Store(false)
	r.want("")
}
