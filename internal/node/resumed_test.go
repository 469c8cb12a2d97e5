package node_test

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
	"github.com/murmur-search/murmur/internal/httpapi"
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
func (w *world) followAcrossABreak(p *peer, query string, beforeLeaving func()) (sent string, ended bool) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.ctx, 18*due)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/search/live?q="+query, nil)
	request.Header.Set("Authorization", "Bearer token")
	behind, reply := &leavingPeer{Peer: p, beforeLeaving: beforeLeaving}, httptest.NewRecorder()
	httpapi.Handler(httpapi.Config{Peer: behind, Token: "token"}).ServeHTTP(reply, request)
	if behind.streams != 2 {
		w.t.Fatalf("%d streams were opened, and the API sent %q", behind.streams, reply.Body)
	}
	return reply.Body.String(), ctx.Err() == nil
}

func TestAResumedStreamDoesNotRemakeARemovedIdentity(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		member := w.peers[1]
		w.save(member, api.Draft{Text: "mine"})
		w.followAcrossABreak(member, "from:me", func() {
			if err := member.RemoveIdentity(w.ctx, api.DefaultIdentity); err != nil {
				t.Error(err)
			}
		})
		if len(must(member.Identities(w.ctx))) > 0 {
			t.Error("there is a default identity again")
		}
	})
}

func TestAResumedStreamGoesOnWhileNobodyHasItsName(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		rename := func(name string) {
			must(w.peers[0].SetProfile(w.ctx, api.ProfileDraft{Username: name}))
			time.Sleep(due)
		}
		rename("ana")
		_, ended := w.followAcrossABreak(w.peers[1], "from:@ana", func() { rename("bea") })
		if ended {
			t.Error("the stream ended")
		}
	})
}

func TestAResumedStreamFillsItsGapAndLooksAfterItsOldPosts(t *testing.T) {
	inWorld(t, 5, 1000, func(t *testing.T, w *world) {
		const meanwhile = 600
		author := w.peers[0]
		old := w.save(author, api.Draft{Text: "storm", Time: time.Now().Add(-meanwhile * time.Hour)})
		time.Sleep(due)
		var deleting sync.WaitGroup
		sent, _ := w.followAcrossABreak(w.peers[1], "storm", func() {
			for i := range meanwhile {
				w.save(author, api.Draft{Text: fmt.Sprint("storm ", i), Time: time.Now().Add(-time.Duration(i) * time.Hour)})
			}
			deleting.Go(func() {
				time.Sleep(2 * due)
				must(author.Delete(w.ctx, old.ID, ""))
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
	inWorld(t, 6, 10000, func(t *testing.T, w *world) {
		author := w.peers[0]
		w.save(author, api.Draft{Text: "first"})
		w.tune = func(cfg *node.Config) { cfg.ClientOnly, cfg.UploadBitsPerSecond = true, 800_000 }
		phone := w.add()
		time.Sleep(due)
		timeline := []string{"from:" + must(author.Identities(w.ctx))[0].Key}
		for i := range 299 {
			timeline = append(timeline, fmt.Sprintf("from:%x", sha256.Sum256(fmt.Append(nil, i))))
		}
		s := w.watch(phone, strings.Join(timeline, " "))
		// The 15 s between turns, and some for a turn itself.
		const patience = 20
		var posts []api.Receipt
		late := 0
		for second := range 90 {
			posts = append(posts, w.save(author, api.Draft{Text: fmt.Sprint("post ", second)}))
			time.Sleep(time.Second)
			s.mu.Lock()
			if second >= patience && !slices.Contains(s.shown, posts[second-patience].ID) {
				late++
			}
			s.mu.Unlock()
		}
		w.eventually("the stream has given every post", func() bool {
			s.mu.Lock()
			defer s.mu.Unlock()
			return len(s.shown) == len(posts)+1
		})
		if late > 0 {
			t.Errorf("%d of %d posts took over %d s", late, len(posts)-patience, patience)
		}
	})
}
