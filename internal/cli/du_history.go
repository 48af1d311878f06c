package cli

import (
	"cmp"
	"context"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (a *app) measureHistory(ctx context.Context, c *client.Client, address client.Address) error {
	usage, err := c.MeasureHistory(ctx, asFolder(address))
	if err == nil && usage.Files == 0 && address.Path != "" {
		err = checkFolderExists(ctx, c, asFolder(address))
	}
	if err != nil {
		return err
	}
	return a.print(usage, func(p page) {
		row := func(f client.FolderHistory, name string) {
			p.line("%s\t%s\t%s\t%s\t%s\t%d\t%s", formatBytes(f.Bytes), formatBytes(f.SnapshotBytes), formatBytes(f.RetainedBytes),
				formatBytes(f.ThinnedBytes), formatBytes(f.OtherBytes), f.Files, name)
		}
		p.line("HISTORY\tSNAPSHOTS\tRETAINED\tHOURLY, DAILY\tOTHER\tFILES\tFOLDER")
		for _, f := range usage.Folders {
			row(f, cmp.Or(printable(f.Path), "/"))
		}
		row(usage.FolderHistory, "in all")
		if len(usage.Snapshots) > 0 {
			p.line("\nONLY HERE\tOLD FILES\tVERSION\tSNAPSHOT")
		}
		for _, s := range usage.Snapshots {
			p.line("%s\t%s\tv%d\t%s", formatBytes(s.OwnBytes), formatBytes(s.Bytes), s.Version, s.Name)
		}
	})
}

// checkFolderExists keeps a mistyped folder from seeming to have no history.
func checkFolderExists(ctx context.Context, c *client.Client, folder client.Address) error {
	for _, err := range c.Files(ctx, folder, client.ListOptions{Recursive: true, Limit: 1}) {
		return err
	}
	return errs.New(errs.NotFound, "no version that is kept has a file under %s", folder)
}
