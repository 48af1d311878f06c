package consensus

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/metadata/consensus/quorum"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// strictStage has a notary on each node, and all nodes in the set. Node 1 leads.
type strictStage struct {
	*stage
	offices map[int]*office
}

func strictSet(zones string, bears quorum.Silence) quorum.Notaries {
	return quorum.StrictNotaries(peersOf(upTo(len(zones))), bears, func(peer transport.Peer) string { return fmt.Sprint(zones[peer.Node-1]) })
}

func upTo(last int) (nodes []int) {
	for n := 1; n <= last; n++ {
		nodes = append(nodes, n)
	}
	return nodes
}

// bothLevels are those that a cluster of this build can be at. Level 2 applies nothing ahead, and its notaries have other files.
var bothLevels = []int{2, 3}

func isThree(level int) func() bool { return func() bool { return level >= 3 } }

func newStageOfOffices(t *testing.T, voters, nodes int) strictStage {
	return newStageOfOfficesAt(t, 3, voters, nodes)
}

func newStageOfOfficesAt(t *testing.T, level, voters, nodes int) strictStage {
	s := strictStage{newStage(t, nodes, Config{AtLevelThree: isThree(level)}, upTo(voters)...), map[int]*office{}}
	s.officesAtLevelThree = isThree(level)
	for _, n := range upTo(nodes) {
		s.offices[n] = s.openOffice(n)
	}
	return s
}

func onStrictStage(t *testing.T, voters, nodes, silent int, play func(s strictStage)) {
	for _, level := range bothLevels {
		onStrictStageAt(t, level, voters, nodes, silent, play)
	}
}

func onStrictStageAt(t *testing.T, level, voters, nodes, silent int, play func(s strictStage)) {
	t.Run(fmt.Sprintf("%d voters of %d, %d silent, level %d", voters, nodes, silent, level), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := newStageOfOfficesAt(t, level, voters, nodes)
			set := strictSet("abcdefghijkl"[:nodes], quorum.Silence{Nodes: silent})
			s.eventually("the notaries are named", func() bool { return s.host(s.leader(1)).NameNotaries(t.Context(), 1, set) == nil })
			s.letNode1Lead(voters)
			play(s)
		})
	})
}

func (s strictStage) letNode1Lead(voters int) {
	s.eventually("node 1 leads", func() bool {
		s.host(s.leader(1)).Transfer(1, id(1))
		return s.leader(1) == 1
	})
	s.commit(1, 1, 0)
	s.verify(1, upTo(voters)...)
}

func (s strictStage) bringBack(nodes ...int) {
	for _, n := range nodes {
		s.restart(n, true)
		s.offices[n].losePower()
	}
}

// imageWhole returns what stops the nodes, and starts them from their logs and notes of now.
func (s strictStage) imageWhole(nodes ...int) (goBack func()) {
	logs, notes := map[int]*disktest.FS{}, map[int]*disktest.FS{}
	for _, n := range nodes {
		logs[n], notes[n] = s.image(n), s.offices[n].fs.PowerLoss(0, 0)
	}
	return func() {
		for _, n := range nodes {
			s.stop(n)
			s.nodes[n].fs, s.offices[n].fs = logs[n], notes[n]
		}
		s.bringBack(nodes...)
	}
}

func TestTwoOldVotersWaitForTheThirdThoughAllThreeHadTakenTheCommit(t *testing.T) {
	for silent := range 4 {
		onStrictStage(t, 3, 6+silent, silent, func(s strictStage) {
			goBack := s.imageWhole(2, 3)
			s.commit(1, 5, 0)
			s.cutOff(1)
			goBack()
			s.staysInRecovery(2)
			s.staysLeaderless(2, 3)
			s.deliverAll()
			s.verify(1, 1, 2, 3)
		})
	}
}

// The commit lies on as few disks as it may, and all of them are then old or silent.
func TestAnOldVoterAndAnOldNotaryHideNoCommit(t *testing.T) {
	for silent := range 3 {
		nodes := 5 + silent
		onStrictStage(t, 3, nodes, silent, func(s strictStage) {
			s.stop(3)
			s.stop(nodes)
			goBack := s.imageWhole(2, 4)
			s.commit(1, 5, 0)
			away := append(upTo(nodes - 1)[4:], 1)
			for _, n := range away {
				s.stop(n)
			}
			goBack()
			s.bringBack(3, nodes)
			s.staysInRecovery(2)
			s.awaitWaitingFor(2, 1, id(1))
			s.bringBack(away...)
			s.verify(1, 1, 2, 3)
		})
	}
}

func TestTwoOldVotersOfFiveOnFiveMachinesHideNoCommit(t *testing.T) {
	onStrictStage(t, 5, 5, 0, func(s strictStage) {
		s.cutOff(4, 5)
		goBack := s.imageWhole(2, 3)
		s.commit(1, 5, 0, 4, 5)
		s.deliver(func(letter) bool { return false })
		goBack()
		s.cutOff(1) // Its notary still answers, and has no note.
		s.staysInRecovery(2)
		s.staysLeaderless(2, 3, 4, 5)
		s.deliverAll()
		s.verify(1, 1, 2, 3, 4, 5)
	})
}

