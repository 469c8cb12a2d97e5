package web_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/web"
)

// ailingPeer has the problems and the pending writes that a test gives it.
type ailingPeer struct {
	scriptedPeer
	problems atomic.Value // []api.Problem
	pending  atomic.Value // []api.PendingWrite
}

func (p *ailingPeer) Status(context.Context) (api.Status, error) {
	problems, _ := p.problems.Load().([]api.Problem)
	return api.Status{Ready: true, Problems: problems}, nil
}

func (p *ailingPeer) Pending(context.Context) ([]api.PendingWrite, error) {
	pending, _ := p.pending.Load().([]api.PendingWrite)
	return pending, nil
}

func TestAnOutageIsOnePlainLine(t *testing.T) {
	peer := &ailingPeer{}
	peer.answers = map[string]api.Answer[api.Post]{"ferry": {Results: postsOf("the ferry runs")}}
	settling := api.Problem{Code: "settling", Message: "Peers that have left still count.", Advice: "Wait."}
	lost := api.Problem{Code: "replicas_lost", Message: "Missing: 127.0.0.1:7707.", Advice: "Run 'murmur retire'."}
	peer.problems.Store([]api.Problem{settling, lost})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL()).onAPhone()
	page.fill("#query", "ferry")
	page.sees("#peer-state.warn", "outage")
	page.sees("#outage", "Part of the network is down")
	page.inView("#results li")
	page.want(`!/retire|127\.0|Wait\./.test(document.body.innerText)`)
	page.click("#show-advice")
	page.sees("#problems", "murmur retire")

	routes := map[string]httpapi.Route{"GET /v1/network": func(*http.Request) (int, any, error) {
		return http.StatusOK, map[string]any{"peers": []any{}}, nil
	}}
	page = open(t, serve(t, httpapi.Config{Peer: peer, Routes: routes}).PageURL())
	page.click("#show-advice")
	page.sees("#network #problems", "murmur retire")

	peer.problems.Store([]api.Problem{settling})
	page.until(`document.querySelector("#peer-state.good") && !document.querySelector("#outage").innerText.trim()`)
	page.counts("#problems li", 1)
}

func TestAnOpenDialogTellsOfAPeerThatHasGone(t *testing.T) {
	server := must(httpapi.Listen(t.TempDir(), "127.0.0.1:0", httpapi.Config{Peer: &scriptedPeer{}, Page: web.Handler()}))
	defer server.Close()
	page := open(t, server.Client().PageURL()).onAPhone()
	page.click("#open-compose")
	page.fill("#draft", "half a thought")
	server.Close()
	page.until(`getComputedStyle(document.querySelector("dialog[open]"), "::before").content.includes("murmur page")`)
	page.hasValue("#draft", "half a thought")
	page.picture("offline-dialog")
}

func TestAnEmptyAnswerTellsOfPendingDeletes(t *testing.T) {
	peer := &ailingPeer{}
	peer.answers = map[string]api.Answer[api.Post]{"regret": {}}
	peer.pending.Store([]api.PendingWrite{{ID: "regret", Kind: "delete", Key: stranger}})
	page := open(t, serve(t, httpapi.Config{Peer: peer}).PageURL())
	page.fill("#query", "regret")
	page.sees("#summary", "others may find those posts")
	peer.pending.Store([]api.PendingWrite{})
	page.sees("#summary", "Nothing matches.")
}

func TestTheWaitForTheRateIsOneIdentitysAndOutlivesAReload(t *testing.T) {
	peer := &scriptedPeer{outcomes: make(chan error, 1)}
	peer.identities = []api.Identity{{Name: api.DefaultIdentity, Key: stranger}, {Name: "work", Key: stranger[1:] + "0"}}
	peer.outcomes <- &api.RateLimitError{RetryAfter: 10 * time.Minute}
	page := openScripted(t, peer)
	page.post("one too many")
	page.sees("#retry-wait", "Try again in 10 min")
	page.choose("#post-as", "work")
	page.until(`!/Try again|Refused/.test(document.querySelector("#compose").innerText)`)
	page.press(kb.ArrowUp)
	page.sees("#retry-wait", "Try again in")
	page.do(chromedp.Reload())
	page.click("#open-compose")
	page.sees("#retry-wait", "Try again in")
}

func TestAFingerCanHitEachLinkAroundAPost(t *testing.T) {
	_, page := withTwoPosts(t)
	page.onAPhone().counts("#results li", 2)
	page.until(`[...document.querySelectorAll("#results :is(.who, .stamp, .below a, button)")]
		.every((target) => target.getBoundingClientRect().height >= 40)`)
}
