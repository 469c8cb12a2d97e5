package searches_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// leavingPeer breaks its first stream off once that is current, as a peer's process does when it restarts.
type leavingPeer struct {
	api.Peer
	beforeLeaving func()
	streams       int
}

func (p *leavingPeer) Watch(ctx context.Context, request api.Request) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		p.streams++
		for event, err := range p.Peer.Watch(ctx, request) {
			if !yield(event, err) {
				return
			}
			if p.streams == 1 && event.Kind == api.EventCurrent {
				p.beforeLeaving()
				yield(api.Event{}, httpapi.ErrUnreachable)
				return
			}
		}
	}
}

// followAcrossABreak follows a search through an API in front of a leavingPeer, and returns what it sent, and whether it ended by itself.
func followAcrossABreak(
	w *World, p *Peer, query string, after time.Duration, meanwhile func(),
) (sent string, ended bool) {
	w.T.Helper()
	ctx, cancel := context.WithTimeout(w.Ctx, 10*time.Minute)
	defer cancel()
	beforeLeaving := func() {
		meanwhile()
		time.AfterFunc(after, cancel)
	}
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/search/live?q="+query, nil)
	request.Header.Set("Authorization", "Bearer token")
	behind, reply := &leavingPeer{Peer: p, beforeLeaving: beforeLeaving}, httptest.NewRecorder()
	httpapi.Handler(httpapi.Config{Peer: behind, Token: "token"}).ServeHTTP(reply, request)
	if behind.streams != 2 {
		w.T.Fatalf("%d streams were opened, and the API sent %q", behind.streams, reply.Body)
	}
	return reply.Body.String(), ctx.Err() == nil
}

func TestAResumedStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		member := w.Peers[1]
		w.Save(member, api.Draft{Text: "mine"})
		followAcrossABreak(w, member, "from:me", 18*Due, func() {
			if err := member.RemoveIdentity(w.Ctx, api.DefaultIdentity); err != nil {
				t.Error(err)
			}
		})
		if len(Must(member.Identities(w.Ctx))) > 0 {
			t.Error("there is a default identity again")
		}
	})
}

func TestAResumedStreamGoesOnWhileNobodyHasItsName(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		rename := func(name string) {
			Must(w.Peers[0].SetProfile(w.Ctx, api.ProfileDraft{Username: name}))
			time.Sleep(Due)
		}
		rename("ana")
		_, ended := followAcrossABreak(w, w.Peers[1], "from:@ana", 18*Due, func() { rename("bea") })
		if ended {
			t.Error("the stream ended")
		}
	})
}

func TestAResumedStreamFillsItsGapAndLooksAfterItsOldPosts(t *testing.T) {
	InWorld(t, 5, 1000, func(t *testing.T, w *World) {
		const meanwhile = 600
		author := w.Peers[0]
		old := w.Save(author, api.Draft{Text: "storm", Time: time.Now().Add(-meanwhile * time.Hour)})
		time.Sleep(Due)
		var deleting sync.WaitGroup
		sent, _ := followAcrossABreak(w, w.Peers[1], "storm", 6*Due, func() {
			for i := range meanwhile {
				w.Save(author, api.Draft{Text: fmt.Sprint("storm ", i), Time: time.Now().Add(-time.Duration(i) * time.Hour)})
			}
			deleting.Go(func() {
				time.Sleep(2 * Due)
				Must(author.Delete(w.Ctx, old.ID, ""))
			})
		})
		deleting.Wait()
		said := func(kind api.EventKind) int { return strings.Count(sent, "event: "+string(kind)) }
		if said(api.EventPost) != meanwhile+1 || said(api.EventDeleted) != 1 || said(api.EventSkipped) > 0 {
			t.Errorf("it gave %d posts, %d deletes and %d gaps", said(api.EventPost), said(api.EventDeleted), said(api.EventSkipped))
		}
	})
}

func TestATimelineOf300AuthorsIsRepeatedEvery15Seconds(t *testing.T) {
	InWorld(t, 6, 10000, func(t *testing.T, w *World) {
		author := w.Peers[0]
		w.Save(author, api.Draft{Text: "first"})
		w.Tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.Add()
		time.Sleep(Due)
		timeline := []string{"from:" + Must(author.Identities(w.Ctx))[0].Key}
		for i := range 299 {
			timeline = append(timeline, fmt.Sprintf("from:%x", sha256.Sum256(fmt.Append(nil, i))))
		}
		s := w.Watch(phone, strings.Join(timeline, " "))
		// The 15 s between turns, and some for a turn itself.
		const patience = 20
		var posts []api.Receipt
		late := 0
		for second := range 90 {
			posts = append(posts, w.Save(author, api.Draft{Text: fmt.Sprint("post ", second)}))
			time.Sleep(time.Second)
			s.Mu.Lock()
			if second >= patience && !slices.Contains(s.Shown, posts[second-patience].ID) {
				late++
			}
			s.Mu.Unlock()
		}
		w.Eventually("the stream has given every post", func() bool {
			s.Mu.Lock()
			defer s.Mu.Unlock()
			return len(s.Shown) == len(posts)+1
		})
		if late > 0 {
			t.Errorf("%d of %d posts took over %d s", late, len(posts)-patience, patience)
		}
	})
}
