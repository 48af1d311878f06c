package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

// maxLostShown bounds the files in a recovery's report.
const maxLostShown = 1000

func (a *app) nsRecoverCommand() *cobra.Command {
	var options client.RecoverNamespaceOptions
	command := a.writing("recover NAME", "Go on from the last replica or the backup of a namespace whose majority is gone for good", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			return a.recoverNamespace(ctx, c, args[0], options)
		}))
	// This lets a namespace go on without a store that may have a newer backup; no gain was measured. It is off because
	// snapshots could then be lost (journal 270). Turn it on only when the stores that the refusal names are gone for good too.
	command.Flags().BoolVar(&options.Force, "force", false, "go on although the newest backup may be out of reach or gone, and its snapshots with it")
	command.Long = `Have a namespace go on from the newest replica or backup that is left, and give the others up for good. It is refused while a
majority answers. It says what may have been lost, and lists the files that cannot be read. Open transactions end, branches stay,
and versions go on from a far higher number. If the other nodes can return with their disks, wait for them instead.`
	return a.addYes(command)
}

type recoveredNamespace struct {
	client.RecoveredNamespace
	LostFiles []client.LostFile `json:"lost_files"`
	// LostFilesCut says that there may be more, since they are too many or could not be listed.
	LostFilesCut bool `json:"lost_files_cut,omitempty"`
}

func (r recoveredNamespace) countLost() string {
	switch files := count(len(r.LostFiles), "file"); {
	case !r.LostFilesCut:
		return files
	case len(r.LostFiles) > 0:
		return "at least " + files
	}
	return "not known yet"
}

func (a *app) recoverNamespace(ctx context.Context, c *client.Client, name string, options client.RecoverNamespaceOptions) error {
	if !a.yes {
		if err := a.confirm(ctx, "this gives up the replicas of "+name+" that do not answer, with any commits and snapshots that only they have"); err != nil {
			return err
		}
	}
	a.ownAdvice = "Its shards stay on the stores meanwhile."
	recovered, err := c.RecoverNamespace(ctx, name, options)
	if err != nil {
		return err
	}
	report := recoveredNamespace{RecoveredNamespace: recovered, LostFiles: []client.LostFile{}}
	for file, err := range c.ListLost(ctx, name) {
		if err != nil || len(report.LostFiles) == maxLostShown {
			report.LostFilesCut = true
			report.Notes = append(report.Notes, "the list of files that cannot be read is not complete; `varve lost "+name+"` has them all")
			break
		}
		report.LostFiles = append(report.LostFiles, file)
	}
	return a.print(report, func(p page) {
		if report.Backup != "" {
			p.line("recovered %s%s from its backup on %s", client.Scheme, name, report.Backup)
		} else {
			p.line("recovered %s%s from its replica on %s", client.Scheme, name, report.Survivor)
		}
		if r := report.Recovery; r != nil {
			p.line("kept: all up to version %d%s", r.LastVersion, formatResumed(*r, ", whose files are now version"))
			p.line("lost: %s", formatLoss(*r))
			p.line("ended: %s", count(r.EndedTransactions, "open transaction"))
		}
		for _, note := range report.Notes {
			p.line("note: %s", note)
		}
		if p.line("cannot be read: %s", report.countLost()); len(report.LostFiles) > 0 {
			describeLost(p, report.LostFiles)
		}
	})
}

func formatLoss(r client.Recovery) string {
	if r.Complete {
		return "nothing that was acknowledged"
	}
	loss := fmt.Sprintf("any commits, snapshots, removals, settings and writes to branches after version %d", r.LastVersion)
	if !r.LastCommitted.IsZero() {
		loss += ", of " + r.LastCommitted.Format(time.RFC3339)
	}
	if r.MissingEntries == 0 {
		return loss + "; it is not known whether there were any"
	}
	return fmt.Sprintf("%s; the log was longer by at least %d", loss, r.MissingEntries)
}

func (a *app) rootGroupCommand() *cobra.Command {
	var options client.RecoverRootOptions
	command := a.writing("recover", "Found the root group anew, after a majority of its replicas is gone for good", 0,
		func(ctx context.Context, c *client.Client, _ []string) error { return a.recoverRoot(ctx, c, options) })
	command.Long = `Found the root group anew from the newest map of the cluster that any node has, and give its old replicas up for good.
It is refused while a majority answers. It needs the cluster's token, and no access key. Start every node that can be started first.`
	// This lets a cluster that has lost most of its machines go on; no gain was measured. It is off because the silent nodes may be
	// the cluster, and this one cut off (journal 171). Turn it on only when they are known to be gone.
	command.Flags().BoolVar(&options.Force, "force", false, "go on though the silent nodes could run on behind a cut, or are most of those outside the root")
	tokenFile := addTokenFlag(command)
	command.PreRun = func(*cobra.Command, []string) {
		a.writes, a.asNode = true, func() (client.Config, error) {
			known, err := a.configWithKey()
			if err != nil {
				return known, err
			}
			config, err := configAsNode(command.Context(), *tokenFile, known.Endpoints...)
			config.ClusterID = known.ClusterID
			return config, err
		}
	}
	return parent("root", "Recover the root group, which has the members, the namespaces' names and the access keys", a.addYes(command))
}

func (a *app) recoverRoot(ctx context.Context, c *client.Client, options client.RecoverRootOptions) error {
	if !a.yes {
		if err := a.confirm(ctx, "this gives up the root's replicas that do not answer, with any change of namespaces, access keys or nodes that only they have"); err != nil {
			return err
		}
	}
	root, err := c.RecoverRoot(ctx, options)
	if err != nil {
		return err
	}
	return a.print(root, func(p page) {
		p.line("recovered the root group on %s", root.Survivor)
		p.line("kept: %s and %s", count(root.Namespaces, "namespace"), count(root.Keys, "access key"))
		if len(root.Silent) > 0 {
			p.line("lost: any change of namespaces, access keys or nodes that only these had heard of: %s", strings.Join(root.Silent, " "))
		}
		for _, note := range root.Notes {
			p.line("note: %s", note)
		}
	})
}

// formatResumed is empty for an unfinished mirror's recovery, which makes no version. The next number is then its source's.
func formatResumed(r client.Recovery, words string) string {
	if r.ResumedVersion == r.LastVersion+1 {
		return ""
	}
	return fmt.Sprint(words, " ", r.ResumedVersion)
}
