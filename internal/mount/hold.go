package mount

import (
	"context"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/background"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

const (
	// holdLife is how long the version stays held for a mount that is cut off, or has been killed.
	holdLife   = 10 * time.Minute
	renewEvery = holdLife / 20
	// holdTimeout outlasts an election. An older version can be read without a majority, and is then mounted without a hold.
	holdTimeout = 5 * time.Second
)

// pin settles which version is shown, and keeps that from expiring. It holds one even if nothing expires yet, since a mount
// may outlast a change of the settings.
func (m *Mount) pin() error {
	c, asked := m.config.Client, m.config.Folder
	changing, err := c.MayChange(m.ctx, asked)
	if err != nil {
		return err
	} else if changing {
		return errs.New(errs.Invalid, "%s is a branch or a transaction, whose files may change; mount a version or a snapshot", asked.Ref)
	}
	ref, _ := names.ParseRef(asked.Ref)
	isSnapshot := ref.Snapshot != "" && ref.Back == 0
	m.at = asked
	var hold *client.Transaction
	var holdErr error
	if !isSnapshot {
		hold, holdErr = m.takeHold()
	}
	if hold != nil {
		m.at = asked.Pin(hold.Base)
	}
	page, err := c.List(m.ctx, m.at, client.ListOptions{Recursive: true, Limit: 1})
	for err == nil && len(page.Files) == 0 && len(page.Next) > 0 {
		page, err = c.List(m.ctx, m.at.Pin(page.At), client.ListOptions{Recursive: true, Limit: 1, From: page.Next})
	}
	if err == nil {
		err = checkShowable(asked, page)
	}
	if err != nil {
		m.release(hold)
		return err
	}
	m.at, m.Version = m.at.Pin(page.At), page.At
	if holdErr != nil {
		m.config.Log.Printf("version %d is not held, so it may expire while it is mounted: %v", m.Version, holdErr)
	}
	if !isSnapshot {
		m.holding.Go(func() { m.keepHold(hold) })
	}
	return nil
}

// checkShowable is given the first page of a folder's listing. A mount cannot tell who lists it, so it shows nothing above the folder
// of a folder's snapshot: `rsync --delete` would take all that lies beside that folder for deleted.
func checkShowable(asked client.Address, page client.Page) error {
	switch {
	case !strings.HasPrefix(asked.Path, page.Folder):
		return errs.New(errs.Invalid, "%s is a snapshot of only one folder, and would pass for a tree that has nothing else; mount %q",
			asked.Ref, asked.WithPath(page.Folder))
	case len(page.Files) == 0 && asked.Path != "":
		return errs.New(errs.NotFound, "there is no file under %s", asked)
	}
	return nil
}

func (m *Mount) takeHold() (*client.Transaction, error) {
	ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
	defer cancel()
	return m.config.Client.Begin(ctx, m.at.Namespace, client.BeginOptions{TTL: holdLife, ReadOnly: true, Ref: m.at.Ref, Author: m.config.Author})
}

// keepHold takes another if there is none, or it has ended, as when the machine has slept.
func (m *Mount) keepHold(hold *client.Transaction) {
	for background.Sleep(m.ctx, renewEvery); m.ctx.Err() == nil; background.Sleep(m.ctx, renewEvery) {
		if hold != nil {
			_, err := hold.Renew(m.ctx)
			if code := client.Code(err); code != client.NotFound && code != client.Invalid {
				continue
			}
		}
		hold, _ = m.takeHold() // If the version has gone, its readers are told.
	}
	m.release(hold)
}

func (m *Mount) release(hold *client.Transaction) {
	if hold != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(m.ctx), holdTimeout)
		defer cancel()
		_ = hold.Abort(ctx) // Otherwise it expires.
	}
}
