package membership

import (
	"errors"
	"syscall"
	"testing"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/transport"
)

func TestEachFourthMachineWaitsForTheVotersToSaveItAndNoOtherDoes(t *testing.T) {
	machines := func(nodes ...uint32) (peers []transport.Peer) {
		for _, node := range nodes {
			peers = append(peers, transport.Peer{Node: node, Incarnation: 1})
		}
		return peers
	}
	four := new(machines(1, 2, 3, 4))
	for name, c := range map[string]struct {
		saved *[]transport.Peer
		now   []transport.Peer
		waits bool
	}{
		"a third":                         {nil, machines(1, 2, 3), false},
		"a fourth":                        {nil, machines(1, 2, 3, 4), true},
		"a fifth":                         {four, machines(1, 2, 3, 4, 5), false},
		"a fourth, after one was removed": {four, machines(1, 2, 3, 5), true},
	} {
		if got := mayHaveGrown(c.saved, c.now); got != c.waits {
			t.Errorf("%s waits: %v", name, got)
		}
	}
}

func TestAFourthMachineNeedsAMajorityWhicheverVoterLeavesAndNoRoomIsNoSave(t *testing.T) {
	silent, full := errors.New("no answer"), errs.From(syscall.ENOSPC, errs.Unavailable)
	for name, c := range map[string]struct {
		answers         []error
		admitted, saved bool
	}{
		"two of three":                  {[]error{nil, silent, nil}, true, true},
		"one of three":                  {[]error{nil, silent, silent}, false, false},
		"a voter and its successor":     {[]error{silent, silent, nil, nil}, false, false},
		"three of four":                 {[]error{nil, silent, nil, nil}, true, true},
		"one, and one that has no room": {[]error{full, silent, nil}, true, false},
		"two, and one that has no room": {[]error{full, nil, nil}, true, true},
	} {
		voters := []uint64{0, 1, 2, 3}[:len(c.answers)]
		saved, err := askMajority(voters, func(voter uint64) error { return c.answers[voter] })
		if saved != c.saved || (err == nil) != c.admitted {
			t.Errorf("with %s it counts as saved: %v, and the error is %v", name, saved, err)
		}
	}
}
