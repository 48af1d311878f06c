package node_test

import (
	"net/http"
	"strings"
	"testing"
)

// A directory that is carried over is a member's already, so no join keeps the two builds apart.
func TestAMemberOfTheFormerFormatGetsNoLink(t *testing.T) {
	s := newSite(t)
	p := s.foundAlone()[0]
	for _, wire := range []string{"1", "2", "3"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+p.Advertise+"/peer/link", nil)
		must(t, err)
		request.Header = http.Header{
			"Varve-Wire": {wire}, "Varve-Cluster": {s.id}, "Varve-From": {"2.1"}, "Varve-To": {"1.1"}, "Connection": {"Upgrade"}, "Upgrade": {"varve-link"},
		}
		response, err := s.transport().RoundTrip(request)
		must(t, err)
		must(t, response.Body.Close())
		if why := response.Header.Get("Varve-Refused"); !strings.Contains(why, "wire format") {
			t.Errorf("wire version %s was answered with %s, %q", wire, response.Status, why)
		}
	}
}
