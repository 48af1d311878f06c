package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	formatsFile = "formats"
	// dataFormat, and the transport's wireVersion, rise only for a change that needs all nodes stopped. Any other gets a level.
	dataFormat = 5

	// lastRelease opens the data formats from 4 on, and its finish brings them to level.Oldest.
	lastRelease = "120cca21"
	finishStep  = "run build " + lastRelease + " on every node, and then `varve upgrade finish`, before you come to this build"
	format4Step = "upgrade the whole cluster to build f68191e, and wait until it is healthy; then " + finishStep
	mirrorStep  = "run the build that wrote it, start a new cluster of build " + lastRelease +
		" beside it, and bring each namespace with its history by that build's `varve mirror create NS --from OLD_CONFIG --once`"
)

func ownFormats() *fleetpb.Formats {
	return &fleetpb.Formats{Data: dataFormat, Entries: namespace.EntryFormat}
}

func describeFormats(f *fleetpb.Formats) string { return fmt.Sprintf("%d.%d", f.Data, f.Entries) }

// Formats names what this build stores and sends. Builds that agree on it can serve one cluster together, at a level that both have.
func Formats() string { return describeFormats(ownFormats()) }

// checkFormats comes before any part is opened, since a part may take a format that it does not know for damage, and mend it.
// A record that is missing or damaged is written anew: to refuse would cost a node for the sake of a few bytes.
func checkFormats(c Config) error {
	// The first builds recorded no formats, and are known by their other records.
	if membership.HasOlderRecords(c.FS, c.Dir) {
		return refuseDirectory(c, "holds data of an older format, 1", mirrorStep)
	}
	found := &fleetpb.Formats{}
	err := membership.LoadRecord(c.FS, c.Dir, formatsFile, found)
	lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, membership.ErrChecksum) || errors.Is(err, syscall.EIO)
	if lost {
		found = ownFormats()
	} else if err != nil {
		return err
	}
	if err := cmp.Or(checkDataFormat(c, found), checkRecordedLevel(c, found.Level)); err != nil {
		return err
	}
	if lost {
		if err := membership.SaveRecord(c.FS, c.Dir, formatsFile, found); err != nil {
			c.Log.Warn("cannot record the directory's format", "error", err)
		}
	}
	return nil
}

func checkDataFormat(c Config, found *fleetpb.Formats) error {
	own := ownFormats()
	older := "holds data of an older format, " + describeFormats(found)
	switch {
	case found.Data > own.Data || found.Entries > own.Entries:
		return refuseDirectory(c, "holds data of a newer format, "+describeFormats(found), "run the build that wrote it")
	case found.Data < 2 || found.Entries < own.Entries:
		return refuseDirectory(c, older, mirrorStep)
	case found.Data < 4:
		return refuseDirectory(c, older, format4Step)
	case found.Data < own.Data:
		return refuseDirectory(c, older, finishStep)
	}
	return nil
}

func refuseDirectory(c Config, why, step string) error {
	return errs.New(errs.Invalid, "%s %s, which this build does not open; nothing was changed. To go on, %s", c.Dir, why, step)
}
