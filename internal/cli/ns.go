package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

func (a *app) nsCommand() *cobra.Command {
	return parent("ns", "Create, describe, change and delete namespaces",
		a.nsCreateCommand(),
		a.reading("ls", "List the namespaces, with what each stores", 0, a.listNamespaces),
		a.reading("show NAME", "Describe a namespace", 1, inNamespace(a.showNamespace)),
		a.nsSetCommand(),
		a.nsRecoverCommand(),
		a.addYes(a.writing("rm NAME", "Delete a namespace with all its versions; one with snapshots or transactions is refused", 1, inNamespace(a.removeNamespace))),
	)
}

// inNamespace is an action whose first argument is a namespace. `run` finds its bare name there.
func inNamespace(run action) action {
	return func(ctx context.Context, c *client.Client, args []string) (err error) {
		args[0], err = parseNamespace(args[0])
		if err != nil {
			return err
		}
		return run(ctx, c, args)
	}
}

func addSettingsFlags(command *cobra.Command, s *client.Settings) {
	flags := command.Flags()
	flags.StringVar(&s.Protection, "protection", "", "auto (at first), replicated or erasure")
	flags.Var(valueFlag("N", &s.Copies, positive[uint32](parseNumber)), "copies", "how many copies replicated stands for (at first 3)")
	flags.Var(valueFlag("D+P", &s.Stripe, parseStripe), "stripe", "the data and parity shards that erasure stands for (at first 6+3)")
	flags.Var(optionalFlag("N", &s.KeepVersions, parseNumber), "keep-versions", "keep at least this many versions")
	flags.Var(optionalFlag("DURATION", &s.KeepFor, parseDuration), "keep-for",
		"keep each version at least this long (10m if --keep-versions alone turns expiry on); with both limits 0, nothing expires")
	flags.Var(optionalFlag("DURATION", &s.KeepHourly, parseDuration), "keep-hourly", "beyond those limits, keep the last version of each hour (UTC) this long")
	flags.Var(optionalFlag("DURATION", &s.KeepDaily, parseDuration), "keep-daily", "beyond those limits, keep the last version of each day (UTC) this long")
	// Forgetting keys bounds the rows that they take; the saving was not measured. It is off because a retry that comes
	// after its key is forgotten is applied again (no journal entry weighs this; 10 says what a key compares). Set it where
	// jobs make keys without end, to well above their latest retry.
	flags.Var(optionalFlag("DURATION", &s.KeepKeysFor, parseDuration), "keep-keys-for", "remember each idempotency key this long; 0 (at first) means for ever")
	flags.Var(valueFlag("SIZE", &s.MaxStagedBytes, positive[uint64](parseSize)), "max-staged", "the cap on what is uploaded and not yet committed (at first 16GiB)")
	// A hard cap bounds at every moment what failed jobs can leave. It is off because no version could then be larger (journal 215).
	// Turn it on where no job should be that large.
	flags.VarPF(optionalFlag("BOOL", &s.Protected, strconv.ParseBool), "protected", "",
		"only its admins make versions, and writers use branches; =false ends that").NoOptDefVal = "true"
	flags.VarPF(optionalFlag("BOOL", &s.HardCap, strconv.ParseBool), "hard-cap", "",
		"stop even a job that is still being written at the cap (at first only if --max-staged is lowered)").NoOptDefVal = "true"
	// A quota keeps one lab from filling the cluster. It is off because no size suits every namespace (journal 183). Set it
	// wherever several share a cluster.
	flags.Var(optionalFlag("SIZE", &s.QuotaBytes, parseQuota), "quota", "the most that may be stored and staged, or none (at first); only the cluster's admin can change it")
}

// parseQuota refuses 0, which could mean no limit as well as no room.
func parseQuota(text string) (uint64, error) {
	if text == "none" {
		return 0, nil
	}
	bytes, err := positive[uint64](parseSize)(text)
	if err != nil {
		return 0, errors.New("write none, or a number above 0 of bytes, KiB, MiB, GiB or TiB, such as 50TiB")
	}
	return bytes, nil
}

func formatQuota(bytes uint64) string {
	if bytes == 0 {
		return "none"
	}
	return formatBytes(bytes)
}

