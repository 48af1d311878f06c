package node

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/fleet/membership"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/proto/fleetpb"
)

const (
	formatsFile = "formats"
	// dataFormat, and the transport's wireVersion, rise only for a change that needs all nodes stopped. Any other gets a level.
	dataFormat = 5
	// formerDataFormat needs no conversion: its files and rows read as they are, and its entries apply at level 0.
	formerDataFormat = 4
	// formerBuild is the release of that format. It takes over directories from oldestConvertedFormat on.
	formerBuild           = "f68191e"
	oldestConvertedFormat = 2
	// mirrorStep is the way from any older format.
	mirrorStep = ", start a new cluster beside it, and bring each namespace with its history by `varve mirror create NS --from OLD_CONFIG --once`"
)

func ownFormats() *fleetpb.Formats {
	return &fleetpb.Formats{Data: dataFormat, Entries: namespace.EntryFormat}
}

func describeFormats(f *fleetpb.Formats) string { return fmt.Sprintf("%d.%d", f.Data, f.Entries) }

// Formats names what this build stores and sends. Builds that agree on it can serve one cluster together, at a level that both have.
func Formats() string { return describeFormats(ownFormats()) }

// checkFormats comes before any part is opened, since a part may take a format that it does not know for damage, and mend it.
// The first builds recorded no formats, and are known by their other records. In any other directory a record that is missing or damaged
// is written anew: to refuse would cost a node for the sake of a few bytes.
func checkFormats(c Config) error {
	if membership.HasOlderRecords(c.FS, c.Dir) {
		return errs.New(errs.Invalid, "%s holds data of an older format, and this build opens only %s; nothing was changed. Run the build that wrote it"+mirrorStep, c.Dir, Formats())
	}
	found, own := &fleetpb.Formats{}, ownFormats()
	switch err := membership.LoadRecord(c.FS, c.Dir, formatsFile, found); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, membership.ErrChecksum) || errors.Is(err, syscall.EIO):
		if err := membership.SaveRecord(c.FS, c.Dir, formatsFile, own); err != nil {
			c.Log.Warn("cannot record the directory's format", "error", err)
		}
		return nil
	case err != nil:
		return err
	case found.Data == own.Data && found.Entries == own.Entries && found.Level > level.Newest:
		return errs.New(errs.Invalid, "%s has been upgraded to level %d, and this build goes only up to level %d; nothing was changed. Run the cluster's build",
			c.Dir, found.Level, level.Newest)
	case found.Data == own.Data && found.Entries == own.Entries:
		return nil
	case found.Data == formerDataFormat && found.Entries == own.Entries:
		// The former build would misapply what this one logs, so nothing is written until that build is shut out.
		if err := membership.SaveRecord(c.FS, c.Dir, formatsFile, own); err != nil {
			return fmt.Errorf("raise the format of %s: %w", c.Dir, err)
		}
		c.Log.Info("raised the directory's format; this node now serves only beside others of that format", "from", describeFormats(found), "to", Formats())
		return nil
	case found.Data >= oldestConvertedFormat && found.Data < formerDataFormat && found.Entries == own.Entries:
		return errs.New(errs.Invalid, "%s holds data of an older format, %s; nothing was changed. Upgrade the whole cluster to build %s first, "+
			"wait until it is healthy, and then upgrade to this one", c.Dir, describeFormats(found), formerBuild)
	}
	age, step := "an older", mirrorStep
	if found.Data > own.Data || found.Entries > own.Entries {
		age, step = "a newer", ""
	}
	return errs.New(errs.Invalid, "%s holds data of %s format, %s, and this build opens only %s; nothing was changed. Run the build that wrote it%s",
		c.Dir, age, describeFormats(found), describeFormats(own), step)
}
