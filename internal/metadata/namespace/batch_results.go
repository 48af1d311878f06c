package namespace

import (
	"cmp"
	"iter"

	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/apply"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Nearly every commit of a batch makes a version, and the batch's result then has only that number.

// success is the result of the commit that a batch has just made. The next one uses it again.
type success struct {
	result  pb.Result
	outcome varvepb.Outcome
}

// madeVersion is succeeded, without an allocation for a commit of a batch.
func (s step) madeVersion(version uint64) *pb.Result {
	if s.decoded.command.GetBatch() == nil || s.Header.Level == level.Zero {
		return apply.Succeeded(version)
	}
	s.made.result.Outcome, s.made.outcome.Version = &s.made.outcome, version
	return &s.made.result
}

func (s step) newBatchResult(commits int) *pb.Result {
	if s.Header.Level == level.Zero {
		return &pb.Result{}
	}
	return &pb.Result{Versions: make([]uint64, 0, commits), LoggedMs: s.Header.LoggedMs}
}

// addResult takes that of a batch's next commit.
func (s step) addResult(batch, commit *pb.Result) {
	if commit == &s.made.result {
		batch.Versions = append(batch.Versions, commit.Outcome.Version)
		return
	}
	commit = s.detached(commit)
	if commit.Outcome != nil {
		commit.Outcome.LoggedMs = s.Header.LoggedMs
	}
	batch.Results = append(batch.Results, commit)
	if s.Header.Level >= level.One {
		batch.Versions = append(batch.Versions, 0)
	}
}

// detached returns a copy that shares no string with the command, as a clone would.
func (s step) detached(result *pb.Result) *pb.Result {
	encoded, copied := s.arena.Bytes(result.SizeVT()), &pb.Result{}
	_, err := result.MarshalToSizedBufferVT(encoded)
	s.Rows.Fail(cmp.Or(err, copied.UnmarshalVT(encoded)))
	return copied
}

// ResultsOf yields, for each commit that a batch has tried, the version that it made or else its result.
func ResultsOf(batch *pb.Result) iter.Seq2[uint64, *pb.Result] {
	return func(yield func(uint64, *pb.Result) bool) {
		others := batch.GetResults()
		for _, version := range batch.GetVersions() {
			var other *pb.Result
			if version == 0 {
				other, others = others[0], others[1:]
			}
			if !yield(version, other) {
				return
			}
		}
	}
}
