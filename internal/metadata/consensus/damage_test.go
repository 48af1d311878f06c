package consensus

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/metadata/tables/disktest"
)

// newHealingCluster has group 1 on three nodes, with several segments of log and all rows flushed.
func newHealingCluster(t *testing.T, config Config) *cluster {
	config.Heal = true
	c := newCluster(t, 3, config)
	c.config.MustExist = true
	c.found(1, 1, 2, 3)
	c.commit(1, 40, 4<<10)
	c.verify(1, 1, 2, 3)
	for n := 1; n <= 3; n++ {
		must(t, c.host(n).db.Flush(t.Context()))
	}
	return c
}

// files returns the paths in a folder whose names hold the text, in order.
func (c *cluster) files(n int, dir, text string) (paths []string) {
	names, err := c.nodes[n].fs.List(dir)
	must(c.t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.Contains(name, text) {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

func (c *cluster) newest(n int, dir, text string) string {
	paths := c.files(n, dir, text)
	return paths[len(paths)-1]
}

func (c *cluster) contents(n int, path string) []byte {
	f, err := c.nodes[n].fs.Open(path)
	must(c.t, err)
	defer f.Close()
	data, err := io.ReadAll(f)
	must(c.t, err)
	return data
}

func (c *cluster) overwrite(n int, path string, offset int, data []byte) {
	f, err := c.nodes[n].fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(c.t, err)
	_, err = f.WriteAt(data, int64(offset))
	must(c.t, err)
	must(c.t, f.Close())
}

// flip changes one bit, early enough to be in what any of these files holds.
func (c *cluster) flip(n int, path string) {
	const offset = 20
	c.overwrite(n, path, offset, []byte{c.contents(n, path)[offset] ^ 4})
}

func (c *cluster) cut(n int, path string) {
	data := c.contents(n, path)
	f, err := c.nodes[n].fs.Create(path, vfs.WriteCategoryUnspecified)
	must(c.t, err)
	_, err = f.Write(data[:min(len(data)/2, 60)])
	must(c.t, err)
	must(c.t, f.Close())
}

// rejoin has a blank host forget its replica, and gives the group another there.
func (c *cluster) rejoin(n int) {
	c.t.Helper()
	h, next := c.host(n), id(n)+1
	if !h.Soundness().Blank || !errs.Is(c.foundOn(n, 1, 1, 2, 3), errs.Unavailable) || !errs.Is(h.Join(1, id(n)), errs.Unavailable) {
		c.t.Fatalf("node %d is not blank, or makes replicas while it is: %+v", n, h.Soundness())
	}
	lostEarly := h.Lost(1, id(n), true)
	must(c.t, h.Forget(map[uint64]ReplicaID{1: id(n)}))
	if lostEarly || !h.Lost(1, id(n), false) {
		c.t.Fatal("the replica must count as lost once it is forgotten, and no sooner")
	}
	c.crash(n, 0, nil)
	c.start(n)
	must(c.t, c.foundOn(n, 1, 1, 2, 3))
	must(c.t, c.host(n).Join(1, id(n)))
	if _, hosted := c.host(n).Status(1); hosted || len(c.files(n, "/meta", asidePrefix)) != 1 {
		c.t.Fatal("an old ID was taken up again, or the damaged files were not kept")
	}
	c.replace(n, next)
	must(c.t, c.host(n).RemoveAside())
	if left := c.files(n, "/meta", asidePrefix); len(left) > 0 {
		c.t.Fatal(left)
	}
}

func (c *cluster) replace(n int, next ReplicaID) {
	c.t.Helper()
	c.change((*Host).Remove, 1, id(n))
	must(c.t, c.host(n).Drop(1))
	must(c.t, c.host(n).Join(1, next))
	c.change((*Host).AddLearner, 1, next)
	c.change((*Host).Promote, 1, next)
	c.commit(1, 5, 0)
	c.verify(1, 1, 2, 3)
}

func TestDamageFoundAtTheStartIsSetAside(t *testing.T) {
	t.Parallel()
	remove := func(c *cluster, paths ...string) {
		for _, path := range paths {
			must(c.t, c.nodes[3].fs.Remove(path))
		}
	}
	for name, harm := range map[string]func(*cluster){
		"a bit of the oldest segment": func(c *cluster) { c.flip(3, c.files(3, "/meta/log", ".log")[0]) },
		"a segment cut short":         func(c *cluster) { c.cut(3, c.newest(3, "/meta/log", ".log")) },
		"the last segment gone":       func(c *cluster) { remove(c, c.newest(3, "/meta/log", ".log")) },
		"the last frame gone whole": func(c *cluster) {
			path := c.newest(3, "/meta/log", ".log")
			data := c.contents(3, path)
			last := bytes.LastIndex(data, data[:8]) // Each frame begins with the segment's salt.
			c.overwrite(3, path, last, make([]byte, len(data)-last))
		},
		"a bit of a table":       func(c *cluster) { c.flip(3, c.files(3, "/meta/tables", ".sst")[0]) },
		"a table cut short":      func(c *cluster) { c.cut(3, c.newest(3, "/meta/tables", ".sst")) },
		"a table gone":           func(c *cluster) { remove(c, c.newest(3, "/meta/tables", ".sst")) },
		"a bit of the manifest":  func(c *cluster) { c.flip(3, c.manifest(3)) },
		"the manifest cut short": func(c *cluster) { c.cut(3, c.manifest(3)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newHealingCluster(t, Config{})
			c.stop(3)
			harm(c)
			c.start(3)
			c.crash(3, 0, nil)
			c.start(3)
			c.rejoin(3)
		})
	}
}

func (c *cluster) manifest(n int) string {
	paths := slices.DeleteFunc(c.files(n, "/meta/tables", "MANIFEST-"), func(path string) bool { return strings.Contains(path, "marker") })
	return paths[len(paths)-1]
}

func TestPowerLossWhileSettingAsideNeverRevivesAnID(t *testing.T) {
	c := newHealingCluster(t, Config{})
	c.stop(3)
	c.cut(3, c.newest(3, "/meta/log", ".log"))
	c.nodes[3].fs = c.nodes[3].fs.PowerLoss(100, 0) // It makes the damage durable.
	disk, images := c.nodes[3].fs, make(chan *disktest.FS, 1000)
	disk.SetHook(func(op disktest.Op, path string) error {
		if op == disktest.Rename || op == disktest.Sync && !strings.Contains(path, "/tables") {
			images <- disk.PowerLoss(100*(len(images)%2), 0)
		}
		return nil
	})
	c.start(3)
	must(t, c.host(3).Forget(map[uint64]ReplicaID{1: id(3)}))
	c.stop(3)
	for len(images) > 0 {
		c.nodes[3].fs = <-images
		c.start(3)
		_, _ = c.foundOn(3, 1, 1, 2, 3), c.host(3).Join(1, id(3))
		if _, hosted := c.host(3).Status(1); hosted {
			t.Fatal("the replica began again, empty")
		}
		c.stop(3)
	}
}

func TestUnmountedVolumeIsNotDamage(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"/meta/log", "/meta/tables"} {
		t.Run(folder[6:], func(t *testing.T) {
			c := newHealingCluster(t, Config{})
			c.stop(3)
			disk := c.nodes[3].fs
			must(t, disk.Rename(folder, "/elsewhere"))
			for range 2 {
				if _, err := c.open(3); !errs.Is(err, errs.Damaged) {
					t.Fatal(err)
				}
			}
			must(t, disk.Rename("/elsewhere", folder))
			c.start(3)
			c.verify(1, 1, 2, 3)
		})
	}
}

func TestFailedSyncIsNotDamage(t *testing.T) {
	c := newHealingCluster(t, Config{})
	c.nodes[3].fs.SetHook(func(op disktest.Op, _ string) error {
		if op == disktest.Sync {
			return syscall.EIO
		}
		return nil
	})
	c.commit(1, 5, 0)
	c.awaitStopped(3, 1, "disk has failed")
	if s := c.host(3).Soundness(); s.Failure == nil || s.Damage != nil {
		t.Fatalf("%+v", s)
	}
	c.crash(3, 0, nil)
	c.start(3)
	c.verify(1, 1, 2, 3)
}

func TestScrubRetiresADamagedSegmentAndLosesNoReplica(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster){
		"a bit of the oldest":  func(c *cluster) { c.flip(3, c.files(3, "/meta/log", ".log")[0]) },
		"a bit of the newest":  func(c *cluster) { c.flip(3, c.newest(3, "/meta/log", ".log")) },
		"the newest cut short": func(c *cluster) { c.cut(3, c.newest(3, "/meta/log", ".log")) },
		"the newest gone":      func(c *cluster) { must(c.t, c.nodes[3].fs.Remove(c.newest(3, "/meta/log", ".log"))) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newHealingCluster(t, Config{})
			harm(c)
			must(t, c.host(3).scrubLog(func(int64) error { return nil }))
			c.commit(1, 40, 4<<10)
			c.crash(3, 0, nil)
			c.start(3)
			c.verify(1, 1, 2, 3)
		})
	}
}

