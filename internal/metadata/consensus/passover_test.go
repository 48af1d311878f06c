package consensus

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
	"github.com/tidewater-imaging/varve/proto/consensuspb"
)

func TestAVoterThatRestartsBesideADeadOneGoesOn(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{})
	s.stop(3)
	s.commit(1, 5, 0)
	s.stop(2)
	s.restart(2, true)
	s.commit(1, 5, 0)
	s.verify(1, 1, 2)
}

func TestAfterAPowerCutAGroupGoesOnWithoutItsLeaderThoughOneSurvivorLagged(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{})
	s.crash(3, 0, nil)
	s.commit(1, 5, 0)
	s.crash(1, 0, nil)
	s.crash(2, 0, nil)
	o.losePower()
	s.restart(2, true)
	s.restart(3, true)
	s.commit(1, 1, 0)
	s.verify(1, 2, 3)
}

func TestAFloorThatOnlyADeadVoterHeldIsLowered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newNotarisedStage(t, 3, Config{})
		s.deliver(func(l letter) bool { return l.kind != raftpb.MsgApp })
		s.begin(1, 1, 0)
		s.eventually("node 1 has an entry of its own", func() (has bool) {
			s.inside(1, func(r *replica) { has = r.last > r.commit })
			return has
		})
		s.deliver(onlyProbesReachNode1)
		s.stop(2)
		s.restart(2, true)
		s.awaitRecovered(2)
		s.stop(1)
		s.commit(1, 1, 0)
	})
}

func TestAnOldDiskWaitsForTheOnlyHolderOfWhatTheNotariesNoted(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{})
	s.stop(3)
	image := s.image(2)
	s.commit(1, 5, 0)
	o.losePower()
	s.cutOff(1)
	s.rollBack(2, image, true)
	s.restart(3, true)
	o.awaitAsked(2)
	s.staysInRecovery(2)
	s.awaitWaitingFor(2, 1, id(1))
	s.deliverAll()
	s.verify(1, 1, 2, 3)
}

func TestTwoOldDisksOfFiveWaitForTheOnlyHolderToo(t *testing.T) {
	s, _ := newNotarisedStage(t, 5, Config{})
	s.cutOff(4, 5)
	second, third := s.image(2), s.image(3)
	s.commit(1, 5, 0, 4, 5)
	s.stop(2)
	s.stop(3)
	s.cutOff(1)
	s.rollBack(2, second, true)
	s.rollBack(3, third, true)
	s.staysInRecovery(2)
	s.staysLeaderless(2, 3, 4, 5)
	s.deliverAll()
	s.verify(1, 1, 2, 3, 4, 5)
}

func TestAGroupOfFiveGoesOnWithoutTwo(t *testing.T) {
	s, _ := newNotarisedStage(t, 5, Config{})
	for n := 1; n <= 5; n++ {
		s.crash(n, 0, nil)
	}
	for n := 3; n <= 5; n++ {
		s.restart(n, true)
	}
	s.commit(1, 1, 0)
	s.verify(1, 3, 4, 5)
}

// Node 1 has no ticks, so it leads for as long as it hears nothing else.
func TestNotariesRefuseWhatRestsOnAStartThatHasPassedOverTheLeader(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{Tick: time.Hour})
	image, before := s.image(2), s.status(1, 1)
	s.cutOff(3)
	o.hold(1)
	s.begin(1, 1, 0)
	s.hurry(1)
	o.awaitHeld()
	s.cutOff(1)
	s.deafen(1, 2)
	s.giveTime(2, image)
	s.awaitRecovered(2)
	o.losePower()
	o.hold()
	s.eventually("node 1 has dropped the forgotten promise, or committed on it", func() (done bool) {
		s.inside(1, func(r *replica) { done = r.backing.Promised(id(2)).Index == 0 || r.commit > before.Commit })
		return done
	})
	if s.status(1, 1).Commit > before.Commit {
		t.Fatal("an entry that only the leader has is committed")
	}
}

func TestAVoterThatPassesOverALeaderDoesNotVoteInItsTermAgain(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{Tick: time.Hour})
	image, term := s.image(2), s.status(1, 1).Term+1
	s.deliver(func(l letter) bool { return l.to != 1 && l.kind != raftpb.MsgApp })
	s.campaign(3)
	s.eventually("node 3 leads", func() bool { return s.leads(3, term) })
	s.cutOff(3)
	s.giveTime(2, image)
	s.awaitRecovered(2)
	s.inside(2, func(r *replica) {
		if r.term < term {
			t.Errorf("it is in term %d, and could vote again in %d", r.term, term)
		}
	})
}

