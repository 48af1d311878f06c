package commit

import (
	"fmt"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/admission"
	"github.com/tidewater-imaging/varve/internal/base/block"
)

func TestANewcomerUploadsThoughOthersHoldAllTheIntake(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil, 0)
	for lab := 0; r.limits.LargeUploads.Take(t.Context(), admission.Flow{Key: fmt.Sprint(lab)}, 1<<20, 0) == nil; {
		lab++
	}
	for _, size := range []int{100, 64 << 10, 300 << 10, 4 << 20} {
		data := random(size)
		r.put(Destination{}, "a", data)
		r.wantFile("a", data)
	}
}

func TestSlowSendersLeaveThePoolRoomForAFullBlock(t *testing.T) {
	t.Parallel()
	r, stripe := newRig(t, nil, 0), &block.Scheme{Data: 6, Parity: 3}
	bytes := block.CodedBytes(stripe, 60<<20)
	for lab := 0; r.limits.Filling.Take(t.Context(), admission.Flow{Key: fmt.Sprint(lab)}, r.limits.FillingWeight(bytes), 0) == nil; lab++ {
		buffer, _ := r.limits.Buffers.TryGet(bytes)
		defer r.limits.Buffers.Put(buffer)
	}
	buffer, found := r.limits.Buffers.TryGet(block.CodedBytes(stripe, block.MaxBytes))
	if r.limits.Buffers.Put(buffer); !found {
		t.Fatal("there is no room")
	}
}
