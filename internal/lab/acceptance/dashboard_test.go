package acceptance

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// browser is a tab of a real Chromium.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser fails the test for any exception of a page, or anything that its policy blocks.
func startBrowser(t *testing.T, more ...chromedp.ExecAllocatorOption) browser {
	demotest.Require(t, "chromium")
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(demotest.Patience),
		chromedp.Flag("disable-gpu", true), chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // as root it does not start with one
	ctx, quit := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	must(t, chromedp.Do(ctx, chromedp.EmulateViewport(1360, 1200)))
	messages := chromedp.Console(ctx)
	var listening sync.WaitGroup
	listening.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.IsException() || strings.Contains(m.Text, "Content Security Policy") {
				t.Errorf("the page says: %v", m)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		quit()
		listening.Wait()
	})
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, demotest.Patience)
	defer cancel()
	must(b.t, chromedp.Do(ctx, steps...))
}

// click uses the mouse. The element can move between aiming and clicking, when the verdict above it changes.
// Such a click is stopped before it hits anything else, and made again, but only twice.
func (b browser) click(selector string) {
	b.t.Helper()
	b.await(selector+":not(:disabled)", "")
	for range 3 {
		b.expect(fmt.Sprintf(`window.hit = false,
			window.aim ??= event => (hit = !!event.target.closest(aimedAt)) || (event.stopPropagation(), event.preventDefault()),
			window.aimedAt = %q, addEventListener("click", aim, {capture: true, once: true}), true`, selector))
		b.do(chromedp.Click(chromedp.CSS(selector)))
		if missed, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`window.hit === false`)); !missed { // a link that was hit has left the page
			return
		}
		b.t.Logf("a click has missed %s", selector)
	}
	b.t.Fatalf("%s is covered, or keeps moving", selector)
}

// await waits for an element that shows a text.
func (b browser) await(selector, text string) {
	b.t.Helper()
	demotest.Await(b.t, fmt.Sprintf("%s to show %q", selector, text), func() error {
		page, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(
			`[...document.querySelectorAll(%q)].some(e => e.textContent.includes(%q)) ? "" : "the page shows: " + document.body.innerText`, selector, text)))
		if err == nil && page != "" {
			return fmt.Errorf("%s", page)
		}
		return err
	})
}

func (b browser) expect(expression string) {
	b.t.Helper()
	demotest.Await(b.t, expression, func() error {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression, chromedp.EvalAwaitPromise))
		if err == nil && !holds {
			return fmt.Errorf("it is not so")
		}
		return err
	})
}

// A newcomer's first minute, with the mouse alone.
func TestTheDashboardInABrowser(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	address := d.Manifest().Dashboard

	// A page of another origin gets nothing done, even if it knows the cluster's id.
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>elsewhere") }))
	defer elsewhere.Close()
	b.do(chromedp.Navigate(elsewhere.URL))
	b.expect(fmt.Sprintf(`Promise.allSettled(["cors", "no-cors"].flatMap(mode => ["/fault", "/load/start"].map(path =>
		fetch(%q + path, {mode, method: "POST", headers: {"Holdout-Cluster": %q}, body: '{"verb": "kill", "args": ["ash"]}'}))))
		.then(all => all.every(r => !r.value?.ok))`, address, d.Cluster().ID))
	if !d.Process("ash/log").Running || strings.Contains(get(t, address+"/demo"), `"running": true`) {
		t.Fatal("a page of another origin has worked the controls")
	}

	b.do(chromedp.Navigate(address))
	b.await("h1", "HEALTHY: writable, 5 of 5 sites voting, can lose 4")
	b.expect(`document.querySelectorAll(".bay[data-state=voting]").length === 5 && document.querySelectorAll(".wire[data-state=up]").length === 25`)
	b.click("[data-do=load][data-on=start]")
	b.await("[data-entry=nyc] .flow", "p99")
	b.expect(`document.querySelectorAll(".waits path.line").length >= 3`)

	leader := d.AwaitStatus("a leader", func(s admin.Status) bool { return s.Health == admin.Healthy }).Leader
	bay := fmt.Sprintf(".bay[data-site=%s]", leader)
	b.click(bay + " [data-do=kill]")
	b.await("h1", "DEGRADED: writable, 4 of 5 sites voting, can lose 3 more")
	b.await(bay+"[data-state=down]", "0 of 1 store")
	b.await(".bay[data-leads]", "leader")
	b.await(".history [data-kind=shrank]", "dropped "+leader+": silent for")
	b.await(".history [data-kind=elected]", leader+" had been silent for")
	b.await(".concerns", leader+" is down")
	b.click(bay + " [data-do=revive]")

	b.click("[data-place=sjc]")
	b.await(".cutting", "other end")
	b.click("[data-place=lax]")
	b.await(`[data-link="sjc lax"][data-state=cut]`, "")
	b.click("[data-do=heal]")
	b.click("[data-do=load][data-on=stop]")
	b.await(".history [data-kind=grew]", "took back "+leader)
	b.await("h1", "HEALTHY")
	b.await(".tour", "every balance audited: all correct")

	for _, command := range []string{"store rate 16KiB", "store add sea --no-wait"} {
		if output, err := demotest.Run(t, append(strings.Fields(command), "--dir", d.Dir)...); err != nil {
			t.Fatalf("%s: %v: %s", command, err, output)
		}
	}
	b.await("[data-site=sea]:has(.store[data-state=receiving]) .copying", " left")

	// A log serves the same page without the buttons, and it fits a telephone.
	b.do(chromedp.EmulateViewport(360, 740), chromedp.Navigate(d.Process("dal/log").Admin))
	b.await(".history [data-kind=grew]", "took back "+leader)
	// The load ended before this page was opened, so its lines are from the gateways' memory.
	b.expect(`[...document.querySelectorAll(".waits path.line")].some(line => line.getAttribute("d").split("L").length > 3)`)
	b.await(".upkeep", "holdout "+format.Release)
	b.expect(`!document.querySelector("button") && document.documentElement.scrollWidth <= innerWidth`)
	b.expect(`performance.getEntriesByType("resource").every(r => r.name.startsWith(location.origin))`)
	d.Stop(syscall.SIGTERM)
	b.await(".stale .silence", "out of date")
}
