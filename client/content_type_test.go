package client

import (
	"encoding/json"
	"os"
	"testing"
)

// The Python library is tested against the same table.
func TestAPutHasTheTypeOfItsPath(t *testing.T) {
	text, err := os.ReadFile("testdata/content-types.json")
	var types map[string]string
	if err != nil || json.Unmarshal(text, &types) != nil || len(types) == 0 {
		t.Fatalf("the table cannot be read: %v", err)
	}
	for path, want := range types {
		put := Put(path, Source{})
		if got := put.encode().GetPut().ContentType; got != want {
			t.Errorf("%q has the type %q, want %q", path, got, want)
		}
	}
}
