package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-imaging/varve/client"
)

// wholeWatchers follow the whole namespace. Each of the others follows one of the folders that hold files.
const wholeWatchers = 10

const beginAtOnce = 50

// watch gives each watcher a client, and so a connection, of its own.
func (s source) watch(measuring context.Context, count int) error {
	folders, err := s.folders(measuring)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(measuring)
	delays := make([][]time.Duration, count)
	var begun sync.WaitGroup
	for i := range count {
		of := client.Address{Namespace: s.name}
		if i >= wholeWatchers {
			of.Path = folders[i%len(folders)]
		}
		begun.Add(1)
		group.Go(func() (err error) {
			hasBegun := sync.OnceFunc(begun.Done)
			defer hasBegun()
			delays[i], err = s.watchOne(ctx, of, hasBegun)
			return err
		})
		if i%beginAtOnce == 0 {
			begun.Wait()
		}
	}
	begun.Wait()
	fmt.Println("ready")
	<-ctx.Done()
	err = group.Wait()
	all := slices.Concat(delays...)
	slices.Sort(all)
	if len(all) > 0 {
		fmt.Printf("%d watchers of %d folders were given %d versions, from the leader's stamp: p50 %v, p99 %v, at most %v\n", count, len(folders), len(all),
			all[len(all)/2].Round(time.Millisecond), all[len(all)*99/100].Round(time.Millisecond), all[len(all)-1].Round(time.Millisecond))
	}
	return err
}

// watchOne fails for a version that comes twice or out of order, or that a watcher of the whole namespace misses.
func (s source) watchOne(ctx context.Context, of client.Address, begun func()) (delays []time.Duration, _ error) {
	c, err := client.New(s.config)
	if err != nil {
		return nil, err
	}
	var last uint64
	reached := func(version uint64) { last = version; begun() }
	for version, err := range c.Watch(ctx, of, client.WatchOptions{OnReached: reached}) {
		switch {
		case ctx.Err() != nil:
			return delays, nil
		case err != nil:
			return delays, err
		case version.Version <= last || of.Path == "" && version.Version != last+1:
			return delays, fmt.Errorf("a watcher of %s was given version %d after %d", of, version.Version, last)
		}
		last, delays = version.Version, append(delays, time.Since(version.Time))
	}
	return delays, nil
}

func (s source) folders(ctx context.Context) (folders []string, _ error) {
	for file, err := range s.Files(ctx, client.Address{Namespace: s.name}, client.ListOptions{Recursive: true, Limit: 10_000}) {
		if err != nil {
			return nil, err
		}
		folder, _ := path.Split(file.Path)
		folders = append(folders, folder)
	}
	if len(folders) == 0 {
		return nil, errors.New("the namespace has no files")
	}
	return slices.Compact(folders), nil
}