func TestEvenAllVotersDecideNothingOnTooFewDisksAndNameThoseThatTheyLack(t *testing.T) {
	for name, remedy := range map[string]func(s strictStage){
		"one returns":     func(s strictStage) { s.bringBack(4) },
		"one is removed":  func(s strictStage) { s.lose(4) },
		"one is given up": func(s strictStage) { s.host(1).GiveUp(1, id(4).Peer()) },
	} {
		t.Run("until "+name, func(t *testing.T) {
			onStrictStage(t, 3, 5, 1, func(s strictStage) {
				s.stop(4)
				s.stop(5)
				read := make(chan error, 1)
				s.host(1).Fresh(1, func(err error) { read <- err })
				write := s.begin(1, 1, 0)
				s.awaitWaitingFor(1, 1, quorum.PlainNotaries(peersOf([]int{4, 5}))...)
				if len(read) > 0 && <-read == nil || len(write) > 0 && <-write == nil {
					s.t.Fatal("three disks have decided")
				}
				remedy(s)
				s.commit(1, 3, 0)
				s.verify(1, 1, 2, 3)
				s.awaitWaitingFor(1, 1)
			})
		})
	}
}

func TestARestartBearsItsSilenceBesideOneFaultyNotaryButNotTwo(t *testing.T) {
	for name, harm := range map[string]func(s strictStage, n int){
		"emptied":     func(s strictStage, n int) { s.stop(n); s.lose(n) },
		"notes lost":  func(s strictStage, n int) { s.offices[n].loseNotes() },
		"cannot save": func(s strictStage, n int) { s.offices[n].jam() },
	} {
		for _, faulty := range [][]int{{4}, {4, 5}} {
			t.Run(fmt.Sprint(name, faulty), func(t *testing.T) {
				onStrictStage(t, 3, 7, 1, func(s strictStage) {
					for n := 1; n <= 3; n++ {
						s.stop(n)
					}
					for _, n := range faulty {
						harm(s, n)
					}
					if s.bringBack(2, 3); len(faulty) > 1 {
						s.staysInRecovery(2)
						s.bringBack(1)
					}
					s.commit(1, 1, 0)
				})
			})
		}
	}
}

func TestWhatAGroupCommitsBeforeItsFirstNamingBearsTwoOldDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 3, 4)
		for _, node := range s.nodes[1:] {
			node.knows.presumed.Store(new(strictSet("abcd", quorum.Silence{})))
		}
		s.letNode1Lead(3)
		s.passTicks(1, 2)
		s.stop(3)
		goBack := s.imageWhole(1, 2)
		s.commit(1, 5, 0)
		goBack()
		s.bringBack(3)
		s.expectLackOfCommits(1, 2, 3)
	})
}

func TestAnOldDiskOfALoneVoterWithASetSaysThatItLacksCommits(t *testing.T) {
	onStrictStage(t, 1, 4, 0, func(s strictStage) {
		s.stop(1)
		s.bringBack(1)
		s.commit(1, 1, 0)
		goBack := s.imageWhole(1, 2)
		s.commit(1, 3, 0)
		goBack()
		s.expectLackOfCommits(1)
	})
}

func TestALoneVoterWithASetDecidesNothingOnceItsCopyHasRun(t *testing.T) {
	onStrictStage(t, 1, 4, 0, func(s strictStage) {
		wake := s.pauseAndCopy(1)
		s.commit(1, 3, 0)
		wake()
		if s.fresh(1, 1) == nil || <-s.begin(1, 1, 0) == nil {
			s.t.Fatal("the paused process has answered without its copy's commits")
		}
		s.expectLackOfCommits(1)
	})
}

func TestALoneVoterOnThreeMachinesBearsTheLossOfOneAndIsStoppedByItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStageOfOffices(t, 1, 3)
		s.eventually("the notaries are named", func() bool {
			return s.host(1).NameNotaries(t.Context(), 1, quorum.LoneNotaries(peersOf(upTo(3)))) == nil
		})
		s.offices[3].deafen(1)
		s.commit(1, 1, 0)
		s.offices[3].deafen(0)
		wake := s.pauseAndCopy(1)
		s.offices[2].jam()
		s.commit(1, 3, 0)
		wake()
		if s.fresh(1, 1) == nil || <-s.begin(1, 1, 0) == nil {
			t.Fatal("the paused process has answered without its copy's commits")
		}
		s.expectLackOfCommits(1)
	})
}

func TestASoundGroupSendsEachNoteToFewOfItsSet(t *testing.T) {
	for silent, most := range []uint64{0, 2, 3, 4} {
		onStrictStage(t, 3, 12, silent, func(s strictStage) {
			var calls []uint64
			for range 21 {
				before := s.host(1).NotesSent()
				must(s.t, <-s.begin(1, 1, 0))
				synctest.Wait()
				calls = append(calls, s.host(1).NotesSent()-before)
			}
			// One that meets a tick goes to all.
			if usual := slices.Sorted(slices.Values(calls))[len(calls)/2]; usual < uint64(silent) || usual > most {
				s.t.Errorf("the commits took %v calls", calls)
			}
		})
	}
}