func (a *app) nsCreateCommand() *cobra.Command {
	var options client.CreateOptions
	var public bool
	command := a.writing("create NAME", "Create a namespace", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			options.Settings = withDefaultKeepFor(options.Settings, client.Settings{})
			ns, err := c.CreateNamespace(ctx, args[0], options)
			if err != nil {
				return err
			}
			ns.Public = public
			if public {
				created := client.WithSameNamespaces(ctx, fmt.Sprint(ns.Name, "=", ns.ID))
				if err := c.SetPublic(created, ns.Name, true); err != nil {
					return partly(err, "the namespace was created, but may not be public")
				}
			}
			return a.print(shown(ns), func(p page) {
				p.line("created %s%s: %s", client.Scheme, ns.Name, formatProtection(ns.Settings))
				for _, note := range ns.Notes {
					p.line("note: %s", note)
				}
			})
		}))
	addSettingsFlags(command, &options.Settings)
	flags := command.Flags()
	// This lets a paper's readers fetch without a key; nothing was measured. It is off because it opens the whole namespace
	// to anyone (journal 49). Turn it on for data that is published.
	flags.BoolVar(&public, "public", false, publicHelp)
	// This spares a wait of two hours. It is off because a job that is late or run again could meet the new namespace
	// (journal 102). Turn it on to make a scratch namespace anew.
	flags.BoolVar(&options.Reuse, "reuse", false, "take a name that still rests after a deletion; S3 cannot write there until the rest is over")
	flags.Var(valueFlag("N", &options.Replicas, positive[uint32](parseNumber)), "replicas", "replicas of its metadata: 3 (the default) or 5")
	flags.Var(valueFlag("SIZE", &options.BlockSize, positive[uint32](parseSize)), "block-size", "the largest block (default 64MiB); it cannot be changed later")
	return command
}

func (a *app) nsSetCommand() *cobra.Command {
	var settings client.Settings
	var public *bool
	command := a.writing("set NAME", "Change a namespace's settings", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			if settings == (client.Settings{}) && public == nil {
				return invalid("no setting was given; see `varve ns set --help`")
			}
			agreed, seen, err := a.settleRetention(ctx, c, args[0], settings)
			if err != nil {
				return err
			}
			ns, err := updateNamespace(ctx, c, args[0], agreed, seen, public)
			if err != nil {
				return err
			}
			return a.print(shown(ns), func(p page) { describeNamespace(p, ns) })
		}))
	addSettingsFlags(command, &settings)
	command.Flags().VarPF(optionalFlag("BOOL", &public, strconv.ParseBool), "public", "", publicHelp).NoOptDefVal = "true"
	return a.addYes(command)
}

const publicHelp = "let anyone read it, history included, without a key; --public=false ends that"

// updateNamespace makes up to two changes: who may read is for the root to say, and the settings for the namespace.
func updateNamespace(ctx context.Context, c *client.Client, name string, settings client.Settings, seen *client.Settings, public *bool) (client.Namespace, error) {
	if public == nil {
		return c.UpdateNamespaceIf(ctx, name, settings, seen)
	}
	err := c.SetPublic(ctx, name, *public)
	if err != nil {
		return client.Namespace{}, err
	}
	var ns client.Namespace
	if settings == (client.Settings{}) {
		ns, err = c.GetNamespace(ctx, name)
	} else {
		ns, err = c.UpdateNamespaceIf(ctx, name, settings, seen)
	}
	if err != nil {
		return ns, partly(err, "--public was set, and then this failed")
	}
	ns.Public = *public
	return ns, nil
}

// partly reports the failure of a command's second step, whose own code would say that nothing was applied.
func partly(err error, what string) error {
	return errs.New(errs.Unknown, "%s: %s; `varve ns set` is safe to repeat", what, messageOf(err))
}

func (a *app) listNamespaces(ctx context.Context, c *client.Client, _ []string) error {
	entries, err := c.ListUsage(ctx)
	if err != nil {
		return err
	}
	return a.print(entries, func(p page) {
		p.line("NAME\tSTORED\tQUOTA\tLIVE\tHISTORY\tSNAPSHOTS\tSTAGED\tREPLICAS")
		for _, entry := range entries {
			p.line("%s\t%s\t%s", entry.Name, formatUsage(entry.Usage), strings.Join(entry.Replicas, " "))
		}
	})
}

func formatUsage(u *client.Usage) string {
	if u == nil {
		return "?\t?\t?\t?\t?\t?"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s", formatBytes(u.StoredBytes), formatQuota(u.QuotaBytes), formatBytes(u.LiveBytes),
		formatBytes(u.HistoricalBytes), u.Snapshots, formatBytes(u.StagedBytes))
}

