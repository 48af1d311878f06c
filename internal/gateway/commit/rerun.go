package commit

import (
	"strings"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/gateway/upload"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace"
	"github.com/tidewater-imaging/varve/internal/metadata/namespace/requests"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// rerun is a publish whose idempotency key has succeeded already. Its first run may have taken the room that its bytes would need,
// so they are only hashed, and nothing goes to the stores or the log.
type rerun struct {
	requests.Rerun
	key        string
	blockBytes int
}

// LookUp may come before the first Add, with the idempotency key that Commit will be given.
func (p *Publish) LookUp(key string) error {
	if key == "" || p.to.Transaction != "" {
		return nil
	}
	if err := namespace.CheckOptions(&varvepb.CommitOptions{IdempotencyKey: key}); err != nil {
		return err
	}
	found, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Op: &pb.Query_FindCall{FindCall: &pb.FindCall{IdempotencyKey: key}}})
	if err != nil || found.Call == nil {
		return err
	}
	described, err := p.pl.namespaces.Ask(p.ctx, p.ns, &pb.Query{Op: &pb.Query_Describe{Describe: &pb.Describe{}}})
	if err == nil {
		p.rerun = &rerun{requests.Rerun{Used: found.Call}, key, int(described.Description.GetSettings().GetBlockSize())}
	}
	return err
}

func (r *rerun) add(change *pb.Change, content upload.Content) (err error) {
	if content != nil {
		change.Blocks, err = upload.NewDescriber(content, r.blockBytes).Blocks(change.Change.Path)
	}
	r.Add(change)
	return err
}

func (r *rerun) answer(options *varvepb.CommitOptions) (*varvepb.Outcome, error) {
	if options.GetIdempotencyKey() != r.key {
		return nil, errs.New(errs.Invalid, "the commit lacks the idempotency key that its request began with; nothing was applied")
	}
	result := r.Result(options)
	if result.Error != nil {
		return nil, explainUsedKey(result.Error)
	}
	return result.Outcome, nil
}

// explainUsedKey adds to the log's refusal of a used key, whose text cannot change since replicas compare it. One job can ask for other
// changes in its second run, as when its client has been upgraded in between. With a new key it would be applied twice.
func explainUsedKey(refusal *errs.Error) *errs.Error {
	if refusal.Code != errs.Invalid || !strings.HasSuffix(refusal.Message, "with other paths or contents; use a new key") {
		return refusal
	}
	explained := refusal.CloneVT()
	explained.Message += " only if this is another job. If it is the same job, that is done"
	return explained
}
