package scenarios

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/knownbug"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

func TestAPresignedURLExpiresByItsGatewaysClock(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Nodes: 4, Binary: harness.BuildWithShiftableClock(t)})
	s, config := scene.On(t, cluster, client.CreateOptions{}), cluster.Config()
	_, err := s.C.Publish(t.Context(), "tiles", []client.Change{client.Put("a", client.Bytes([]byte("a")))}, client.PublishOptions{})
	must(t, err)
	expires, mac := fmt.Sprint(time.Now().Add(-time.Hour).Unix()), hmac.New(sha1.New, []byte(config.SecretKey))
	mac.Write([]byte("GET\n\n\n" + expires + "\n/tiles/a"))
	query := url.Values{"AWSAccessKeyId": {config.AccessKey}, "Expires": {expires}, "Signature": {base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
	get := func() (status int) {
		harness.Eventually(t, "the gateway to answer", func() error {
			response, err := http.Get("http://" + cluster.Node(s.Gateway).Address() + "/tiles/a?" + query.Encode())
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if status = response.StatusCode; status >= http.StatusInternalServerError {
				return fmt.Errorf("it says %d", status)
			}
			return nil
		})
		return status
	}
	if status := get(); status != http.StatusForbidden {
		t.Fatalf("a URL that has expired gave %d", status)
	}
	cluster.ShiftClock(s.Gateway, -2*time.Hour)
	knownbug.Expect(t, "presigned-by-the-clock", get() == http.StatusOK, "a gateway whose clock is behind takes a URL that has expired")
}
