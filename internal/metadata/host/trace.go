package host

import (
	"encoding/hex"
	"time"

	pb "github.com/tidewater-imaging/varve/proto/namespacepb"
)

// logRequests returns what to call in place of done, so that the log has a line for each client's request in a command.
// It decodes the command once more, so it is only for the debug level.
func (s *Server) logRequests(c call, done func(any, error)) func(any, error) {
	command, began := &pb.Command{}, time.Now()
	if command.UnmarshalVT(c.Body) != nil {
		return done
	}
	var requests []string
	for _, one := range append(command.GetBatch().GetCommands(), command) {
		if one.GetRequest() != nil {
			requests = append(requests, hex.EncodeToString(one.Request.Nonce))
		}
	}
	return func(result any, err error) {
		for _, request := range requests {
			s.log.Debug("a write was proposed", "request", request, "namespace", s.maps.Map().NamespaceByID(c.Group).GetName(),
				"batch", len(requests), "took", time.Since(began), "error", err)
		}
		done(result, err)
	}
}
