package toolchain

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAGoWhoseSourceDiffersIsRefusedByFileAndLine(t *testing.T) {
	root := t.TempDir()
	if err := os.WriteFile(filepath.Join(root, "proc.go"), []byte("once twice twice"), 0o600); err != nil {
		t.Fatal(err)
	}
	sources, err := patch(root, []edit{{"proc.go", "once", "§ more"}})
	if got := sources[filepath.Join(root, "proc.go")]; err != nil || got != "once more twice twice" {
		t.Errorf("the edit gave %q and %v", got, err)
	}
	for _, find := range []string{"never", "twice"} {
		if _, err := patch(root, []edit{{"proc.go", find, ""}}); err == nil || !strings.Contains(err.Error(), `proc.go has "`+find) {
			t.Errorf("an edit of %q gave %v", find, err)
		}
	}
}
