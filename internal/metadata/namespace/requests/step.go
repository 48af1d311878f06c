// Package requests owns a namespace's memory of what it has been asked, so that what is sent twice is done once (rule 9).
//
// A client can name a write in three ways, and each is remembered for as long as its repeats can come:
//
//	a request ID         minutes    requests, outcomes   every attempt gets the first one's result, even a failure
//	an S3 call's name    an hour    calls                an attempt that has succeeded is not applied again
//	an idempotency key   as is set  keys, fingerprint    a job that runs again gets the version that it made
//
// It promises that a request whose outcome may have been forgotten is refused, and never run again, and that the fingerprint of the same
// changes is the same on every replica and in every build. It runs no command itself.
package requests

import "github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"

// Step is the requests' part in applying one entry. It keeps its memory for the next.
type Step struct {
	*apply.Context
	outcomes *Outcomes
	// answered are the outcomes that the entry has yet to write.
	answered unsavedOutcomes
}

// Begin comes first in an entry.
func (s *Step) Begin(entry *apply.Context, outcomes *Outcomes) {
	s.Context, s.outcomes = entry, outcomes
}

// Reset comes after the entry.
func (s *Step) Reset() {
	s.answered.reset()
	s.Context, s.outcomes = nil, nil
}
