package cluster

import (
	"github.com/tidewater-imaging/varve/internal/base/era"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
)

// A mirror takes its numbers and its snapshots' names from its source, and not from the root. This file keeps those from
// meaning two things under one name.

// checkMirroredName refuses a mirror whose numbers the name has had, and any other heir to the snapshots of an unfinished one.
func checkMirroredName(create *clusterpb.CreateNamespace, freed *clusterpb.FreedName) *errs.Error {
	switch {
	case create.Origin != 0 && create.MirrorOf == 0 || create.Origin >= era.Start(era.Last):
		return errs.New(errs.Invalid, "only a mirror is given its origin, which must be its source's")
	case mirrorsAgain(create, freed):
	case freed.Mirror.GetHadSnapshots():
		return errs.New(errs.Conflict, "a mirror named %s had snapshots that may be cited, so only a mirror of the same source can have the name", create.Name)
	case create.MirrorOf != 0 && create.Origin < freed.Origin:
		return errs.New(errs.Conflict, "an earlier namespace named %[1]s had versions up to %[2]d, which the mirror would give again; "+
			"give it another name, as in `varve mirror create NEW --source %[1]s`", create.Name, freed.Origin-1)
	}
	return nil
}

// checkForgottenName refuses a mirror whose numbers the name may have had before the root was recovered, unless the admin knows better.
func checkForgottenName(create *clusterpb.CreateNamespace, freed *clusterpb.FreedName, rootEra uint32) *errs.Error {
	if create.MirrorOf == 0 || create.Origin >= era.Start(rootEra) || create.Reuse || mirrorsAgain(create, freed) {
		return nil
	}
	return errs.New(errs.Conflict, "the root has been recovered, and may have forgotten a deleted namespace named %s, whose versions the mirror would give again; "+
		"give --reuse if there was none", create.Name)
}

// mirrorsAgain reports whether a mirror is begun anew. That need not wait for its name to rest, though S3's writes still do.
func mirrorsAgain(create *clusterpb.CreateNamespace, freed *clusterpb.FreedName) bool {
	return freed.Mirror != nil && freed.Mirror.SourceId == create.MirrorOf
}

// freeMirroredName follows free. A mirror that was never finished does not retire its name, so that it can be begun anew.
// Its era is reserved before its finish, so only its log can say that this never came, and only if no recovery can have lost it.
func freeMirroredName(batch *tables.Batch, deleted *clusterpb.Namespace, unfinished bool) {
	freed := readFreed(batch, deleted.Name)
	switch {
	case deleted.MirrorOf == 0:
		freed.Mirror = nil
	case deleted.VersionEra != 0 && (!unfinished || deleted.Era > 0):
		// Even if it made no commit, the numbers that follow its head are its source's.
		freed.Mirror, freed.Origin = nil, max(freed.Origin, era.AfterMirror(era.Start(deleted.VersionEra-1), deleted.Id))
	default:
		freed.Mirror = &clusterpb.UnfinishedMirror{SourceId: deleted.MirrorOf, HadSnapshots: deleted.Tombstone.NameRetired || freed.Mirror.GetHadSnapshots()}
		deleted.Tombstone.NameRetired = false
		if deleted.Era != 0 { // Its recovery made no version, so it may have shown some beyond its last.
			freed.Origin = era.Start(max(deleted.Era, era.Of(max(freed.Origin, deleted.Origin))+1))
		}
	}
	batch.Put(freedKey(deleted.Name), freed)
}

// reserveEra comes before a mirror makes versions of its own, so that any recovery goes on above them.
func (m *Machine) reserveEra(batch *tables.Batch, reserve *clusterpb.ReserveEra) *errs.Error {
	ns := m.state.NamespaceByID(reserve.GetId()).CloneVT()
	switch {
	case ns.GetMirrorOf() == 0 || ns.Tombstone != nil:
		return errs.New(errs.NotFound, "no mirror has the ID %x", reserve.GetId())
	case reserve.Era >= era.Last:
		return errs.New(errs.Invalid, "namespace %s has no era left", ns.Name)
	case reserve.Era > ns.VersionEra:
		ns.VersionEra = reserve.Era
		eras := &clusterpb.Eras{Highest: max(reserve.Era, m.state.eras.GetHighest()), EndedEpoch: m.state.eras.GetEndedEpoch()}
		m.change(batch, &clusterpb.Delta{Namespaces: []*clusterpb.Namespace{ns}, Eras: eras})
	}
	return nil
}
