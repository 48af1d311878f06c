package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-imaging/varve/internal/backup"
)

// backupFolder lies in the store's, and so on its disk.
const backupFolder = "backup"

func (n *node) backupEvery() time.Duration {
	if n.NoBackup {
		return 0
	}
	return backup.DefaultEvery
}

func (n *node) startKeeper(r *running) {
	if n.store != nil {
		r.keeper = backup.Keep(backup.KeeperConfig{
			FS: owingFS{n.storeFS, n}, Dir: n.FS.PathJoin(n.Dir, storeFolder, backupFolder), ReserveBytes: n.ReserveBytes,
			Every: backup.DefaultEvery, ScrubEvery: min(n.CompareEvery, n.ScrubEvery), Net: r.parts.Net, Maps: r.parts.Maps, Log: n.Log,
		})
		n.onClose(r.keeper.Close)
	}
}

func (r *running) backupFigures() backup.Figures {
	if r == nil || r.server == nil {
		return backup.Figures{}
	}
	return r.server.BackupFigures()
}

func backupMetrics(current func() *running) []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_backup_lag_seconds", Help: "How far the backups of the namespaces that this node leads are behind, beyond the usual second.",
		}, func() float64 { return current().backupFigures().Lag.Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_namespaces_without_backup", Help: "Namespaces that this node leads, and that have a replica on every store.",
		}, func() float64 { return float64(current().backupFigures().Without) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "varve_backup_sent_bytes_total", Help: "Bytes of entries and rows that this node has sent to be backed up.",
		}, func() float64 { return float64(current().backupFigures().SentBytes) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "varve_backup_bytes", Help: "The size of the backups on this node's store.",
		}, func() float64 {
			if r := current(); r != nil && r.keeper != nil {
				return float64(r.keeper.Bytes())
			}
			return 0
		}),
	}
}
