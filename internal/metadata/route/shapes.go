package route

import (
	"slices"

	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/proto/blockpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// A replica answers from its rows, which may have gone wrong under a good checksum. So the client checks, once, that what
// comes back has the shape that was asked for, and its callers may index and slice by it.

// fitsCommand reports whether a result could be that of a command.
func fitsCommand(result *pb.Result, command *pb.Command) bool {
	packs := len(command.GetCommit().GetPacks()) + len(command.GetSwap().GetPacks())
	switch {
	case slices.ContainsFunc(result.Refusals, func(r *pb.Refusal) bool { return int(r.Pack) >= packs || !block.ValidScheme(r.Scheme) }):
		return false
	case result.Reserved != nil && !fitsCommand(result.Reserved, &pb.Command{Op: &pb.Command_Reserve{Reserve: command.AlsoReserve}}):
		return false
	case result.Error != nil:
		return !slices.ContainsFunc(result.Sources.GetPacks(), malformedPack)
	case command.Request != nil || command.GetBegin() != nil || command.GetFence() != nil:
		return result.Outcome != nil
	case command.GetBatch() != nil:
		return fitsBatch(result, command.GetBatch().Commands)
	case command.GetReserve() != nil:
		settings := result.Header.GetSettings()
		return result.Lease != nil && block.ValidScheme(settings.GetCopies()) && block.ValidScheme(settings.GetStripe()) &&
			settings.GetBlockSize() > 0 && settings.GetBlockSize() <= block.MaxBytes
	case command.GetRenew() != nil:
		return result.Lease.GetTransaction() != nil
	case command.GetSeal() != nil:
		return result.Header != nil
	}
	return len(result.RefusedReplacements) == len(command.GetRepair().GetReplacements())
}

func fitsBatch(result *pb.Result, commands []*pb.Command) bool {
	others := result.Results
	for i, version := range result.Versions {
		switch {
		case i == len(commands) || version == 0 && (len(others) == 0 || !fitsCommand(others[0], commands[i])):
			return false
		case version == 0:
			others = others[1:]
		}
	}
	return len(others) == 0
}

// FitsQuery reports whether an answer that is no error could be that of a query.
func FitsQuery(answer *pb.Answer, query *pb.Query) bool {
	switch op := query.Op.(type) {
	case *pb.Query_Locate:
		return coversRange(answer.Located, op.Locate)
	case *pb.Query_LocateMany:
		return coverRanges(answer.Many, op.LocateMany.GetFiles())
	case *pb.Query_Describe:
		return answer.Description.GetSettings() != nil
	case *pb.Query_Find:
		found := len(slices.DeleteFunc(slices.Clone(answer.Found), func(found bool) bool { return !found }))
		return len(answer.Places) == found && !slices.ContainsFunc(answer.Places, malformedPlace)
	case *pb.Query_ListReferences:
		page := answer.References
		return page != nil && len(page.Paths) == len(page.Packs) && !slices.ContainsFunc(page.Packs, malformedPack) &&
			!slices.ContainsFunc(page.PreviousCopies, malformedPack) && int(page.ChangesDone) <= len(op.ListReferences.GetChanges())
	case *pb.Query_Census:
		return answer.Counted != nil && !slices.ContainsFunc(answer.Counted.Schemes, func(s *block.Scheme) bool { return !block.ValidScheme(s) })
	case *pb.Query_ListHeld:
		return answer.Held != nil && !slices.ContainsFunc(answer.Held.Packs, malformedPack) &&
			(answer.Held.PreviousCopies == nil || fitsPreviousCopies(answer.Held.PreviousCopies))
	case *pb.Query_Inspect:
		return answer.Inspection != nil && !slices.ContainsFunc(answer.Inspection.Needs, malformedNeed)
	case *pb.Query_Survey:
		if op.Survey != nil && op.Survey.PreviousCopies != nil && !fitsPreviousCopies(answer.PreviousCopies) {
			return false
		}
		return !slices.ContainsFunc(answer.Places, malformedPlace) && (op.Survey.GetWeak() == nil || fitsPlaces(answer.Weak, len(answer.Places))) &&
			(op.Survey.GetRecodable() == nil || answer.Recodables != nil && len(answer.Recodables.EnteredMs) == len(answer.Places))
	}
	return true
}

func fitsPlaces(weak *pb.Weak, places int) bool {
	return weak != nil && len(weak.Schemes) == places && !slices.ContainsFunc(weak.Schemes, func(s *block.Scheme) bool { return !block.ValidScheme(s) })
}

func fitsPreviousCopies(page *pb.PreviousCopies) bool {
	return page != nil && !slices.ContainsFunc(page.Successors, malformedPack) && !slices.ContainsFunc(page.Found, func(f *pb.PreviousCopies_Found) bool {
		return len(f.Places) > 0 && len(f.Successors) != len(f.Places) || slices.ContainsFunc(f.Places, malformedPlace) ||
			slices.ContainsFunc(f.Successors, func(i uint32) bool { return int(i) >= len(page.Successors) })
	})
}

func coverRanges(many []*pb.Located, asked []*pb.Locate) bool {
	for i, found := range many {
		if i == len(asked) || found.Error == nil && !coversRange(found, asked[i]) {
			return false
		}
	}
	return len(many) > 0 || len(asked) == 0
}

// coversRange reports whether the range is the one that was asked for, and each place holds some of it, from its first byte on.
func coversRange(found *pb.Located, asked *pb.Locate) bool {
	if found.GetUnchanged() {
		return asked.GetKnownVersion() != 0
	}
	if found.GetFile() == nil || slices.ContainsFunc(found.Places, malformedPlace) {
		return false
	}
	if slices.ContainsFunc(found.PreviousCopies, malformedPlace) {
		return false
	}
	size := found.File.Size
	offset := min(asked.GetOffset(), size)
	if asked.GetFromEnd() {
		offset = size - min(asked.Length, size)
	}
	if found.Offset != offset || found.Length != min(asked.GetLength(), size-offset) || (found.Length == 0) != (len(found.Places) == 0) {
		return false
	}
	start := found.PlacesOffset
	for _, place := range found.Places {
		end := start + uint64(place.Block.Size)
		if start >= offset+found.Length || end <= offset || found.PlacesOffset > offset {
			return false
		}
		start = end
	}
	return true
}

func malformedPack(pack *blockpb.Pack) bool {
	return pack.GetId() == nil || !block.ValidScheme(pack.Scheme) || len(pack.Shards) != block.Width(pack.Scheme) || pack.Size > block.MaxBytes
}

func malformedPlace(place *blockpb.Place) bool {
	return malformedPack(place.Pack) || place.Block.GetSize() == 0 || uint64(place.Offset)+uint64(place.Block.Size) > uint64(place.Pack.Size)
}

func malformedNeed(need *pb.Need) bool {
	return malformedPack(need.Pack) || slices.ContainsFunc(need.Shards, func(place uint32) bool { return int(place) >= len(need.Pack.Shards) }) ||
		len(need.Live) != 0 && len(need.Live) != len(need.Pack.Blocks)
}
