// Package console_test drives the web console in headless Chromium, against real clusters.
package console_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"

	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/test/harness"
)

var screenshots = flag.String("screenshots", "", "save every page in this `folder`, wide and narrow")

const (
	coresPerTest   = 2
	maxTestsAtOnce = 8
)

func TestMain(m *testing.M) {
	harness.LimitParallel(coresPerTest, maxTestsAtOnce)
	os.Exit(harness.Main(m))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func consoleOf(t *testing.T, c *harness.Cluster) string {
	file, err := dev.ReadClusterFile(c.ConfigFile())
	must(t, err)
	return file.Console
}

// browser is a Chromium of its own, with one tab.
type browser struct {
	t       *testing.T
	ctx     context.Context
	console string
}

func newBrowser(t *testing.T, c *harness.Cluster) *browser {
	// Not t.TempDir, whose path may be too long for a socket, and which fails the test if a dying process still writes there.
	home, err := os.MkdirTemp("", "browser")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	// Chromium's sandbox does not start for root. The pages' own is another thing, and stays.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.DisableGPU,
		chromedp.Env("HOME="+home, "TMPDIR="+home),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.Flag("no-proxy-server", true), chromedp.WSURLReadTimeout(harness.Timeout))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1200, 700)))
	_, err = chromedp.Call(ctx, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true})
	must(t, err)
	_, err = chromedp.CallBrowser(ctx, cdpbrowser.SetPermission, cdpbrowser.SetPermissionParams{
		Permission: &cdpbrowser.PermissionDescriptor{Name: "clipboard-read"}, Setting: cdpbrowser.PermissionSettingGranted,
	})
	must(t, err)
	return &browser{t: t, ctx: ctx, console: consoleOf(t, c)}
}

// evaluate runs a script as if the user had. It may use $ and $$ for querySelector and querySelectorAll.
func (b *browser) evaluate(script string) (string, error) {
	ctx, cancel := context.WithTimeout(b.ctx, harness.Timeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[string](
		`(async ($, $$) => String(await (`+script+`)))(s => document.querySelector(s), s => [...document.querySelectorAll(s)])`,
		chromedp.EvalAwaitPromise, func(p *runtime.EvaluateParams) { p.UserGesture = new(true) }))
}

func (b *browser) value(script string) string {
	b.t.Helper()
	value, err := b.evaluate(script)
	must(b.t, err)
	return value
}

// await waits for a script to give a value.
func (b *browser) await(script, want string) {
	b.t.Helper()
	harness.Eventually(b.t, script, func() error {
		if got, err := b.evaluate(script); got != want {
			page, _ := b.evaluate(`location + "\n" + document.body.innerText`)
			return fmt.Errorf("it is %q, not %q (%v), at %s", got, want, err, page)
		}
		return nil
	})
}

// want is for a page that has loaded, and does not change.
func (b *browser) want(script, want string) {
	b.t.Helper()
	if got := b.value(script); got != want {
		b.t.Fatalf("%s is %q, not %q, at %s", script, got, want, b.value(`location + "\n" + document.body.innerText`))
	}
}

// leave runs a script that leads to another page, and waits for that.
func (b *browser) leave(script string) {
	b.t.Helper()
	// The page may be gone before the script's value is back, which the wait tells from any other failure.
	if _, err := b.evaluate(`(document.left = true, ` + script + `)`); err != nil {
		b.t.Logf("%s: %v", script, err)
	}
	b.await(`!document.left && document.readyState`, "complete")
}

func (b *browser) open(page string) {
	b.t.Helper()
	b.leave(`location.assign(` + strconv.Quote(b.console+page) + `)`)
}

// follow clicks the first link or button with that text.
func (b *browser) follow(text string) {
	b.t.Helper()
	b.leave(`$$("a, button").find(e => e.textContent == ` + strconv.Quote(text) + `).click()`)
}

// submit fills in fields, by their names, and sends their form.
func (b *browser) submit(fields ...string) {
	b.t.Helper()
	var input string
	for i := 0; i < len(fields); i += 2 {
		input = `$("[name=` + fields[i] + `]")`
		b.value(input + `.value = ` + strconv.Quote(fields[i+1]))
	}
	b.leave(input + `.form.querySelector("button").click()`)
}

func (b *browser) signIn() {
	b.t.Helper()
	b.open("")
	b.submit("access_key", harness.Admin().AccessKey, "secret_key", harness.Admin().SecretKey)
}

// look checks that the page fits a phone and a desk.
func (b *browser) look(name string) {
	b.t.Helper()
	for _, width := range []int64{360, 1200} {
		must(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(width, 700)))
		b.await(fmt.Sprintf(`innerWidth == %d && document.documentElement.scrollWidth <= innerWidth`, width), "true")
		if *screenshots != "" {
			picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			must(b.t, err)
			must(b.t, os.MkdirAll(*screenshots, 0o700))
			must(b.t, os.WriteFile(filepath.Join(*screenshots, fmt.Sprintf("%s-%d.png", name, width)), picture, 0o600))
		}
	}
}
