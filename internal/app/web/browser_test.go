package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/web"
)

// patience only bounds a test that is stuck.
const patience = 60 * time.Second

// picturesVariable names a folder in which the tests save what they see.
const picturesVariable = "MURMUR_PICTURES"

// A tab is the page in a headless browser. Its methods fail the test rather than return errors.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func findBrowser(t *testing.T) string {
	t.Helper()
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatal("CI needs chromium on PATH")
	}
	t.Skip("no chromium or google-chrome on PATH; install one to test the page")
	return ""
}

// serve serves the page and an API as the murmur command does.
func serve(t *testing.T, config httpapi.Config) *httpapi.Client {
	t.Helper()
	config.Page = web.Handler()
	server, err := httpapi.Listen(t.TempDir(), "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	if _, isUsed := origins.LoadOrStore(server.Client().Address(), true); isUsed {
		return serve(t, config)
	}
	return server.Client()
}

// serveSite serves a page of another origin.
func serveSite(t *testing.T, site http.Handler) (url string) {
	t.Helper()
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	if _, isUsed := origins.LoadOrStore(server.Listener.Addr().String(), true); isUsed {
		return serveSite(t, site)
	}
	return server.URL
}

// origins are those that tests have had. The browser keeps their storage, and the system may give a port out again.
var origins sync.Map

// browser is started by the first test that needs it. Each test has a port, and so storage, of its own.
var browser struct {
	ctx  context.Context
	stop context.CancelFunc
}

func TestMain(m *testing.M) {
	if m.Run(); browser.stop != nil {
		browser.stop()
	}
}

func startBrowser(t *testing.T) {
	t.Helper()
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]),
		chromedp.ExecPath(findBrowser(t)),
		chromedp.DisableGPU,
		chromedp.StartTimeout(patience),
		chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE *.localhost"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium does not start as root otherwise
	)
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ := chromedp.NewContext(allocator) // it ends with the allocator
	if err := chromedp.Do(ctx); err != nil {
		stop()
		t.Fatal(err)
	}
	browser.ctx, browser.stop = ctx, stop
}

// open opens url in a new tab. A script error or a breach of the content policy fails the test.
func open(t *testing.T, url string) *tab {
	t.Helper()
	if browser.ctx == nil {
		startBrowser(t)
	}
	ctx, closeTab := chromedp.NewContext(browser.ctx)
	if err := chromedp.Do(ctx); err != nil {
		closeTab()
		t.Fatal(err)
	}
	messages := chromedp.Console(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		for message, err := range messages {
			// The browser also logs each reply with an error status, which the page expects.
			if err == nil && !strings.Contains(message.Text, "Failed to load resource") &&
				(message.Type == chromedp.ConsoleError || message.Type == chromedp.ConsoleException) {
				t.Errorf("the page logged: %s", message.Text)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		<-watched
	})
	p := &tab{t, ctx}
	p.do(chromedp.EmulateViewport(1180, 760), chromedp.Navigate(url))
	return p
}

func run[T any](p *tab, action chromedp.Action[T]) T {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		p.t.Fatal(err)
	}
	return result
}

func (p *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	run(p, chromedp.Steps(steps...))
}

// script fills each %s of a JavaScript expression with a quoted string.
func script(format string, values ...string) string {
	quoted := make([]any, len(values))
	for i, value := range values {
		quoted[i], _ = json.Marshal(value) // a string always encodes
	}
	return fmt.Sprintf(format, quoted...)
}

func (p *tab) holds(expression string) bool {
	p.t.Helper()
	return run(p, chromedp.Evaluate[bool]("Boolean("+expression+")"))
}

// until waits for a JavaScript expression to hold.
func (p *tab) until(expression string) {
	p.t.Helper()
	for deadline := time.Now().Add(patience); !p.holds(expression); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.fail("never true: " + expression)
		}
	}
}

// receive waits for something that the page is to send.
func receive[T any](p *tab, from <-chan T) (sent T) {
	p.t.Helper()
	select {
	case sent = <-from:
	case <-time.After(patience):
		p.fail("nothing was sent")
	}
	return sent
}

