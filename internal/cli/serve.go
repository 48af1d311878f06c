package cli

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/internal/base/trust"
	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/internal/node"
)

// oneCoreBeat gives up 3 ms of the median for a quarter of the messages, which on one core make the tail (journal 89).
const oneCoreBeat = 12 * time.Millisecond

func (a *app) serveCommand() *cobra.Command {
	var config node.Config
	var token trust.SavedToken
	var level slog.Level
	var processors uint16
	var logJSON bool
	command := &cobra.Command{
		Use:   "serve --dir DIR --listen ADDR | --config FILE",
		Short: "Run one node, until it is interrupted",
		Long:  "Run one node. A new node waits until it is founded by `varve init`, or has joined a cluster through --join.\n\n" + settingsHelp,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			a.started = true
			a.ownAdvice = "This is about this node's directory. `varve status` shows how the cluster fares without it."
			config.Log = a.logger(level, logJSON || a.json)
			runtime.GOMAXPROCS(int(processors)) // 0 changes nothing.
			if config.Beat == 0 && min(runtime.GOMAXPROCS(0), runtime.NumCPU()) == 1 {
				config.Beat = oneCoreBeat
			}
			return runNode(command.Context(), config, token)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Dir, "dir", "", "`DIR` that holds all of the node's data")
	flags.StringVar(&config.Listen, "listen", "", "`ADDR` (host:port) for clients, other nodes and metrics")
	flags.StringVar(&config.Advertise, "advertise", "", "`ADDR` at which others reach this node, if not the one it listens on")
	flags.StringSliceVar(&config.Join, "join", nil, "`ADDR` of a member of the cluster; a list with commas, or repeated")
	flags.StringVar(&config.Name, "name", "", "the node's name, unique in the cluster (default: its address)")
	flags.StringVar(&config.Zone, "zone", "", "the zone, such as a rack, whose nodes may fail together")
	flags.StringVar(&config.Machine, "machine", "", "a name that the nodes on one machine's disks share (default: a machine of its own)")
	flags.StringSliceVar(&config.Roles, "roles", nil, "`ROLES` out of gateway,store,meta (default all)")
	// This lets a cluster of under ten stores create namespaces that name no protection; no gain was measured. It is off
	// because a small cluster cannot be told from one that is still forming, whose namespaces would stay weak (journal 46).
	// Set it on a cluster that is meant to stay small.
	flags.IntVar(&config.SmallCluster, "small-cluster", 0, "make the protection that is suggested for `N` stores the default of new namespaces")
	// This lets a cluster of one or two meta nodes serve after a restart. It is off because a restart cannot be told from an
	// image of the time before the cluster grew, so with it the metadata never gets a second voter (journal 116). Set it on
	// every meta node of a cluster that has under three, and take it away to grow.
	flags.BoolVar(&config.SingleVoter, "single-voter", false, "for a cluster of one or two meta nodes: keep the metadata on one voter, which serves alone after a restart")
	flags.DurationVar(&config.DownAfter, "down-after", 0, "how long a node may be silent before it is marked down (default 10s)")
	flags.DurationVar(&config.Beat, "beat", 0, "how long a gateway gathers small commits at a high rate, less with cores to spare and more under overload; give every node the same (default 8ms, or 12ms on one core)")
	flags.DurationVar(&config.QueueDelay, "queue-delay", 0, "the mean delay at which an overloaded namespace's commits are held; that begins once it has stood at four times this (default 30ms)")
	flags.DurationVar(&config.LeaseLife, "lease-life", 0, "how long a lease lasts without renewal (default 1m)")
	flags.DurationVar(&config.TransactionLife, "txn-ttl", 0, "how long a transaction may idle, unless it is begun with --ttl (default 1h)")
	flags.DurationVar(&config.ForecastOver, "forecast-over", 0, "the time whose growth tells when the disks will be full; a warning needs a sixth of it (default 1h)")
	flags.DurationVar(&config.TrustFor, "trust-for", 0, "how long a node that is cut off goes by the access keys that it knows (default 1h)")
	flags.DurationVar(&config.TrashFor, "trash-for", 0, "how long an erased shard rests in the trash, unless the space is needed (default 1h)")
	flags.DurationVar(&config.NameRest, "name-rest", 0, "how long a deleted namespace's name rests, which must be longer than any S3 client retries (default 2h)")
	flags.DurationVar(&config.RepairAfter, "repair-after", 0, "how long a node may be down before its shards are rebuilt (default 10m)")
	flags.DurationVar(&config.ReplaceAfter, "replace-after", 0, "how long a node may be down before its small replicas are replaced, and must be up to get its share; from 1m on, large ones wait up to 10m (default 1m)")
	flags.DurationVar(&config.MergeAfter, "merge-after", 0, "how old small stripes are at least before they are merged into large ones (default 1h)")
	flags.DurationVar(&config.RecodeAfter, "recode-after", 0, "how long small blocks stay copies before they are re-coded (default 10m)")
	flags.DurationVar(&config.ScrubEvery, "scrub-every", 0, "how often every shard, and every row of a large namespace, is read and checked (default 336h)")
	flags.DurationVar(&config.CompareEvery, "compare-every", 0, "how often replicas compare digests, and logs and tables are scrubbed (default 6h)")
	flags.Var(valueFlag("SIZE", &config.RepairBytesPerSecond, parseSize), "repair-budget", "bytes a second that this store may move for repair (default 64MiB)")
	flags.DurationVar(&config.Tick, "tick", 0, "Raft's tick; an election starts after 10 to 20 (default 50ms)")
	flags.Var(valueFlag("SIZE", &config.ReserveBytes, parseSize), "reserve-bytes", "refuse shards when the disk has less free than this (default 1GiB)")
	flags.Var(valueFlag("SIZE", &config.GatewayMemoryBytes, parseSize), "gateway-memory", "memory for blocks in flight (default 576MiB)")
	flags.Var(valueFlag("SIZE", &config.TableMemoryBytes, parseSize), "table-memory", "memory for the namespaces' rows (default: by the machine; 1.75GiB of 4GiB, 3.3GiB of 128GiB)")
	flags.Var(valueFlag("SIZE", &config.MaxLogBytes, parseSize), "max-log-bytes", "bound on the shared Raft log (default 256MiB)")
	flags.Var(valueFlag("SIZE", &config.KeptLogBytes, parseSize), "kept-log-bytes",
		"more log that is kept for replicas that are away, while the disk has room (default 16GiB, or none if --max-log-bytes is given)")
	// With twelve nodes on 32 cores, 4 each cut the p99 of commits from 905 to 172 ms and their CPU from 1,969 to 1,768 µs,
	// in single runs (journal 66). It is off because a node that has its machine to itself should use all of it. Set it
	// where several share one, as `varve dev` does.
	flags.Uint16Var(&processors, "processors", 0, "run on at most `N` cores at a time, for a node that shares its machine (default all)")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "`LEVEL`: debug, info, warn or error")
	flags.Var(valueFlag("FORMAT", &logJSON, parseLogFormat), "log-format", "text or json, on standard error (default text)")
	settleSecurity := addSecurityFlags(command, &config, &token)
	command.PreRunE = func(*cobra.Command, []string) error {
		if err := applySettings(command.LocalNonPersistentFlags(), a.configFile); err != nil {
			return err
		}
		if config.Dir == "" || config.Listen == "" {
			return errors.New("--dir and --listen are needed")
		}
		if min(config.DownAfter, config.LeaseLife, config.TransactionLife, config.TrashFor, config.Tick) < 0 {
			return errors.New("a duration cannot be negative")
		}
		return settleSecurity()
	}
	return command
}

