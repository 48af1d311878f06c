// Package cli owns the commands of the varve binary: their flags, what they print and how they exit.
// It reaches a cluster only through the public client. With --json, standard output holds one JSON value,
// be it the result or the error; progress goes to standard error, and only if that is a terminal.
package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/build"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/cli/dev"
)

// app is one run of the command line.
type app struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	json, yes  bool
	timeout    time.Duration
	retryFor   time.Duration
	configFile string
	endpoints  []string
	// namespaceIDs are each NAME=ID.
	namespaceIDs []string
	// asNode, if set, makes the client's config: it is for the commands that need the token, and no key.
	asNode func() (client.Config, error)

	// config is kept once it has been read, since its file may be a pipe.
	config *client.Config

	// stop is closed by a signal, or once the --timeout has passed. `cancel` releases its timer.
	stop   <-chan struct{}
	cancel func()
	// started is set once the arguments have been accepted, so that any error before it is bad usage.
	started bool
	// writes is set if the command would change the cluster, so that its errors say whether it did.
	writes bool
	// interrupted is set if a signal has ended the command, for which the cluster is not to blame.
	interrupted bool
	// afterInterrupt replaces the advice at a signal, once the command has done something that stands.
	afterInterrupt string
	// resumable replaces all advice, once the command has done a part of its work that a repeat goes on from.
	resumable string
	// onContest is the advice for a commit that has lost on some paths.
	onContest string
	// rawOutput is set once a file's bytes are on standard output, where an error must then not follow.
	rawOutput bool
	// ownAdvice replaces the usual advice on damage, for a command that asks no cluster.
	ownAdvice string
	// status is the exit status of a command whose result, though no error, is bad news.
	status int
}

// Run runs the command that args name, and returns its exit status.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{stdin: stdin, stdout: stdout, stderr: stderr, stop: ctx.Done(), cancel: func() {}}
	defer func() { a.cancel() }()
	root := a.rootCommand()
	root.SetArgs(append([]string{}, args...))
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return a.status
	}
	if !a.started {
		// Parsing may have stopped before it reached --json.
		a.json = a.json || slices.Contains(args, "--json")
		err = invalid("%s; see `%s --help`", messageOf(err), command.CommandPath())
	}
	a.interrupted = ctx.Err() != nil
	return a.report(err)
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "varve",
		Short:         "A replicated object store in which every namespace is a versioned, transactional tree",
		Long:          "Varve is a replicated object store in which every namespace is a versioned, transactional tree.\n\n" + addressHelp,
		Version:       build.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.BoolVar(&a.json, "json", false, "print the result, or the error, as JSON")
	flags.DurationVar(&a.timeout, "timeout", 0, "give up after this long in all (default: no limit)")
	flags.DurationVar(&a.retryFor, "retry-for", 15*time.Second, "keep retrying for this long while nothing makes progress")
	flags.StringVar(&a.configFile, "config", "", "`FILE` with the cluster's endpoints and your key (default: $VARVE_CONFIG, or a default place); for serve, with the node's settings")
	flags.StringSliceVar(&a.endpoints, "endpoint", nil, "`URL` of a gateway, instead of the config's; may be repeated")
	flags.StringSliceVar(&a.namespaceIDs, "namespace-id", nil, "`NAME=ID` of the very namespace that is meant, and no other of its name")

	addGroup(root, "Files:", a.putCommand(), a.syncCommand(), a.getCommand(), a.catCommand(), a.lsCommand(), a.statCommand(), a.duCommand(),
		a.rmCommand(), a.cpCommand(), a.mvCommand(), a.verifyCommand(), a.mountCommand())
	addGroup(root, "Versions:", a.logCommand(), a.watchCommand(), a.diffCommand(), a.rollbackCommand(), a.revertCommand(), a.txnCommand(), a.branchCommand(), a.snapshotCommand())
	addGroup(root, "Namespaces:", a.nsCommand(), a.mirrorCommand(), a.auditCommand(), a.lostCommand())
	addGroup(root, "Access:", a.keyCommand(), a.shareCommand(), a.publicCommand(), a.tokenCommand(), a.configCommand())
	addGroup(root, "Clusters:", a.devCommand(), a.serveCommand(), a.initCommand(), a.statusCommand(), a.nodeCommand(), a.rootGroupCommand(), a.upgradeCommand(), a.versionCommand())
	a.addCompletions(root)
	return root
}

const addressHelp = `Addresses:
  varve://tiles/a/b.tif                the newest version
  varve://tiles@v42/a/b.tif            version 42
  varve://tiles@~1/a/b.tif             one version before the newest
  varve://tiles@2027-06-01/a/b.tif     as it was at the end of that day, in UTC
  varve://tiles@paper-2027/a/b.tif     a named snapshot
  varve://tiles@txn-8f3ak2q7/a/b.tif   inside an open transaction`

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// parent returns a command that only holds others. Left alone, cobra would take a misspelt child for success.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return errors.New("a subcommand is needed") },
	}
	command.AddCommand(children...)
	return command
}

// action is the body of a command that speaks to a cluster.
type action func(ctx context.Context, c *client.Client, args []string) error

// reading returns a command that changes nothing, and takes so many arguments.
func (a *app) reading(use, short string, args int, run action) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(args),
		RunE: func(command *cobra.Command, args []string) error { return a.act(command.Context(), args, run) },
	}
}

// writing returns a command that changes the cluster.
func (a *app) writing(use, short string, args int, run action) *cobra.Command {
	command := a.reading(use, short, args, run)
	command.PreRun = func(*cobra.Command, []string) { a.writes = true }
	return command
}

// limit applies the --timeout, to the printing of an error too.
func (a *app) limit(ctx context.Context) context.Context {
	if a.timeout > 0 {
		ctx, a.cancel = context.WithTimeoutCause(ctx, a.timeout, errors.New("the --timeout has passed"))
		a.stop = ctx.Done()
	}
	return ctx
}

func (a *app) act(ctx context.Context, args []string, run action) error {
	a.started = true
	if a.timeout < 0 || a.retryFor < 0 {
		return invalid("--timeout and --retry-for cannot be negative")
	}
	ctx = a.limit(ctx)
	if a.asNode == nil && len(a.endpoints) == 0 && a.findConfigFile() == "" {
		dev.Await(ctx, defaultDevDir())
	}
	config, err := unlessStopped(ctx, a.clientConfig)
	if err != nil {
		return err
	}
	a.config = &config
	c, err := a.connect(a.retryFor)
	if err != nil {
		return err
	}
	defer c.Close()
	return run(client.WithSameNamespaces(ctx, a.namespaceIDs...), c, args)
}

func (a *app) connect(retryFor time.Duration) (*client.Client, error) {
	config, err := a.clientConfig()
	if err != nil {
		return nil, err
	}
	config.RetryBudget = max(retryFor, time.Nanosecond) // To the client, 0 means its default.
	return client.New(config)
}

// defaultDevDir does not depend on the working directory, so that commands run anywhere find `varve dev`.
func defaultDevDir() string {
	if dir := os.Getenv("XDG_DATA_HOME"); dir != "" {
		return filepath.Join(dir, "varve", "dev")
	}
	if home, err := os.UserHomeDir(); err == nil {
		return filepath.Join(home, ".local", "share", "varve", "dev")
	}
	return "varve-dev"
}

func invalid(format string, args ...any) error { return errs.New(errs.Invalid, format, args...) }
