package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func TestTheTailIsShownByGatewayHomeAndNamespaceOverAllParts(t *testing.T) {
	start, parts := time.Now(), []*Report{{}, {}}
	for part, late := range []time.Duration{20 * time.Millisecond, 90 * time.Millisecond} {
		recorder := NewRecorder(start, time.Second)
		recorder.RecordBy(Way{"g1", "n1+n2", "tiles"}, start, start.Add(10*time.Millisecond), OK, 1)
		recorder.RecordBy(Way{"g2", "n1+n2", "models"}, start, start.Add(late), OK, 1)
		r := &Report{DurationS: 1, Parts: []int{part}, PartsInAll: 2}
		r.AddGroup("small", Group{Commits: true, Judged: true}, recorder)
		r.Derive()
		if data, _ := json.Marshal(r); json.Unmarshal(data, parts[part]) != nil {
			t.Fatalf("cannot read %s", data)
		}
	}
	sum, err := Merge(parts)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"p99 by gateway: g2 90.0 ms (1 of 2 late), g1 10.0 ms (0 of 2 late)", "p99 by home: n1+n2 90.0 ms (1 of 4 late)",
		"p99 by namespace: models 90.0 ms (1 of 2 late), tiles 10.0 ms"} {
		if !strings.Contains(sum.Text(), want) {
			t.Errorf("%q is not in:\n%s", want, sum.Text())
		}
	}
}