func (p *tab) fail(why string) {
	p.t.Helper()
	says := run(p, chromedp.Evaluate[string]("document.body.innerText.replace(/\\n+/g, ' | ')"))
	p.t.Fatalf("%s\nThe page says:\n%s", why, says)
}

const visible = `[...document.querySelectorAll(%s)].filter((node) => node.checkVisibility())`

// sees waits for a visible element that holds text.
func (p *tab) sees(selector, text string) {
	p.t.Helper()
	p.until(script(visible+`.some((node) => node.textContent.includes(%s))`, selector, text))
}

// counts waits for that many visible elements.
func (p *tab) counts(selector string, n int) {
	p.t.Helper()
	p.until(fmt.Sprintf("%s.length === %d", script(visible, selector), n))
}

// inView waits for an element to lie wholly within the window.
func (p *tab) inView(selector string) {
	p.t.Helper()
	p.until(script(visible+`.map((node) => node.getBoundingClientRect()).some(({top, bottom}) => top >= 0 && bottom <= innerHeight)`, selector))
}

func (p *tab) hasValue(selector, value string) {
	p.t.Helper()
	p.until(script(visible+`.some((node) => node.value === %s)`, selector+":enabled", value))
}

// setHidden minimizes the tab's window, or restores it.
func (p *tab) setHidden(hidden bool) {
	p.t.Helper()
	bounds := &cdpbrowser.Bounds{WindowState: cdpbrowser.WindowStateNormal}
	if hidden {
		bounds.WindowState = cdpbrowser.WindowStateMinimized
	}
	window, err := chromedp.Call(p.ctx, cdpbrowser.GetWindowForTarget, cdpbrowser.GetWindowForTargetParams{})
	if err == nil {
		_, err = chromedp.Call(p.ctx, cdpbrowser.SetWindowBounds, cdpbrowser.SetWindowBoundsParams{WindowID: window.WindowID, Bounds: bounds})
	}
	if err != nil {
		p.t.Fatal(err)
	}
	p.until(fmt.Sprintf("document.hidden === %t", hidden))
}

func (p *tab) focusIsOn(selector string) {
	p.t.Helper()
	p.until(script(`document.activeElement.matches(%s)`, selector))
}

func (p *tab) click(selector string) {
	p.t.Helper()
	p.sees(selector, "")
	p.do(chromedp.Click(chromedp.CSS(selector)))
}

// toggle opens or shuts details without the pointer, under which a dialog moves until it has loaded.
func (p *tab) toggle(details string) {
	p.t.Helper()
	summary := details + " summary"
	p.sees(summary, "")
	p.holds(script(`document.querySelector(%[1]s).focus() || document.querySelector(%[1]s).click()`, summary))
}

func (p *tab) press(keys string, modifiers ...chromedp.Modifier) {
	p.t.Helper()
	p.do(chromedp.KeyEvent(keys, chromedp.KeyModifiers(modifiers...)))
}

// fill types over what a field holds.
func (p *tab) fill(selector, text string) {
	p.t.Helper()
	p.sees(selector+":enabled", "")
	p.holds(script(`document.querySelector(%[1]s).focus() || document.querySelector(%[1]s).select()`, selector))
	p.press(text)
}

// choose picks an option by the keyboard.
func (p *tab) choose(selector, option string) {
	p.t.Helper()
	p.sees(selector, option)
	p.holds(script(`document.querySelector(%s).focus()`, selector))
	p.press(option)
}

func (p *tab) post(text string) {
	p.t.Helper()
	p.sees("#open-compose", "")
	p.holds(`document.querySelector("#open-compose").click()`) // the header can move under the pointer
	p.fill("#draft", text)
	p.click("#publish")
}

func (p *tab) prefer(scheme string) {
	p.t.Helper()
	features := []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}
	if _, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: features}); err != nil {
		p.t.Fatal(err)
	}
}

func (p *tab) picture(name string) {
	p.t.Helper()
	if dir := os.Getenv(picturesVariable); dir != "" {
		if err := os.WriteFile(filepath.Join(dir, name+".png"), run(p, chromedp.CaptureScreenshot()), 0o600); err != nil {
			p.t.Fatal(err)
		}
	}
}
