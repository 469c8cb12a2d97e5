package web_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/app/localnet"
)

const peers = 12

// startNetwork runs real peers with the sample posts, as `murmur up` does.
func startNetwork(t *testing.T) *localnet.Network {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "murmur.exe") // Windows needs the ending, and others don't mind
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../../cmd/murmur").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	network, err := localnet.Start(ctx, localnet.Config{Binary: binary, Dir: t.TempDir(), Peers: peers, Rate: "120/1m"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	if err := network.PublishSamples(ctx); err != nil {
		t.Fatal(err)
	}
	return network
}

func publish(t *testing.T, peer *localnet.Peer, text string) (id string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	receipt, err := localnet.PublishAndWait(ctx, peer.Client(), api.Draft{Text: text})
	if err != nil {
		t.Fatal(err)
	}
	return receipt.ID
}

// confirmStep starts one of the steps of leaving.
func (p *tab) confirmStep(step string) {
	p.t.Helper()
	p.click("#open-profile")
	p.sees("#profile-fields:enabled", "")
	p.until(script(`[...document.querySelectorAll("#leaving-steps button")].find((b) => b.textContent.includes(%s))?.click() ?? document.querySelector("#confirm-dialog").open`, step))
	p.click("#confirm")
}

// leaveBy takes such a step to its end.
func (p *tab) leaveBy(step string) {
	p.t.Helper()
	p.confirmStep(step)
	p.sees("#activity li:first-child:has(.good)", step)
}