func TestWithoutItsNotariesABareMajorityDecidesNothing(t *testing.T) {
	remedies := map[string]func(*stage, offices){
		"the notary returns": func(_ *stage, o offices) { o.hold() },
		"the voter returns":  func(s *stage, _ offices) { s.restart(3, true) },
		"the voter is removed": func(s *stage, _ offices) {
			s.nodes[1].knows.lost[3].Store(true)
		},
		"the voter is given up": func(s *stage, _ offices) {
			before := s.status(1, 1).Commit
			s.host(1).GiveUp(1, id(3).Peer())
			s.eventually("the write commits", func() bool { return s.status(1, 1).Commit > before })
			s.lose(3) // That holds only for one wait, which an operator uses to remove the node.
		},
	}
	for name, remedy := range remedies {
		t.Run("until "+name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, o := newStageBearing(t, 3, 0, Config{})
				o.hold(1, 2)
				s.stop(3)
				read := make(chan error, 1)
				s.host(1).Fresh(1, func(err error) { read <- err })
				write := s.begin(1, 1, 0)
				s.awaitWaitingFor(1, 1, id(3))
				if len(read) > 0 && <-read == nil || len(write) > 0 && <-write == nil {
					t.Fatal("two voters have answered by themselves")
				}
				remedy(s, o)
				s.commit(1, 3, 0)
				s.verify(1, 1, 2)
				s.awaitWaitingFor(1, 1)
			})
		})
	}
}

func TestWithoutItsNotariesABareMajorityElectsNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		o.hold(2, 3)
		s.stop(1)
		won := s.sum((*Host).Elections)
		o.awaitHeld()
		if s.passTicks(2, 6*electionTicks); s.sum((*Host).Elections) > won {
			t.Fatal("two voters have elected a leader by themselves")
		}
		s.eventually("one says for whom it waits", func() bool {
			return slices.Contains(slices.Concat(s.status(2, 1).WaitingFor, s.status(3, 1).WaitingFor), id(1))
		})
		s.nodes[2].knows.lost[1].Store(true)
		s.nodes[3].knows.lost[1].Store(true)
		s.commit(1, 1, 0)
	})
}

// Node 2 lacks entries, so no other could lead.
func TestAVoterThatCannotReachTheNotariesGoesThroughOneThatCan(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{})
	s.cutOff(2)
	s.commit(1, 3, 0, 2)
	o.deafen(1)
	s.stop(3)
	s.campaign(1)
	s.deliverAll()
	s.commit(1, 1, 0)
	s.verify(1, 1, 2)
}

func TestALeaderWhoseNotariesAreDeadRefusesRatherThanLeaveCallersInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, o := newStageBearing(t, 3, 0, Config{})
		s.endNotaries(o)
		s.stop(3)
		s.begin(1, 1, 0)
		s.eventually("it steps down", func() bool { return s.status(1, 1).Leader == 0 })
		s.restart(3, true)
		s.commit(1, 1, 0)
	})
}

// With no ticks nobody is ever late.
func TestASoundGroupWhoseVotersAreEnoughHoldersNeedsNoNotary(t *testing.T) {
	s, o := newStageBearing(t, 3, 0, Config{Tick: time.Hour})
	s.endNotaries(o)
	s.commit(1, 50, 0)
	s.campaign(2)
	s.eventually("node 2 leads", func() bool { return s.fresh(2, 1) == nil })
	s.commit(1, 1, 0)
	if sent := s.sum((*Host).NotesSent); sent > 0 {
		t.Fatalf("notaries were called %d times", sent)
	}
}

func TestAnImageFromBeforeAChangeOfNotariesHearsOfItFromTheFormer(t *testing.T) {
	s, former := newNotarisedStage(t, 3, Config{})
	s.stop(3)
	image := s.image(2)
	s.openOffices(6, 7)
	s.name(1, 1, 2, 3, 6, 7)
	s.commit(1, 5, 0)
	s.stop(1)
	s.rollBack(2, image, true)
	s.restart(3, true)
	former.awaitAsked(2)
	s.staysInRecovery(2)
}

// Node 3 has the naming, and never hears that it is committed.
func TestNotariesThatAnyLogNamesAreAskedToo(t *testing.T) {
	s, _ := newNotarisedStage(t, 3, Config{Tick: time.Hour})
	image, before, next := s.image(2), s.status(1, 1).Commit, s.openOffices(6, 7)
	s.deliver(func(l letter) bool { return l.to != 3 || l.message.Commit <= before })
	s.name(1, 1, 2, 3, 6, 7)
	must(t, <-s.begin(1, 1, 0))
	s.cutOff(1)
	s.giveTime(2, image)
	s.staysInRecovery(2)
	next.awaitAsked(2)
}

