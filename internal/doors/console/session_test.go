package console

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-imaging/varve/internal/doors/access"
)

func TestASessionEndsAndCannotBeAltered(t *testing.T) {
	d := &door{guard: access.New(nil, nil, nil)}
	sound := session("", "VKONE", 7, 1000)
	if key := d.provedKey(t.Context(), sound, time.Unix(999, 0)).AccessKey(); key != "VKONE" {
		t.Errorf("a sound session proves %q", key)
	}
	if key := d.provedKey(t.Context(), sound, time.Unix(1000, 0)).AccessKey(); key != "" {
		t.Errorf("a session that has ended proves %q", key)
	}
	for _, forged := range []string{"", "1000.VKONE", "1000.VKONE.", "1" + sound, strings.Replace(sound, "ONE", "TWO", 1), strings.Replace(sound, ".7.", ".8.", 1)} {
		if key := d.provedKey(t.Context(), forged, time.Unix(999, 0)).AccessKey(); key != "" {
			t.Errorf("%q proves %q", forged, key)
		}
	}
}
