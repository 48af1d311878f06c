package commit

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/poison"
	"github.com/tidewater-imaging/varve/internal/base/stages"
	"github.com/tidewater-imaging/varve/internal/base/transport"
	"github.com/tidewater-imaging/varve/internal/gateway/admit"
	"github.com/tidewater-imaging/varve/internal/gateway/bind"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/route"
	"github.com/tidewater-imaging/varve/internal/storage/leases"
	"github.com/tidewater-imaging/varve/internal/storage/packs"
	"github.com/tidewater-imaging/varve/internal/upkeep/confirm"
)

const defaultTransactionLife = time.Hour

// Config is what a pipeline needs. The times are those of gateway.Config, but LeaseLife has no default.
type Config struct {
	Net        *transport.Net
	Meta       *route.Client
	Packs      *packs.Packs
	Namespaces *bind.Namespaces
	Limits     *admit.Limits
	Records    *admit.Records
	Log        *slog.Logger
	// Spool and Cores are those of upload.Uploader.
	Spool *upload.Spool
	Cores int

	LeaseLife, TransactionLife, Beat time.Duration
}

// Pipeline takes a gateway's writes to their namespaces' logs, by the stages in pipeline.go.
type Pipeline struct {
	// OnWritten may be set before the first publish. It is told of the files of each that has succeeded and may heal a lost one,
	// before that is answered. It must not keep the list.
	OnWritten func(namespace string, files []Written)

	net        *transport.Net
	meta       *route.Client
	packs      *packs.Packs
	namespaces *bind.Namespaces
	limits     *admit.Limits
	records    *admit.Records
	leases     *leases.Keeper
	uploads    upload.Uploader
	asker      confirm.Asker
	readings   readings
	batches    batcher
	released   poison.Pool // of empty publishes

	transactionLife, readingTimeout, longestSilence time.Duration
	// askedAgain, if set, is called between the verification and the next attempt of a write whose source has changed. It is for tests.
	askedAgain func()
	// clocks has a *clock for each namespace's ID.
	clocks sync.Map
}

// New starts a pipeline. From then on the fresh queries of c.Namespaces leave with its batches.
func New(c Config) *Pipeline {
	pl := &Pipeline{
		net:             c.Net,
		meta:            c.Meta,
		packs:           c.Packs,
		namespaces:      c.Namespaces,
		limits:          c.Limits,
		records:         c.Records,
		leases:          leases.NewKeeper(c.Meta, c.LeaseLife, c.Log),
		asker:           confirm.Asker{Meta: c.Meta, Packs: c.Packs},
		readings:        readings{open: map[readingKey]*reading{}},
		transactionLife: cmp.Or(c.TransactionLife, defaultTransactionLife),
		readingTimeout:  bind.ProgressTimeout,
		longestSilence:  longestSilence,
	}
	pl.batches = batcher{pl: pl, usual: cmp.Or(c.Beat, DefaultBeat), strain: c.Net.Strain}
	pl.uploads = upload.Uploader{Limits: c.Limits, Packs: c.Packs, Leases: pl.leases, Spool: c.Spool, Cores: c.Cores, Busy: pl.batches.busy}
	return pl
}

// Close stops renewing leases. Their leaders end them.
func (pl *Pipeline) Close() { pl.leases.Close() }

// noteSince counts a stage that ends now, for so many publishes.
func (pl *Pipeline) noteSince(stage stages.Stage, began time.Time, publishes int) {
	pl.records.Stages.NoteEach(stage, time.Since(began), publishes)
}
