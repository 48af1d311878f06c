package s3

import (
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/doors/access"
	"github.com/tidewater-imaging/varve/proto/clusterpb"
	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// region is what clients are told if they ask. They may sign for any.
const region = "us-east-1"

func (r *request) listBuckets() error {
	limit, err := utils.ParseMaxLimiter(r.query.Get("max-buckets"), utils.LimiterTypeMaxBuckets)
	if err != nil {
		return err
	}
	all, err := r.gateway.ListNamespaces(r.ctx, &varvepb.ListNamespacesRequest{})
	if err != nil {
		return err
	}
	result := s3response.ListAllMyBucketsResult{Prefix: r.query.Get("prefix")}
	result.Owner.ID, result.Owner.DisplayName = r.caller.Name(), r.caller.Name()
	listed := &result.Buckets.Bucket
	for _, name := range r.bucketsAmong(all.Namespaces) {
		if !strings.HasPrefix(name, result.Prefix) || name <= r.query.Get("continuation-token") {
			continue
		}
		if len(*listed) == int(limit) {
			result.ContinuationToken = (*listed)[limit-1].Name
			break
		}
		*listed = append(*listed, s3response.ListAllMyBucketsEntry{Name: name, BucketRegion: region, CreationDate: time.Unix(0, 0)})
	}
	return r.reply(result)
}

// checkBucket returns nil if there is such a bucket.
func (r *request) checkBucket(l location) error {
	// Any question would do, and this one has a short answer.
	_, err := r.gateway.Reads.ListObjects(r.ctx, l.namespace, l.ref, &pb.ListObjects{Prefix: "/"})
	return err
}

func (r *request) headBucket() error {
	r.w.Header().Set("X-Amz-Bucket-Region", region)
	return r.checkBucket(r.location)
}

// createBucket succeeds for one that is there, as S3's first region does. Tools such as rclone create it before each upload, so
// that takes no more right than the upload.
func (r *request) createBucket() error {
	var configuration struct {
		LocationConstraint string
		Others             []element `xml:",any"`
	}
	if err := r.readXML(&configuration); err != nil {
		return err
	}
	if len(configuration.Others) > 0 {
		return notImplemented("a bucket's %.80s", configuration.Others[0].XMLName.Local)
	}
	if absent := r.checkBucket(r.location); r.ref != "" || !errs.Is(absent, errs.NotFound) {
		return absent
	}
	if err := r.caller.May(r.ctx, access.Admin, r.namespace); err != nil {
		return err
	}
	// A late attempt cannot bring a deleted bucket back, since its name rests.
	_, err := r.gateway.CreateNamespace(r.ctx, &varvepb.CreateNamespaceRequest{Name: r.namespace})
	switch {
	case !errs.Is(err, errs.Conflict):
		return err
	case r.checkBucket(r.location) == nil:
		return nil // Another request was first.
	case r.gateway.Namespaces.NameRests(r.namespace):
		return err // This is OperationAborted, as at S3. Tools take the other code for success.
	}
	return refusal(http.StatusConflict, "BucketAlreadyExists", "%s", errs.From(err, "").Message)
}

func (r *request) deleteBucket() error {
	if r.ref != "" {
		return notImplemented("ending a transaction or a branch; use `varve txn` or `varve branch`")
	}
	err := r.gateway.DeleteBucket(r.ctx, r.namespace, r.bucketCall(), r.turn())
	r.final = errs.Is(err, errs.Conflict) || errs.Is(err, errs.NotFound)
	switch {
	case errs.Is(err, errs.Conflict):
		return refusal(http.StatusConflict, "BucketNotEmpty", "%s. `varve ns rm` deletes a bucket with its history", errs.From(err, "").Message)
	case (err == nil || r.final) && r.sharesIDs() && r.requestName() != nil && r.nameIsTaken():
		return errWhoseCall()
	}
	return r.noContent(err)
}

// bucketCall is nil if the request has no ID.
func (r *request) bucketCall() *clusterpb.BindCall {
	call := &clusterpb.BindCall{Call: r.requestName(), Name: r.namespace}
	if call.Call == nil {
		return nil
	}
	return call
}

// nameIsTaken is true too if that cannot be told.
func (r *request) nameIsTaken() bool {
	r.keepTo(0)
	return !errs.Is(r.checkBucket(r.location), errs.NotFound)
}

func (r *request) noContent(err error) error {
	if err == nil {
		r.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (r *request) describeBucket(document any) error {
	if err := r.checkBucket(r.location); err != nil {
		return err
	}
	return r.reply(document)
}

func (r *request) getLocation() error { return r.describeBucket(s3response.LocationConstraint{}) }

func (r *request) getVersioning() error {
	return r.describeBucket(s3response.GetBucketVersioningOutput{Status: new(types.BucketVersioningStatusEnabled)})
}

// putVersioning agrees to what is so already.
func (r *request) putVersioning() error {
	var configuration struct{ Status, MfaDelete string }
	switch err := r.readXML(&configuration); {
	case err != nil:
		return err
	case configuration.Status == "Suspended" || configuration.MfaDelete == "Enabled":
		return notImplemented("suspending versions, or MFA; how long versions are kept is set by `varve ns set`")
	case configuration.Status != "Enabled":
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return r.checkBucket(r.location)
}
