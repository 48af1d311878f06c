package mutants

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/lab/simulation"
)

const (
	// trueCode stands where a mutant's name would, for the program that has no edits.
	trueCode = "true-code"
	// thrashLimit gives a seed up, as no catch. One takes seconds, unless its bug sets replicas fighting for ever.
	thrashLimit = 2 * time.Minute
)

// hunt is the search for one mutant.
type hunt struct {
	mutant
	begun, tried uint64
	// otherwise counts the seeds that failed with no breach that fits.
	otherwise int
	// catches are in the order of their seeds.
	catches []catch
}

type catch struct {
	seed    uint64
	promise string
}

// search tries seeds from 1 up on each mutant.
type search struct {
	seeds  uint64
	atOnce int
	// every goes on after a catch, to measure how many seeds make one.
	every bool
	dir   string
	// simulate runs a program, named as its mutant, and leaves its evidence under dir.
	simulate func(ctx context.Context, program string, seed uint64) (simulation.Result, error)
	tell     func(format string, args ...any)

	staged []stagedClause

	mu    sync.Mutex
	hunts []*hunt
	// controls run the true code on a seed once, however many mutants that catches.
	controls map[uint64]func() error
}

// run fails if the true code does: it is no proof that a mutant fails too.
func (s *search) run(ctx context.Context) error {
	s.controls = map[uint64]func() error{}
	workers, ctx := errgroup.WithContext(ctx)
	for range s.atOnce {
		workers.Go(func() error {
			for h, seed := s.next(); h != nil; h, seed = s.next() {
				if err := s.try(ctx, h, seed); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// next serves the open hunts in turn. Seeds that have begun are seen through, so the lowest catch is found.
func (s *search) next() (next *hunt, seed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.hunts {
		if h.begun < s.seeds && (s.every || len(h.catches) == 0) && (next == nil || h.begun < next.begun) {
			next = h
		}
	}
	if next == nil {
		return nil, 0
	}
	next.begun++
	return next, next.begun
}

func (s *search) try(ctx context.Context, h *hunt, seed uint64) error {
	limited, cancel := context.WithTimeout(ctx, thrashLimit)
	defer cancel()
	result, err := s.simulate(limited, h.name, seed)
	if limited.Err() != nil && ctx.Err() == nil {
		result = simulation.Result{Failure: fmt.Sprintf("it still ran after %v", thrashLimit)}
	} else if err != nil {
		return err
	}
	promise := h.caughtBy(result)
	if promise != "" {
		if err := s.control(ctx, seed); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch h.tried++; {
	case promise != "":
		s.tell("%s, seed %d: caught, by %s", h.name, seed, promise)
		h.catches = append(h.catches, catch{seed, promise})
		slices.SortFunc(h.catches, func(a, b catch) int { return int(a.seed) - int(b.seed) })
		if len(h.catches) == 1 {
			return nil
		}
		// Only the lowest catch keeps its evidence.
		seed = max(seed, h.catches[1].seed)
	case result.Failure != "":
		h.otherwise++
		s.tell("%s, seed %d: failed, but by no breach that fits: %v %.160q", h.name, seed, broken(result), result.Failure)
	}
	return os.RemoveAll(s.evidence(h.name, seed))
}

func (s *search) control(ctx context.Context, seed uint64) error {
	s.mu.Lock()
	if s.controls[seed] == nil {
		s.controls[seed] = sync.OnceValue(func() error {
			result, err := s.simulate(ctx, trueCode, seed)
			if err == nil && result.Failure != "" {
				return fmt.Errorf("the true code fails seed %d, with its log in %s: %.1000s", seed, s.evidence(trueCode, seed), result.Failure)
			}
			return errors.Join(err, os.RemoveAll(s.evidence(trueCode, seed)))
		})
	}
	control := s.controls[seed]
	s.mu.Unlock()
	return control()
}

func (s *search) evidence(program string, seed uint64) string {
	return filepath.Join(s.dir, program, fmt.Sprint("seed-", seed))
}

func broken(result simulation.Result) (promises []string) {
	for _, breach := range result.Breaches {
		promises = append(promises, breach.Promise)
	}
	return slices.Compact(slices.Sorted(slices.Values(promises)))
}