func TestScrubFindsDamageThatNoOneGroupOwns(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster){
		"a bit of the host's table": func(c *cluster) { c.flip(3, c.files(3, "/meta/tables", ".sst")[0]) },
		"a bit of the manifest":     func(c *cluster) { c.flip(3, c.manifest(3)) },
		"the manifest cut short":    func(c *cluster) { c.cut(3, c.manifest(3)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newHealingCluster(t, Config{CompareEvery: testCompareEvery})
			harm(c)
			c.eventually("the damage is found", func() bool { return c.host(3).Soundness().Damage != nil })
			c.verify(1, 1, 2, 3)
			must(t, c.host(3).SetAside())
			c.stop(3)
			c.start(3)
			c.rejoin(3)
		})
	}
}

func TestDamagedTableOfOneGroupCostsOnlyItsReplica(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*cluster, int, string){"a bit": (*cluster).flip, "cut short": (*cluster).cut} {
		t.Run(name, func(t *testing.T) {
			c := newHealingCluster(t, Config{CompareEvery: testCompareEvery})
			c.found(2, 1, 2, 3)
			harm(c, 3, c.newest(3, "/meta/tables", ".sst"))
			c.awaitStopped(3, 1, "damaged")
			c.commit(2, 5, 0)
			c.replace(3, id(3)+1)
			scrubs := c.host(3).Soundness().Scrubs
			c.eventually("two more scrubs", func() bool { return c.host(3).Soundness().Scrubs > scrubs+1 })
			if s := c.host(3).Soundness(); s.Damage != nil || s.DamagedFiles != 1 {
				t.Fatalf("%+v", s)
			}
			c.verify(1, 1, 2, 3)
			c.verify(2, 1, 2, 3)
		})
	}
}