func (a *app) showNamespace(ctx context.Context, c *client.Client, args []string) error {
	ns, err := c.GetNamespace(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(shown(ns), func(p page) { describeNamespace(p, ns) })
}

func (a *app) removeNamespace(ctx context.Context, c *client.Client, args []string) error {
	agreed, err := a.confirmRemoval(ctx, c, args[0])
	if err != nil {
		return err
	}
	remove := c.DeleteEmptyNamespace
	if agreed {
		remove = c.DeleteNamespace
	}
	if err := remove(ctx, args[0]); err != nil {
		return err
	}
	return a.print(map[string]string{"deleted": args[0]}, func(p page) { p.line("deleted %s%s", client.Scheme, args[0]) })
}

// shownNamespace also has the head's bytes under a name that matches those of the other kinds.
type shownNamespace struct {
	client.Namespace
	LiveBytes uint64 `json:"live_bytes"`
}

func shown(ns client.Namespace) shownNamespace { return shownNamespace{ns, ns.Bytes} }

func describeNamespace(p page, ns client.Namespace) {
	p.line("name\t%s", ns.Name)
	p.line("head\tversion %d: %s", ns.Head, count(ns.Files, "file"))
	if protected := ns.Settings.Protected; protected != nil && *protected {
		p.line("protected\tonly its admins make versions")
	}
	if ns.Mirror != nil {
		p.line("mirror\tof %s; it takes no writes until it is promoted; %s", printable(ns.Mirror.Source), describeFollowing(ns.Mirror.Following))
	}
	p.line("replicas\t%s (led by %s)", strings.Join(ns.Replicas, " "), ns.Leader)
	p.line("protection\t%s", formatProtection(ns.Settings))
	p.line("block size\t%s", formatBytes(ns.Settings.BlockSize))
	if ns.Public {
		p.line("public\tanyone may read it")
	}
	p.line("keeps\t%s", formatRetention(ns.Settings))
	if keys := ns.Settings.KeepKeysFor; keys != nil && *keys > 0 {
		p.line("keeps keys\tfor %v", *keys)
	}
	p.line("retained\tversions %d to %d, %s, %s", ns.Oldest, ns.Head, count(ns.Snapshots, "snapshot"), count(ns.Transactions, "open transaction"))
	if ns.ThinnedVersions > 0 {
		p.line("\tand %s before those, each the last of its hour or day", count(ns.ThinnedVersions, "version"))
	}
	for _, r := range ns.Recoveries {
		p.line("recovered\tfrom version %d%s, at %s; lost %s", r.LastVersion, formatResumed(r, " as"), r.Time.Format(time.RFC3339), formatLoss(r))
	}
	if ns.Branches > 0 {
		p.line("branches\t%d", ns.Branches)
	}
	p.line("live\t%s", formatBytes(ns.Bytes))
	p.line("historical\t%s", formatBytes(ns.HistoricalBytes))
	p.line("staged\t%s of at most %s", formatBytes(ns.StagedBytes-ns.UncappedBytes), formatBytes(ns.Settings.MaxStagedBytes))
	if ns.UncappedBytes > 0 {
		p.line("\tand %s in jobs that have gone beyond that", formatBytes(ns.UncappedBytes))
	}
	p.line("reclaimable\t%s", formatBytes(ns.ReclaimableBytes))
	p.line("stored\t%s of distinct blocks, in %s of shards", formatBytes(ns.StoredBytes), formatBytes(ns.RawBytes))
	if quota := ns.Settings.QuotaBytes; quota != nil {
		p.line("quota\t%s", formatQuota(*quota))
	}
	for _, note := range ns.Notes {
		p.line("note\t%s", note)
	}
}

func formatProtection(s client.Settings) string {
	return fmt.Sprintf("%s (copies %dx, stripe %d+%d)", s.Protection, s.Copies, s.Stripe.Data, s.Stripe.Parity)
}

func formatRetention(s client.Settings) string {
	var limits []string
	if s.KeepVersions != nil && *s.KeepVersions > 0 {
		limits = append(limits, "the last "+count(*s.KeepVersions, "version"))
	}
	if s.KeepFor != nil && *s.KeepFor > 0 {
		limits = append(limits, "every version of the last "+s.KeepFor.String())
	}
	if s.Expire() && orZero(s.KeepHourly) > 0 {
		limits = append(limits, "each hour's last for "+formatDays(*s.KeepHourly))
	}
	if s.Expire() && orZero(s.KeepDaily) > 0 {
		limits = append(limits, "each day's last for "+formatDays(*s.KeepDaily))
	}
	return cmp.Or(strings.Join(limits, ", and "), "every version")
}
