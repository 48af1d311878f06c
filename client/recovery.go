package client

import (
	"context"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// Recovery says how a namespace went on from one replica, after the loss of its majority.
type Recovery struct {
	// LastVersion is the survivor's, and ResumedVersion the one that the recovery made, with the same files. There is none between the two.
	LastVersion    uint64    `json:"last_version"`
	ResumedVersion uint64    `json:"resumed_version"`
	LastCommitted  time.Time `json:"last_committed,omitzero"`
	Time           time.Time `json:"time"`
	// Complete says that nothing was acknowledged which the survivor lacked. Otherwise anything after LastVersion may be lost.
	Complete bool `json:"complete"`
	// MissingEntries is how many more the lost log is known to have had. An entry may hold many commits, or none.
	MissingEntries    uint64 `json:"missing_entries"`
	EndedTransactions uint64 `json:"ended_transactions"`
}

func recoveriesOf(recoveries ...*varvepb.Recovery) (list []Recovery) {
	for _, r := range recoveries {
		one := Recovery{
			LastVersion: r.LastVersion, ResumedVersion: r.ResumedVersion, Time: time.UnixMilli(r.UnixMs).UTC(),
			Complete: r.Complete, MissingEntries: r.MissingEntries, EndedTransactions: r.EndedTransactions,
		}
		if r.LastVersionUnixMs != 0 {
			one.LastCommitted = time.UnixMilli(r.LastVersionUnixMs).UTC()
		}
		list = append(list, one)
	}
	return list
}

// RecoveredNamespace is the result of RecoverNamespace.
type RecoveredNamespace struct {
	// Recovery is nil if the namespace does not serve yet. GetNamespace has it later.
	*Recovery
	// Survivor is the node on which it went on: from that node's replica, or else from the backup on the store that Backup names.
	Survivor string   `json:"survivor"`
	Backup   string   `json:"backup"`
	Notes    []string `json:"notes"`
}

// RecoverNamespaceOptions are the options of RecoverNamespace.
type RecoverNamespaceOptions struct {
	// Force goes on although the newest backup may be out of reach or gone; no gain was measured. It is off because
	// snapshots could then be lost (journal 270). Turn it on only when the stores that the refusal names are gone for good too.
	Force bool
}

// RecoverNamespace has a namespace go on from the newest replica or backup that is left, and gives the others up for good. It is a Conflict
// while a majority answers. ListLost then has the files whose shards have gone.
func (c *Client) RecoverNamespace(ctx context.Context, name string, options RecoverNamespaceOptions) (RecoveredNamespace, error) {
	var out varvepb.RecoverNamespaceResponse
	if err := c.recoverGroup(ctx, "RecoverNamespace", &varvepb.RecoverNamespaceRequest{Name: name, Force: options.Force}, &out); err != nil {
		return RecoveredNamespace{}, err
	}
	recovered := RecoveredNamespace{Survivor: out.Survivor, Backup: out.Backup, Notes: orEmpty(out.Notes)}
	if out.Recovery != nil {
		recovered.Recovery = &recoveriesOf(out.Recovery)[0]
	}
	return recovered, nil
}

// RecoverRootOptions are the options of RecoverRoot.
type RecoverRootOptions struct {
	// Force goes on without an answer from most of the nodes outside the root, or where there are none.
	// A cluster that has lost most of its machines then goes on; no gain was measured. It is off because those may be the cluster, and
	// this node cut off (journal 171). Turn it on only when they are known to be gone.
	Force bool
}

// RecoveredRoot is the result of RecoverRoot.
type RecoveredRoot struct {
	// Survivor is the node on which the root began anew. A change that only the Silent nodes had heard of is lost.
	Survivor   string   `json:"survivor"`
	Silent     []string `json:"silent"`
	Namespaces int      `json:"namespaces"`
	Keys       int      `json:"keys"`
	Notes      []string `json:"notes"`
}

// RecoverRoot founds the root group anew, from the newest map that any node has. It is a Conflict while a majority answers.
// Like Init, it needs a Transport that holds the cluster's token.
func (c *Client) RecoverRoot(ctx context.Context, options RecoverRootOptions) (RecoveredRoot, error) {
	var out varvepb.RecoverRootResponse
	if err := c.recoverGroup(ctx, "RecoverRoot", &varvepb.RecoverRootRequest{Force: options.Force}, &out); err != nil {
		return RecoveredRoot{}, err
	}
	return RecoveredRoot{out.Survivor, orEmpty(out.Silent), int(out.Namespaces), int(out.Keys), orEmpty(out.Notes)}, nil
}

// recoverGroup tries no other node once one may be at work, since that could be on the other side of a cut.
func (c *Client) recoverGroup(ctx context.Context, method string, in request, out reply) error {
	attempt := c.patiently(ctx, method, in, out)
	f, _ := c.anywhere().run(ctx, func(gateway route) *failure {
		f := attempt(gateway)
		if f != nil && f.doubt && !f.err.Settled {
			f.err = errs.From(unknown(f.err, "look at `varve status`, and repeat it if need be"), Unknown)
			f.err.Settled, f.answered = true, true
		}
		return f
	})
	if f == nil {
		return nil
	}
	return f.err
}
