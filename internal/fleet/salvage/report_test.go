package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/proto/varvepb"
)

func TestARepeatedRecoveryOwnsUpToWhatTheFirstHasLost(t *testing.T) {
	first := &varvepb.Recovery{LastVersion: 41, ResumedVersion: 1000, MissingEntries: 2}
	repeated := &varvepb.RecoverNamespaceResponse{}
	report(repeated, []*varvepb.Recovery{first, {LastVersion: 1000, ResumedVersion: 2000, Complete: true}})
	if got := repeated.Recovery; got.Complete || got.LastVersion != 41 || got.ResumedVersion != 2000 || got.MissingEntries != 2 {
		t.Errorf("the repeat says %v", got)
	}
	afterACommit := &varvepb.RecoverNamespaceResponse{}
	report(afterACommit, []*varvepb.Recovery{first, {LastVersion: 1001, ResumedVersion: 2000, Complete: true}})
	if afterACommit.Recovery.LastVersion != 1001 || !strings.Contains(fmt.Sprint(afterACommit.Notes), "between versions 41 and 1000") {
		t.Errorf("after a commit the repeat says %v", afterACommit)
	}
}
