package searches_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// phoneBehindNAT has one that forgets after 30 s.
func phoneBehindNAT(w *World) *Peer {
	phone := w.Phone()
	link := phone.Host.Link()
	link.NAT, link.NATMemory = true, 30*time.Second
	phone.Host.SetLink(link)
	return phone
}

// megabytesAnHour counts both ways, as a data plan does.
func megabytesAnHour(p *Peer, during time.Duration) float64 {
	before := p.Host.Sent() + p.Host.Received()
	time.Sleep(during)
	return float64(p.Host.Sent()+p.Host.Received()-before) / 1e6 / during.Hours()
}

func comesToShow(w *World, s *Stream, post api.Receipt, shown bool, within time.Duration) {
	w.T.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		s.Mu.Lock()
		shows := slices.Contains(s.Shown, post.ID)
		s.Mu.Unlock()
		if shows == shown {
			w.T.Logf("the news took %v", time.Since(began))
			return
		}
		if time.Since(began) > within {
			w.T.Fatalf("after %v, the post is shown: %v", within, shows)
		}
	}
}

// followsPromptly saves a post and deletes it, each time after the stream has had time to rest.
func followsPromptly(w *World, s *Stream, author *Peer, within time.Duration) {
	w.T.Helper()
	post := w.Save(author, api.Draft{Text: "storm"})
	comesToShow(w, s, post, true, within)
	time.Sleep(40 * time.Second)
	deleteAll(w, author, []api.Receipt{post})
	comesToShow(w, s, post, false, within)
}

func TestALiveSearchWithNoNewsIsCheapAndStillPrompt(t *testing.T) {
	Long(t)
	for name, limit := range map[string]float64{"word": 1, "name": 1, "feed": 5} {
		t.Run(name, func(t *testing.T) {
			InWorld(t, 12, 10000, func(t *testing.T, w *World) {
				author := w.Peers[0]
				Must(author.SetProfile(w.Ctx, api.ProfileDraft{Username: "ana"}))
				for _, text := range Numbered("storm no", 25) {
					w.Save(author, api.Draft{Text: text})
				}
				feed := []string{"from:" + Must(author.Identities(w.Ctx))[0].Key}
				for i := range 29 {
					feed = append(feed, fmt.Sprintf("from:%064x", i+1))
				}
				phone := phoneBehindNAT(w)
				time.Sleep(Due)
				queries := map[string]string{"word": "storm", "name": "from:@ana", "feed": strings.Join(feed, " ")}
				s := w.Watch(phone, queries[name])
				time.Sleep(time.Minute)
				used := megabytesAnHour(phone, 10*time.Minute)
				if t.Logf("%.2f MB an hour", used); used > limit {
					t.Errorf("that is over %v", limit)
				}
				before := phone.Host.Sent() + phone.Host.Received()
				followsPromptly(w, s, author, 2*time.Second)
				time.Sleep(20 * time.Second)
				used = float64(phone.Host.Sent()+phone.Host.Received()-before) / 1e3
				if t.Logf("a minute with a post and a delete took %.0f kB", used); used > 100 {
					t.Error("that is over 100")
				}
			})
		})
	}
}

// A pass over so many posts takes several turns.
func TestARestingStreamOfManyPostsGoesOnRestingAndTakesInAFollow(t *testing.T) {
	InWorld(t, 6, 10000, func(_ *testing.T, w *World) {
		ana, bob, phone := w.Peers[0], w.Peers[1], w.Phone()
		follow := func(p *Peer) { Must(phone.SetFollowed(w.Ctx, "", Must(p.Identities(w.Ctx))[0].Key, true)) }
		w.Save(ana, api.Draft{Text: "first"})
		late := w.Save(bob, api.Draft{Text: "second"})
		follow(ana)
		s := w.Watch(phone, "from:following")
		for _, text := range Numbered("storm no", 150) {
			w.Save(ana, api.Draft{Text: text})
		}
		time.Sleep(6 * time.Minute)
		follow(bob)
		comesToShow(w, s, late, true, time.Minute)
	})
}
