package check

import (
	"slices"
	"strings"
	"testing"
)

// In each record a file is uploaded, and as many bytes as its shards have are seen to leave the disks during a fault.
func TestOnlyAcknowledgedUploadsThatLeftTheDisksMeetTheFloorOfCollection(t *testing.T) {
	const fileBytes, shardBytes, floorBytes = 32 << 20, 48 << 20, 20 << 20
	for name, c := range map[string]struct {
		answer string
		// The disks hold these as the load stops.
		namedBytes, garbageBytes uint64
		meets                    bool
	}{
		"it was collected":                            {CodeOK, 0, 0, true},
		"just enough of it was collected":             {CodeOK, 0, shardBytes - floorBytes, true},
		"a byte too little was collected":             {CodeOK, 0, shardBytes - floorBytes + 1, false},
		"its shards only moved":                       {CodeOK, shardBytes, 0, false},
		"it was released, but only other shards went": {CodeOK, 0, shardBytes, false},
		"it was refused":                              {"unavailable", 0, 0, false},
		"it was never answered":                       {codeLost, 0, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSequel()
			s.Protection = "erasure"
			upload := s.attemptAt(s.abandoned.Write + 1)
			upload.Code, s.put(s.abandoned).Content = c.answer, &Content{Seed: 5, Size: fileBytes}
			// The record's small files stay, so that they add nothing.
			s.audit.Audit.ShardBytes, s.audit.Audit.GarbageBytes = c.namedBytes+smallUploadBytes, c.garbageBytes
			s.record.Faults = []Fault{{Erased: 9, ErasedBytes: shardBytes}}
			verdict := Check(s.record, Floors{Expiring + "MiB erased under load": floorBytes >> 20})
			lacks := slices.ContainsFunc(verdict.Lacks, func(lack string) bool { return strings.Contains(lack, "MiB erased under load") })
			if lacks == c.meets || verdict.Counts[Expiring+"namespaces at rest"] != 1 {
				t.Errorf("the floor is met: %v, with the counts %v", !lacks, verdict.Counts)
			}
		})
	}
}

// smallUploadBytes are the shards of what else the sequel uploads: versions 1, 2 and 4, and a file in each other transaction.
const smallUploadBytes = (10 + 20 + 30 + 40*sheafFiles + 4*20) * 3 / 2

func (s *sequel) attemptAt(write int) *Call {
	return s.Calls[slices.IndexFunc(s.Calls, func(call *Call) bool { return call.isWrite() && call.Write == write })]
}
