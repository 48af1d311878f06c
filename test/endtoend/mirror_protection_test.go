package endtoend

import (
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/block"
	"github.com/tidewater-imaging/varve/test/harness"
)

func TestAMirrorKeepsTheProtectionThatAFileChoseOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 5})
	c.Varve("ns", "create", "tiles", "--protection", "replicated", "--copies", "2", "--stripe", "2+2").OK(t)
	for _, protection := range []string{"replicated", "erasure"} {
		put := []client.Change{client.Put(protection, client.Bytes([]byte(protection)))}
		if _, err := c.Client().Publish(t.Context(), "tiles", put, client.PublishOptions{Protection: protection}); err != nil {
			t.Fatal(err)
		}
	}
	for name, m := range map[string]struct {
		flags []string
		want  string
	}{"alike": {nil, "2+2"}, "narrow": {[]string{"--protection", "replicated", "--copies", "2"}, "2x"}} {
		for range 2 { // The first run's word may be lost.
			told := c.Varve(append([]string{"mirror", "create", name, "--from", c.ConfigFile(), "--source", "tiles", "--once"}, m.flags...)...).OK(t).String()
			if strings.Contains(told, "weaker here") != (m.want == "2x") {
				t.Errorf("the mirror %s says %s", name, told)
			}
		}
		for path, want := range map[string]string{"replicated": "2x", "erasure": m.want} {
			stat, err := c.Client().Stat(t.Context(), client.Address{Namespace: name, Path: path})
			if err != nil || stat.Blocks[0].Protection != want {
				t.Errorf("in the mirror %s, %q has %v and %v, want %s", name, path, stat.Blocks, err, want)
			}
		}
	}
}

// Five machines give the default three copies and no stripe, and one machine gives it one copy.
func TestAMirrorStoresNoFileUnderLessProtectionUnlessAFlagChoseThat(t *testing.T) {
	t.Parallel()
	source, small := harness.Start(t, harness.Options{Nodes: 5}), harness.Start(t, harness.Options{Nodes: 1})
	for name, settings := range map[string][]string{
		"by-default":    nil,
		"by-its-commit": {"--protection", "replicated", "--copies", "1", "--stripe", "2+2"},
	} {
		source.Varve(append([]string{"ns", "create", name}, settings...)...).OK(t)
		put, options := []client.Change{client.Put("scan", client.Bytes([]byte(name)))}, client.PublishOptions{}
		if settings != nil {
			options.Protection = "erasure"
		}
		if _, err := source.Client().Publish(t.Context(), name, put, options); err != nil {
			t.Fatal(err)
		}
		create := []string{"mirror", "create", name, "--from", source.ConfigFile(), "--once"}
		for _, flags := range [][]string{nil, {"--copies", "3"}} { // The mirror exists by then, and has one copy whatever that flag says.
			result := small.Varve(append(create, flags...)...)
			result.Fails(t, "invalid")
			if !strings.Contains(result.String(), "nothing as strong") {
				t.Errorf("the mirror %s says %s", name, result)
			}
		}
		if ns, err := small.Client().GetNamespace(t.Context(), name); err != nil || ns.StoredBytes > 0 || ns.Mirror == nil {
			t.Errorf("the refusal leaves %+v (%v)", ns, err)
		}
		if told := small.Varve(append(create, "--copies", "1")...).OK(t).String(); !strings.Contains(told, "weaker here") {
			t.Errorf("the mirror %s says %s", name, told)
		}
	}
}

// That flag alone leaves the mirror at auto, which puts large files into the default stripe.
func TestACountOfCopiesIsNoConsentToAWeakerStripeInAMirror(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 9})
	c.Varve("ns", "create", "tiles", "--protection", "replicated", "--copies", "5").OK(t)
	put := []client.Change{client.Put("scan", client.Bytes(make([]byte, block.LargeBytes)))}
	_, err := c.Client().Publish(t.Context(), "tiles", put, client.PublishOptions{})
	if err != nil {
		t.Fatal(err)
	}
	create := []string{"mirror", "create", "moved", "--from", c.ConfigFile(), "--source", "tiles", "--once"}
	result := c.Varve(append(create, "--copies", "5")...)
	if !strings.Contains(result.String(), "nothing as strong") {
		t.Fatalf("the mirror says %s", result)
	}
	result.Fails(t, "invalid")
	c.Varve(append(create, "--stripe", "6+3")...).OK(t)
}