func TestOnRealPeers(t *testing.T) {
	findBrowser(t)
	network := startNetwork(t)
	url := serve(t, httpapi.Config{Peer: network.Peers[0].Client(), Routes: network.Routes()}).PageURL()
	const longList = 25
	for i := range longList {
		publish(t, network.Peers[1], fmt.Sprint("barometer log ", i))
	}
	step := func(name string, test func(*testing.T, *tab)) {
		t.Run(name, func(t *testing.T) { test(t, open(t, url)) })
	}

	step("search", func(_ *testing.T, page *tab) {
		page.sees("#network-title", fmt.Sprintf("%d of %[1]d", peers))
		page.picture("start")
		page.fill("#query", "storm")
		page.sees("#results .name", "Harbour Watch")
		page.sees(".shard.good", "storm")
		page.sees(".peer.answered", "")
		page.holds(`document.querySelector("#results li:nth-child(6)").scrollIntoView({block: "nearest"})`)
		page.counts("#results li:nth-child(-n+6) .username", 6)
		page.holds(`scrollTo(0, 0)`)
		page.until(`[...document.querySelectorAll(".peer .bar")].some((bar) => bar.getTotalLength() > 0)`)
		page.picture("page")
		page.prefer("dark")
		page.picture("dark")
		page.click(`#results .text a[href$="storm"]`)
		page.sees(".shard.good", "#storm")
		page.fill("#query", "zzyzx")
		page.sees("#summary", "Nothing matches.")
		page.fill("#query", "-storm")
		page.sees("#summary.warn", "")
	})

	step("page on and follow", func(t *testing.T, page *tab) {
		page.fill("#query", "barometer")
		page.counts("#results li", api.DefaultLimit)
		publish(t, network.Peers[2], "the barometer is falling")
		page.sees("#results li:first-child", "the barometer is falling")
		page.click("#more")
		page.counts("#results li", longList+1)
		page.counts("#more", 0)
	})

	step("profile, post and delete", func(_ *testing.T, page *tab) {
		page.click("#open-profile")
		page.fill("#username", "ada"+kb.Tab+"Ada L."+kb.Enter)
		page.sees("#activity .badge", "saved")
		page.fill("#query", "kingfisher")
		page.sees("#summary", "Nothing matches.")
		page.post("A kingfisher by the weir")
		page.counts("#activity .badge.good", 2)
		page.sees("#results .who", "Ada L.@ada")
		page.picture("posted")
		page.click("#results .stamp")
		page.sees(".shard", "from:")
		page.sees("#results .text", "A kingfisher by the weir")
		page.click("#results .delete")
		page.click("#confirm")
		page.sees("#activity .badge", "deleted")
		page.counts("#results li", 0)
		page.do(chromedp.Reload())
		page.sees("#summary", "There is no such post.")
		page.click("#open-profile")
		page.until(`document.querySelector("#display-name").value === "Ada L."`)
	})

	step("people and mute", func(_ *testing.T, page *tab) {
		page.click(`[value="people"]`)
		page.fill("#query", "sky cl")
		page.sees("#results .username", "@nightsky")
		page.fill("#query", "harbour w")
		page.sees("#results .username", "@harbourwatch")
		page.sees("#summary", "1 person")
		page.sees("#results .text", "Tides, ferries")
		page.click("#results .mute")
		page.sees("#results .muted-badge", "muted")
		page.do(chromedp.Reload())
		page.sees("#results .muted", "Harbour Watch")
		page.click("#results .who")
		page.sees("#summary", "Muted, so their posts are hidden")
		page.sees("#muted-authors", "Harbour Watch")
		page.click("#open-profile")
		page.sees("#muted .fingerprint", "-")
		page.picture("profile")
		page.click("#muted button")
		page.press(kb.Escape)
		page.sees("#results .text", "Flat calm this morning")
	})

	step("either word, and a delete from elsewhere", func(t *testing.T, page *tab) {
		page.fill("#query", "ptarmigan OR capercaillie")
		page.sees("#ring .terms", "ptarmigancapercaillie")
		id := publish(t, network.Peers[2], "a capercaillie in the pines")
		page.sees("#results .text", "a capercaillie")
		if _, err := network.Peers[2].Client().Delete(t.Context(), id, ""); err != nil {
			t.Fatal(err)
		}
		page.counts("#results li", 0)
		page.fill("#query", "storm site:en")
		page.sees("#summary.warn", "site:")
	})

	step("among authors", func(_ *testing.T, page *tab) {
		page.fill("#query", "ferries from:@harbourwatch NOT cancelled")
		page.sees("#results .text", "Ferries run again")
		page.until(`!document.querySelector("#results").textContent.includes("cancelled")`)
		page.holds(`location.hash = new URLSearchParams({posts: Array.from({length: 300}, (_, i) => "from:" + String(i).padStart(64, "a")).join(" ") + " from:@harbourwatch"})`)
		page.sees("#shards", "and 297 more")
		page.sees("#results .text", "Flat calm this morning")
	})

	step("leave", func(t *testing.T, page *tab) {
		own := network.Peers[0].Client()
		_, err := own.CreateIdentity(t.Context(), "visitor", "")
		if err == nil {
			_, err = own.SetProfile(t.Context(), api.ProfileDraft{Username: "visitor", As: "visitor"})
		}
		for _, draft := range []api.Draft{{Text: "passing through", As: "visitor"}, {Text: "from before", As: "visitor", Import: "old site"}} {
			if err == nil {
				_, err = localnet.PublishAndWait(t.Context(), own, draft)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		page.click("#open-profile")
		page.choose("#identity", "visitor")
		page.toggle("#leaving")
		page.sees("#leaving-steps", "Delete the import “old site” (1 post)")
		page.picture("leaving")
		page.press(kb.Escape)
		page.fill("#query", "from:me")
		page.counts("#results .username", 2)
		page.leaveBy("old site")
		page.counts("#results li", 1)
		page.leaveBy("your profile")
		page.counts("#results .username", 0)
		page.leaveBy("all your posts")
		page.counts("#results li", 0)
		page.leaveBy("the identity “visitor”")
		if _, err := own.Secret(t.Context(), "visitor"); !errors.Is(err, api.ErrNotFound) {
			t.Errorf("the secret is still there: %v", err)
		}
	})

	step("an app's key and payloads", func(t *testing.T, page *tab) {
		liveAsAnAppsKey(t, page, network.Peers[0].Client(), network.Peers[3].Client(), publish(t, network.Peers[2], "who sings in the hedge?"))
	})

	step("a purge with a key file", func(t *testing.T, page *tab) {
		purgeWithAKeyFile(t, page, network.Peers[3].Client())
	})

	step("leaving with follows", func(t *testing.T, page *tab) {
		leaveWithFollows(t, page, network.Peers[0].Client(), network.Peers[3].Client())
	})

	step("faults and an event", func(t *testing.T, page *tab) {
		page.fill("#query", "storm")
		page.sees("#results .name", "Harbour Watch")
		for _, fault := range []struct{ action, state string }{{"#kill", "killed"}, {"#pause", "paused"}} {
			page.click(`.peer.running.answered:not([data-index="0"]) circle`)
			page.click(fault.action)
			page.counts(".peer."+fault.state, 1)
			page.counts(".peer.answered:not(.running)", 0)
			page.focusIsOn("#peer-controls button:not([hidden])")
		}
		page.sees("#results .name", "Harbour Watch")
		page.click("#event")
		page.sees("#results li:nth-child(5)", "#comet1")
		page.focusIsOn("#event")
		page.picture("event")
		page.click("#resume")
		page.click(".peer.killed circle")
		page.click("#restart")
		page.counts(".peer.running", peers)

		page.click(`.peer[data-index="0"] circle`)
		page.click("#kill")
		page.sees("#summary", "Could not ask: the peer does not answer")
		page.until(`!document.body.innerText.includes("dial tcp")`)
		page.sees("#peer-state", "offline")
		page.focusIsOn("#restart")
		page.press(kb.Enter)
		page.sees("#peer-state", "connected")
		page.focusIsOn("#pause")
		for _, peer := range network.Peers {
			identities, err := peer.Client().Identities(t.Context())
			if err != nil || strings.Contains(fmt.Sprint(identities), "witness") {
				t.Errorf("after the event a peer has the identities %v: %v", identities, err)
			}
		}
	})
}
