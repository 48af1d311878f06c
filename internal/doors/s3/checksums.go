package s3

import (
	"encoding/xml"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

func hashType(algorithm string) utils.HashType { return utils.HashType(strings.ToLower(algorithm)) }

// isChecksum tells a header that gives a checksum from those that say which is wanted.
func isChecksum(header string) bool {
	name, found := strings.CutPrefix(header, checksumPrefix)
	return found && name != "Algorithm" && name != "Type" && name != "Mode"
}

// givenChecksum returns the checksum among the request's headers. It may name an algorithm and give no value.
func (r *request) givenChecksum() (algorithm, checksum string, err error) {
	given, err := utils.ParseCalculatedChecksumHeaders(r.view)
	for algorithm, checksum := range given {
		return string(algorithm), checksum, err
	}
	if err != nil {
		return "", "", err
	}
	algorithm = strings.ToUpper(r.Header.Get("X-Amz-Sdk-Checksum-Algorithm"))
	return algorithm, "", utils.IsChecksumAlgorithmValid(types.ChecksumAlgorithm(algorithm))
}

func checksumType(o *pb.Object) string {
	switch {
	case o.Checksum == "":
		return ""
	case strings.Contains(o.Checksum, "-"):
		return string(types.ChecksumTypeComposite)
	}
	return string(types.ChecksumTypeFullObject)
}

// setChecksum gives the checksum of an object, or of one of its parts.
func (r *request) setChecksum(o *pb.Object, checksum string) {
	if checksum != "" {
		r.w.Header().Set(checksumPrefix+o.ChecksumAlgorithm, checksum)
		r.w.Header().Set(checksumPrefix+"Type", checksumType(o))
	}
}

// element is one whose name is not known beforehand. There is a name for the checksum of each of ten algorithms.
type element struct {
	XMLName xml.Name
	Text    string `xml:",chardata"`
}

// checksumElement is nil if there is no checksum.
func checksumElement(algorithm, checksum string) *element {
	if checksum == "" {
		return nil
	}
	return &element{xml.Name{Local: "Checksum" + algorithm}, checksum}
}

// joinChecksums returns a multipart object's: of its parts' checksums, or of all its bytes, which CRCs can be added up to.
func joinChecksums(algorithm string, composite bool, parts []*pb.Part) (string, error) {
	if !composite {
		sum, err := parts[0].Checksum, error(nil)
		for i := 1; i < len(parts) && err == nil; i++ {
			sum, err = utils.AddCRCChecksum(types.ChecksumAlgorithm(algorithm), sum, parts[i].Checksum, int64(parts[i].Size))
		}
		return sum, err
	}
	sums, err := utils.NewCompositeChecksumReader(hashType(algorithm))
	for i := 0; i < len(parts) && err == nil; i++ {
		err = sums.Process(parts[i].Checksum)
	}
	if err != nil {
		return "", s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
	}
	return fmt.Sprintf("%s-%d", sums.Sum(), len(parts)), nil
}