// Node 3 takes the naming only after node 2 has forgotten it and passed over node 1. The notaries that note it know
// nothing of that: node 6 is new, and node 4 has gone back too.
func TestALeaderHearsOfAStartFromAVoterThatTakesANaming(t *testing.T) {
	s, former := newNotarisedStage(t, 3, Config{Tick: time.Hour})
	image, forget, before := s.image(2), former[:1].image(), s.status(1, 1)
	next := s.openOffices(6, 7)
	offices(slices.Concat(former, next, slices.Collect(maps.Values(s.voterOffices)))).hold(1)
	s.cutOff(3)
	s.mu.Lock()
	s.letters = nil
	s.mu.Unlock()
	s.proposeNaming(1, setOf(1, 1, 2, 3, 6, 7))
	late := s.await(1, 3, raftpb.MsgApp, before.Term)
	for len(late.message.Entries) == 0 {
		late = s.await(1, 3, raftpb.MsgApp, before.Term)
	}
	s.eventually("node 2 has acknowledged the naming", func() (has bool) {
		s.inside(1, func(r *replica) { has = r.backing.Promised(id(2)).Index > before.Commit })
		return has
	})
	s.hurry(1)
	former[0].awaitHeld()
	next[0].awaitHeld()
	s.deliver(func(l letter) bool {
		return l.from != 1 && l.to != 1 && (l.message.Probe != nil || l.message.Answer != nil)
	})
	s.deafen(1, 2)
	s.giveTime(2, image)
	s.awaitRecovered(2)
	forget()
	offices{former[0], next[0]}.hold()
	s.eventually("both have noted it", func() (noted bool) {
		s.inside(1, func(r *replica) {
			noted = r.backing.Note().HasAgreed(id(4).Peer()) && r.backing.Note().HasAgreed(id(6).Peer())
		})
		return noted
	})
	s.deliver(func(l letter) bool { return l.from == 3 && l.to == 1 })
	s.deliverLate(late)
	s.eventually("node 3 has acknowledged it", func() (has bool) {
		s.inside(1, func(r *replica) { has = r.backing.Promised(id(3)).Index > before.Commit })
		return has
	})
	if s.status(1, 1).Commit > before.Commit {
		t.Fatal("the naming is committed on a promise that is forgotten")
	}
}

// Node 3 has its own removal, and never hears that it is committed. The other two then commit, and the notaries forget that.
func TestAVoterThatIsLeavingDoesNotAnswerForTheRest(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{Tick: time.Hour})
	image, forget, before := s.image(2), append(o, s.voterOffices[3]).image(), s.status(1, 1).Commit
	s.deliver(func(l letter) bool { return l.to != 3 || l.message.Commit <= before })
	s.change((*Host).Remove, 1, id(3))
	s.commit(1, 5, 0)
	s.stop(1)
	forget()
	s.giveTime(2, image)
	s.staysInRecovery(2)
}

func TestNodesThatDoNotAnswerAreNotNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := newNotarisedStage(t, 3, Config{})
		s.stop(6)
		s.stop(7)
		if err := s.host(1).NameNotaries(t.Context(), 1, setOf(1, 1, 2, 3, 6, 7)); err == nil {
			t.Fatal("dead nodes were named")
		}
		s.stop(3)
		s.commit(1, 1, 0)
	})
}

func TestANotaryAnswersOnlyWhatItsDiskHas(t *testing.T) {
	s := newStage(t, 2, Config{}, 1)
	o := s.openOffice(2)
	for index := range uint64(5) {
		o.tell(&consensuspb.Note{Group: 7, Term: 3, LastTerm: 3, LastIndex: index})
		o.tell(&consensuspb.Note{Group: 7, Term: 2, LastTerm: 2, LastIndex: 100})
		o.losePower()
		if has := o.tell(&consensuspb.Note{Group: 7}); has.Term != 3 || has.LastTerm != 3 || has.LastIndex != index {
			t.Fatalf("after entry %d it has %v", index, has)
		}
	}
}

func TestANotaryDropsTheNotesOfADeletedGroupAndThenAnswersForNoVoter(t *testing.T) {
	s := newStage(t, 2, Config{}, 1)
	o := s.openOffice(2)
	o.tell(&consensuspb.Note{Group: deletedGroup, Term: 3, LastTerm: 3, LastIndex: 8})
	if has := o.tell(&consensuspb.Note{Group: deletedGroup}); has.Term != 0 || has.LastTerm != math.MaxUint64 {
		t.Fatalf("it answers %v", has)
	}
}

// Each round one voter lags, the power fails, one disk goes back, and any voter stays away for as long as the rest can do without it.
func TestRollbacksBesideVotersThatStayAwayLoseNothing(t *testing.T) {
	s, o := newNotarisedStage(t, 3, Config{})
	random := rand.New(rand.NewPCG(35, 0))
	stop := s.load([]uint64{1}, 3, 100)
	for range 5 {
		victim, away := 1+random.IntN(3), 1+random.IntN(3)
		holder, laggard := others(victim)
		var image *disktest.FS
		if random.IntN(2) == 0 {
			image = s.image(victim)
		}
		s.crash(laggard, 50*random.IntN(3), after(random.IntN(20)))
		s.commit(1, 1+random.IntN(30), 100)
		s.crash(victim, 50*random.IntN(3), after(random.IntN(20)))
		s.crash(holder, 50*random.IntN(3), nil)
		if o.losePower(); image != nil {
			s.nodes[victim].fs = image
		}
		first, second := others(away)
		s.restart(first, true)
		s.restart(second, true)
		if image != nil && away == holder {
			s.staysInRecovery(victim)
		} else {
			s.commit(1, 3, 100)
		}
		s.restart(away, true)
		applied := s.status(s.leader(1), 1).Applied
		s.eventually("all catch up", func() bool {
			return !slices.ContainsFunc([]int{1, 2, 3}, func(n int) bool { return s.status(n, 1).Applied < applied })
		})
	}
	stop()
	s.verify(1, 1, 2, 3)
}
