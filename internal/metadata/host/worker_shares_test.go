package host

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stuckJobs run until they are let go.
type stuckJobs struct {
	letGo          chan struct{}
	began, refused atomic.Int64
}

func (j *stuckJobs) run()         { j.began.Add(1); <-j.letGo }
func (j *stuckJobs) refuse(error) { j.refused.Add(1) }

func TestOneGroupsLongJobsLeaveWorkersForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := newWorkerShares(newWorkers())
		for range queryWorkers {
			go shares.workers.work()
		}
		defer shares.workers.close()
		want := func(j *stuckJobs, began, refused int64) {
			t.Helper()
			if synctest.Wait(); j.began.Load() != began || j.refused.Load() != refused {
				t.Errorf("%d began and %d were refused, not %d and %d", j.began.Load(), j.refused.Load(), began, refused)
			}
		}
		letGo := make(chan struct{})
		busy, hasty, quiet := &stuckJobs{letGo: letGo}, &stuckJobs{letGo: letGo}, &stuckJobs{letGo: letGo}
		for range 100 {
			shares.add(sharer{group: 1}, busy, false, time.Hour)
		}
		for range maxWaitingQueries {
			shares.add(sharer{group: 1}, hasty, false, time.Second)
		}
		want(hasty, 0, maxWaitingQueries/2+100-queryWorkers/2)
		shares.add(sharer{group: 2}, quiet, false, time.Second)
		shares.add(sharer{group: 1}, quiet, true, time.Second)
		want(quiet, 2, 0)
		want(busy, queryWorkers/2, 0)
		time.Sleep(time.Minute)
		want(hasty, 0, maxWaitingQueries)
		close(letGo)
		want(busy, 100, 0)
		if len(shares.groups)+shares.passed+shares.waiting != 0 {
			t.Errorf("%d groups, %d passed and %d waiting are left", len(shares.groups), shares.passed, shares.waiting)
		}
	})
}

func TestCostlyLookupsLeaveWorkersForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := newWorkerShares(newWorkers())
		for range queryWorkers {
			go shares.workers.work()
		}
		defer shares.workers.close()
		letGo := make(chan struct{})
		costly := &stuckJobs{letGo: letGo}
		shares.noteCostly(sharer{group: 1})
		for range 100 {
			shares.add(sharer{group: 1}, costly, true, time.Hour)
		}
		if time.Sleep(2 * costlyFor); costly.began.Load() != queryWorkers/2 || shares.isCostly(sharer{group: 1}) {
			t.Errorf("%d began, and later the group is costly: %v", costly.began.Load(), shares.isCostly(sharer{group: 1}))
		}
		close(letGo)
		synctest.Wait()
	})
}

func TestOneKeysLongJobsInManyGroupsLeaveWorkersForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := newWorkerShares(newWorkers())
		for range queryWorkers {
			go shares.workers.work()
		}
		defer shares.workers.close()
		const groups, each, key = 40, 20, 1000
		letGo, open := make(chan struct{}), make(chan struct{})
		close(open)
		busy, hasty, quick := &stuckJobs{letGo: letGo}, &stuckJobs{letGo: letGo}, &stuckJobs{letGo: open}
		for job := range uint64(groups * each) {
			shares.add(sharer{job / each, key}, busy, false, time.Hour)
		}
		shares.add(sharer{groups, key}, hasty, false, time.Second)
		shares.add(sharer{groups + 1, key + 1}, quick, false, time.Second)
		shares.add(sharer{groups + 1, key}, quick, true, time.Second)
		if time.Sleep(time.Minute); quick.began.Load() != 2 || hasty.refused.Load() != 1 {
			t.Errorf("%d of another key's listing and a lookup began, and %d were refused in time", quick.began.Load(), hasty.refused.Load())
		}
		// The key's own quiet group does not wait for the backlog of its busy ones.
		shares.add(sharer{groups, key}, quick, false, time.Hour)
		for range 2 * groups {
			letGo <- struct{}{}
			synctest.Wait()
		}
		if quick.began.Load() != 3 {
			t.Error("its quiet group still waits")
		}
		close(letGo)
		if synctest.Wait(); busy.began.Load() != groups*each || len(shares.groups)+len(shares.byKey)+shares.passed+shares.waiting != 0 {
			t.Errorf("%d began; %d groups, %d keys, %d passed and %d waiting are left", busy.began.Load(), len(shares.groups), len(shares.byKey), shares.passed, shares.waiting)
		}
	})
}

func TestTwoKeysLongJobsInManyGroupsLeaveWorkersForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := newWorkerShares(newWorkers())
		for range queryWorkers {
			go shares.workers.work()
		}
		defer shares.workers.close()
		letGo := make(chan struct{})
		busy, quiet := &stuckJobs{letGo: letGo}, &stuckJobs{letGo: letGo}
		for group := range uint64(queryWorkers) {
			shares.add(sharer{group, 1 + group%2}, busy, false, time.Hour)
		}
		shares.add(sharer{queryWorkers, 3}, quiet, true, time.Second)
		shares.add(sharer{queryWorkers, 3}, quiet, false, time.Second)
		time.Sleep(time.Minute)
		if quiet.began.Load() != 2 {
			t.Errorf("%d of a third key's lookup and listing began", quiet.began.Load())
		}
		close(letGo)
		synctest.Wait()
		if busy.began.Load() != queryWorkers || len(shares.groups)+len(shares.byKey)+shares.keyed != 0 {
			t.Errorf("%d began; %d groups, %d keys and %d of their jobs are left", busy.began.Load(), len(shares.groups), len(shares.byKey), shares.keyed)
		}
	})
}

func TestTheLongJobsOfAnyNumberOfKeysLeaveAWorkerForLookupsAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shares := newWorkerShares(newWorkers())
		for range queryWorkers {
			go shares.workers.work()
		}
		defer shares.workers.close()
		const keys, each = 2 * queryWorkers, 10
		letGo, open := make(chan struct{}), make(chan struct{})
		close(open)
		busy, lookup := make([]stuckJobs, keys), &stuckJobs{letGo: open}
		for key := range busy {
			busy[key].letGo = letGo
		}
		for job := range uint64(keys * each) {
			shares.add(sharer{job / each, 1 + job/each}, &busy[job/each], false, time.Hour)
		}
		shares.add(sharer{keys, keys + 1}, lookup, true, time.Second)
		time.Sleep(time.Minute)
		if lookup.began.Load() != 1 {
			t.Error("the lookup found no worker")
		}
		for range 2 * keys {
			letGo <- struct{}{}
			synctest.Wait()
		}
		for key := range busy {
			if busy[key].began.Load() == 0 {
				t.Errorf("key %d has had no turn", key)
			}
		}
		close(letGo)
		synctest.Wait()
	})
}
