package etcd

import (
	"context"
	"io"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/lab/target"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// transaction is a commit in etcd's terms.
type transaction struct {
	conditions []clientv3.Cmp
	writes     []clientv3.Op
	// lookups tell the loser of a conflict what is there now.
	lookups []clientv3.Op
}

func (t *transaction) require(key, comparison string, revision int64) {
	t.conditions = append(t.conditions, clientv3.Compare(clientv3.ModRevision(key), comparison, revision))
	t.lookups = append(t.lookups, clientv3.OpGet(key, clientv3.WithKeysOnly()))
}

func (c *conn) Commit(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	if commit.Bytes() > maxSendBytes {
		return target.Outcome{}, target.ErrCannot
	}
	if commit.Changes[0].From != "" {
		return c.copy(ctx, commit)
	}
	var t transaction
	for i := range commit.Changes {
		change := &commit.Changes[i]
		key := fileKey(commit.Namespace, change.Path)
		if change.IfVersion != nil {
			t.require(key, "=", int64(*change.IfVersion))
		}
		if change.Delete {
			t.writes = append(t.writes, clientv3.OpDelete(key))
			continue
		}
		value := make([]byte, 1+len(change.Label)+int(change.Size))
		value[0] = byte(copy(value[1:], change.Label))
		if _, err := io.ReadFull(change.Open(), value[1+len(change.Label):]); err != nil {
			return target.Outcome{}, errs.New(errs.Invalid, "cannot read %s: %v", change.Path, err)
		}
		t.writes = append(t.writes, clientv3.OpPut(key, string(value)))
	}
	return c.send(ctx, commit, t)
}

// copy reads the sources, and writes them on the condition that they are unchanged, until that succeeds.
func (c *conn) copy(ctx context.Context, commit *target.Commit) (target.Outcome, error) {
	reads := make([]clientv3.Op, len(commit.Changes))
	for i, change := range commit.Changes {
		reads[i] = clientv3.OpGet(fileKey(commit.Namespace, change.From))
	}
	for {
		sources, err := c.client.Txn(ctx).Then(reads...).Commit()
		if err != nil {
			return target.Outcome{}, translate(err)
		}
		var t transaction
		for i, change := range commit.Changes {
			var revision int64
			for _, kv := range sources.Responses[i].GetResponseRange().GetKvs() {
				revision = kv.ModRevision
				t.writes = append(t.writes, clientv3.OpPut(fileKey(commit.Namespace, change.Path), string(kv.Value)))
			}
			t.require(fileKey(commit.Namespace, change.From), "=", revision)
		}
		if len(t.writes) == 0 {
			return target.Outcome{}, errs.New(errs.NotFound, "there is nothing to copy")
		}
		if outcome, err := c.send(ctx, commit, t); !errs.Is(err, errs.Conflict) {
			return outcome, err
		}
	}
}

func (c *conn) send(ctx context.Context, commit *target.Commit, t transaction) (target.Outcome, error) {
	if commit.IfHead != nil {
		t.require(headKey(commit.Namespace), "<", int64(*commit.IfHead)+1)
	}
	if c.trackHeads {
		t.writes = append(t.writes, clientv3.OpPut(headKey(commit.Namespace), ""))
	}
	usedKey := commit.Namespace + "/k/" + commit.Key
	if commit.Key != "" {
		t.require(usedKey, "=", 0)
		t.writes = append(t.writes, clientv3.OpPut(usedKey, ""))
	}
	reply, err := c.client.Txn(ctx).If(t.conditions...).Then(t.writes...).Else(t.lookups...).Commit()
	if err != nil {
		return target.Outcome{}, translate(err)
	}
	if !reply.Succeeded {
		return lost(commit.Namespace, usedKey, t.lookups, reply)
	}
	deleted := func(r *etcdserverpb.ResponseOp) bool { return r.GetResponseDeleteRange().GetDeleted() > 0 }
	if commit.Changes[0].Delete && !slices.ContainsFunc(reply.Responses, deleted) {
		return target.Outcome{}, errs.New(errs.NotFound, "there is nothing to delete")
	}
	return target.Outcome{Version: uint64(reply.Header.Revision)}, nil
}

// lost explains a transaction whose conditions were false: as a replay if its key has been used, or else as a conflict.
func lost(namespace, usedKey string, lookups []clientv3.Op, reply *clientv3.TxnResponse) (target.Outcome, error) {
	conflict := errs.New(errs.Conflict, "a condition failed")
	conflict.Head = uint64(reply.Header.Revision)
	for i, lookup := range lookups {
		var revision uint64
		for _, kv := range reply.Responses[i].GetResponseRange().GetKvs() {
			revision = uint64(kv.ModRevision)
		}
		key := string(lookup.KeyBytes())
		if key == usedKey && revision != 0 {
			return target.Outcome{Version: revision, Replayed: true}, nil
		}
		if path, ok := strings.CutPrefix(key, fileKey(namespace, "")); ok {
			conflict.Paths = append(conflict.Paths, &varvepb.PathVersion{Path: path, Version: revision})
		}
	}
	return target.Outcome{}, conflict
}