func parseLogFormat(text string) (isJSON bool, err error) {
	if text != "text" && text != "json" {
		return false, errors.New("it must be text or json")
	}
	return text == "json", nil
}

func (a *app) logger(level slog.Level, asJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if asJSON {
		return slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}

func (a *app) devCommand() *cobra.Command {
	var config dev.Config
	command := &cobra.Command{
		Use:   "dev [flags] [-- SERVE_FLAGS]",
		Short: "Run a local cluster in four zones, a process for each node, until Ctrl-C",
		Long: `Run a local cluster. Once it is ready, DIR/cluster.json is its config, and lists each node's pid and command.
A node that dies is not restarted. Started again on the same DIR, it brings back the same cluster.
Arguments after -- are given to every node's "varve serve".`,
		Args: func(command *cobra.Command, args []string) error {
			if len(args) > 0 && command.ArgsLenAtDash() != 0 {
				return errors.New("arguments for the nodes go after --")
			}
			if flags := command.Flags(); flags.Changed("nodes") && config.Nodes == 0 || flags.Changed("port") && config.Port == 0 {
				return errors.New("--nodes and --port cannot be 0")
			}
			return nil
		},
		RunE: func(command *cobra.Command, args []string) (err error) {
			a.started = true
			config.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			config.ServeArgs, config.Out = args, a.narration()
			return dev.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.Nodes, "nodes", 0, "how many nodes a new cluster has (default 12)")
	flags.IntVar(&config.Port, "port", 0, "the first node's port in a new cluster; the others follow it (default 9400)")
	flags.StringVar(&config.Dir, "dir", defaultDevDir(), "`DIR` for the nodes' data and logs")
	return command
}

// narration is where text for people goes, which under --json is not standard output.
func (a *app) narration() io.Writer {
	if a.json {
		return a.stderr
	}
	return a.stdout
}
