package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

func (a *app) auditCommand() *cobra.Command {
	var options client.AuditOptions
	auditor := func(c *client.Client) auditFunc {
		return func(ctx context.Context, namespace string) (client.Audit, error) {
			return c.AuditWith(ctx, namespace, options)
		}
	}
	command := a.reading("audit NS", "Recount a namespace and compare it with the disks; exits 0 only if it is clean", 1,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			audit, err := auditor(c)(ctx, args[0])
			if err != nil {
				return err
			}
			if !audit.Clean {
				a.status = exitStatus(client.Damaged)
			}
			return a.print(audit, func(p page) { describeAudit(p, audit) })
		}))
	command.Long = `Recount a namespace's references, and compare its rows with the disks in both directions. It changes nothing,
and may take minutes. Garbage that is not yet collected is reported, and is no fault. Faults make it exit 8.`
	var all bool
	jobs := uint32(defaultAuditJobs)
	command.Use = "audit NS | --all"
	command.Flags().BoolVar(&options.Resume, "resume", false, "go on with an audit that was interrupted in the last six hours, at the version that it began with")
	command.Flags().BoolVar(&options.Quick, "quick", false, "go by the stores' listings of their folders, which finds shards that have gone but not spoiled ones")
	command.Flags().BoolVar(&all, "all", false, "audit every namespace")
	command.Flags().Var(valueFlag("N", &jobs, positive[uint32](parseNumber)), "jobs", "with --all, how many at a time (default 8)")
	one := command.RunE
	command.Args = func(command *cobra.Command, args []string) error {
		if all {
			return cobra.ExactArgs(0)(command, args)
		}
		return cobra.ExactArgs(1)(command, args)
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		if !all {
			return one(command, args)
		}
		return a.act(command.Context(), nil, func(ctx context.Context, c *client.Client, _ []string) error {
			return a.auditAll(ctx, c, auditor(c), int(jobs))
		})
	}
	return command
}

const defaultAuditJobs = 8

type auditFunc func(ctx context.Context, namespace string) (client.Audit, error)

// namedAudit is one namespace's part of an audit of all. One that could not be made is not clean.
type namedAudit struct {
	Namespace string `json:"namespace"`
	client.Audit
	Error string `json:"error,omitempty"`
}

func (a *app) auditAll(ctx context.Context, c *client.Client, auditOne auditFunc, jobs int) error {
	namespaces, err := c.ListNamespaces(ctx)
	if err != nil {
		return err
	}
	audits := make([]namedAudit, len(namespaces))
	tell := a.auditTeller(len(namespaces))
	var work errgroup.Group
	work.SetLimit(jobs)
	for i, ns := range namespaces {
		work.Go(func() error {
			audit, err := auditOne(ctx, ns.Name)
			// A leader runs few audits at once, and those ahead may well be this command's own.
			for tries := 1; client.Code(err) == client.Overloaded && tries < len(namespaces); tries++ {
				audit, err = auditOne(ctx, ns.Name)
			}
			if audits[i] = (namedAudit{Namespace: ns.Name, Audit: audit}); err != nil {
				audits[i].Error = err.Error()
			}
			tell(audits[i])
			return err
		})
	}
	if err := work.Wait(); err != nil {
		a.status = exitStatus(client.Code(err))
	}
	if slices.ContainsFunc(audits, func(n namedAudit) bool { return n.Error == "" && !n.Clean }) {
		a.status = exitStatus(client.Damaged)
	}
	return a.print(audits, func(p page) { describeAudits(p, audits) })
}

// auditTeller says how each audit has ended, since all of a large cluster's take long and may be interrupted.
func (a *app) auditTeller(all int) func(namedAudit) {
	var mu sync.Mutex
	ended := 0
	return func(n namedAudit) {
		if a.json {
			return
		}
		outcome := "NOT clean"
		if n.Error != "" {
			outcome = "not audited"
		} else if n.Clean {
			outcome = "clean"
		}
		mu.Lock()
		defer mu.Unlock()
		ended++
		_, _ = fmt.Fprintf(a.stderr, "%d of %d: %s is %s\n", ended, all, n.Namespace, outcome)
	}
}

func describeAudits(p page, audits []namedAudit) {
	var clean, blocks, shards, missing uint64
	for _, n := range audits {
		blocks, shards, missing = blocks+n.Blocks, shards+n.Shards, missing+n.MissingShards
		switch {
		case n.Error != "":
			p.line("%s\tnot audited: %s", n.Namespace, printable(n.Error))
		case n.Clean:
			clean++
		default:
			p.line("%s\tNOT clean: %s", n.Namespace, count(n.FaultCount, "fault"))
		}
		for _, fault := range n.Faults {
			p.line("  fault\t%s", printable(fault))
		}
	}
	p.line("clean\t%d of %s", clean, count(uint64(len(audits)), "namespace"))
	p.line("counted\t%s, %s, %d missing", count(blocks, "block"), count(shards, "shard"), missing)
}

func describeAudit(p page, audit client.Audit) {
	if audit.Clean {
		p.line("audit\tclean")
	} else {
		p.line("audit\tNOT clean: %s", count(audit.FaultCount, "fault"))
	}
	for _, fault := range audit.Faults {
		p.line("  fault\t%s", printable(fault))
	}
	p.line("counted\t%s, %s, %s, at version %d", count(audit.Files, "file"), count(audit.Blocks, "block"), count(audit.Packs, "pack"), audit.Head)
	p.line("shards\t%d (%s), %d missing", audit.Shards, formatBytes(audit.ShardBytes), audit.MissingShards)
	p.line("garbage\t%s (%s)", count(audit.GarbageShards, "shard"), formatBytes(audit.GarbageBytes))
	for _, note := range audit.Notes {
		p.line("note\t%s", printable(note))
	}
}
