package endtoend

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

// leisurelyJob rests before each request, so that the door parks its connection.
type leisurelyJob struct {
	*client.Client
	number int
	// writers has the path of each version that any job was told of.
	writers *sync.Map
}

func rest() { time.Sleep(25 * time.Millisecond) }

func contentAt(path string) []byte {
	return scene.Content(path, 1+int(scene.Seeded(path).Uint64()%20_000))
}

// publish may leave before the answer. Its file must then be absent, or whole and its own.
func (j leisurelyJob) publish(ctx context.Context, step int, leaves bool) error {
	path, timeout := fmt.Sprint(j.number, "/", step), time.Minute
	if leaves {
		timeout = rand.N(20 * time.Millisecond)
	}
	rest()
	waiting, leave := context.WithTimeout(ctx, timeout)
	defer leave()
	put := client.Put(path, client.Bytes(contentAt(path))).IfAbsent()
	outcome, err := j.Publish(waiting, "tiles", []client.Change{put}, client.PublishOptions{})
	if err != nil && !leaves {
		return err
	}
	rest()
	data, info, readErr := j.Read(ctx, client.Address{Namespace: "tiles", Path: path}, client.ReadOptions{})
	if err != nil && client.Code(readErr) == client.NotFound {
		return nil
	}
	if readErr != nil || !bytes.Equal(data, contentAt(path)) || err == nil && info.Version != outcome.Version {
		return fmt.Errorf("%s was told %+v, and reads as %+v: %w", path, outcome, info, readErr)
	}
	if other, taken := j.writers.LoadOrStore(info.Version, path); taken {
		return fmt.Errorf("%s and %s both made version %d", path, other, info.Version)
	}
	return nil
}

func TestJobsThatLeaveSpoilNoNeighboursRequestAndARevokedKeyEndsOnParkedConnections(t *testing.T) {
	const crowd, steps, leavesEvery = 64, 40, 5
	s := scene.New(t, 4, client.Settings{})
	key := newKey(t, s.C, "lab", client.KeyOptions{Admin: true})
	var jobs []leisurelyJob
	var running errgroup.Group
	var writers sync.Map
	for number := range crowd {
		j := leisurelyJob{s.ClientWith(client.Config{Endpoints: s.Endpoints(s.Gateway), AccessKey: key.AccessKey, SecretKey: key.SecretKey}), number, &writers}
		jobs = append(jobs, j)
		running.Go(func() (err error) {
			for step := 1; step <= steps && err == nil; step++ {
				err = j.publish(t.Context(), step, number%2 == 1 && step%leavesEvery == 0)
			}
			return err
		})
	}
	must(t, running.Wait())

	must(t, s.C.RevokeKey(t.Context(), "lab"))
	for _, j := range jobs {
		if err := j.publish(t.Context(), 0, false); client.Code(err) != client.Denied {
			t.Errorf("job %d published with a revoked key: %v", j.number, err)
		}
	}
	s.Varve("audit", "tiles").OK(t)
}
