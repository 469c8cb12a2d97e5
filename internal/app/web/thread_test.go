package web_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

// showsTree waits for exactly these rows, each given as its depth and its text.
func (p *tab) showsTree(rows ...string) {
	p.t.Helper()
	p.until(script(`[...document.querySelectorAll("#results > li")]
		.map((row) => row.dataset.depth + " " + (row.querySelector(".text") ?? row).textContent).join("|") === %s`,
		strings.Join(rows, "|")))
}

func readAThreadWithDeletes(t *testing.T, page *tab, author api.Peer) {
	first := must(author.Publish(t.Context(), api.Draft{Text: "Who has a ladder?"})).ID
	reply := func(parent, text string) string {
		draft := api.Draft{Text: text, Labels: []string{"reply:" + parent, "root:" + first}}
		return must(author.Publish(t.Context(), draft)).ID
	}
	mine := reply(first, "I do")
	long := reply(mine, "How long is it?")
	reply(first, "Ask next door")
	reply(long, "Six metres")
	page.onAPhone().fill("#query", "six metres")
	page.click("#results .root")
	page.showsTree("0 Who has a ladder?", "1 I do", "2 How long is it?", "3 Six metres", "1 Ask next door")
	page.sees("#results li:focus", "Six metres")
	page.picture("thread-phone")

	reply(mine, "May I borrow it?")
	must(author.Delete(t.Context(), long, ""))
	page.showsTree("0 Who has a ladder?", "1 I do", "2 A reply was deleted.", "3 Six metres", "2 May I borrow it?",
		"1 Ask next door")
	page.do(chromedp.EmulateViewport(1180, 760))
	page.picture("thread-deleted")

	must(author.Delete(t.Context(), first, ""))
	page.do(chromedp.Reload())
	page.showsTree("0 The first post was deleted.", "1 I do", "2 May I borrow it?", "1 Ask next door",
		"1 A reply was deleted.", "2 Six metres")
}

// threadPeer answers for single posts, and counts how often.
type threadPeer struct {
	*scriptedPeer
	posts   map[string]api.Post
	lookups atomic.Int32
}

func (p *threadPeer) Post(_ context.Context, id string) (answer api.Answer[api.Post], _ error) {
	p.lookups.Add(1)
	if post, exists := p.posts[id]; exists {
		answer.Results = []api.Post{post}
	}
	return answer, nil
}

func threadID(name any) string { return fmt.Sprintf("A%042s", fmt.Sprint(name)) }

func replyOf(name, parent any) api.Post {
	return api.Post{
		ID: threadID(name), Author: stranger, Time: time.Now(), Text: fmt.Sprint(name),
		Labels: []string{"reply:" + threadID(parent), "root:" + threadID("first")},
	}
}

// scriptThread serves a thread with these replies, and has one post that is no part of it.
func scriptThread(replies api.Answer[api.Post]) *threadPeer {
	first, other := threadID("first"), threadID("other")
	query := "root:" + first + " OR reply:" + first
	return &threadPeer{
		scriptedPeer: &scriptedPeer{answers: map[string]api.Answer[api.Post]{query: replies}},
		posts: map[string]api.Post{
			first: {ID: first, Author: stranger, Text: "first"},
			other: {ID: other, Author: stranger, Text: "other"},
		},
	}
}

func openThread(t *testing.T, peer api.Peer) *tab {
	t.Helper()
	return open(t, serve(t, httpapi.Config{Peer: peer}).PageURL()+"&posts=thread:"+threadID("first"))
}

func TestRepliesCannotLoopAThreadOrDrawAStrangerIntoIt(t *testing.T) {
	replies := []api.Post{replyOf("a", "b"), replyOf("b", "a"), replyOf("c", "c"), replyOf("d", "other")}
	for i := range replies {
		replies[i].Time = time.Unix(int64(i), 0)
	}
	page := openThread(t, scriptThread(api.Answer[api.Post]{Results: replies}))
	page.showsTree("0 first", "1 b", "2 a", "1 c", "1 A reply that is not shown here", "2 d")
}

func TestMadeUpParentsCostAThreadFewLookups(t *testing.T) {
	var replies []api.Post
	for i := range 100 {
		replies = append(replies, replyOf(i, 1000+i))
	}
	peer := scriptThread(api.Answer[api.Post]{Results: replies})
	openThread(t, peer).sees("#summary", "101 posts")
	if lookups := peer.lookups.Load(); lookups > 20 {
		t.Errorf("%d posts were looked up", lookups)
	}
}

func TestALongThreadHasNoStandInsForItsEarlierReplies(t *testing.T) {
	peer := scriptThread(api.Answer[api.Post]{})
	query := "root:" + threadID("first") + " OR reply:" + threadID("first")
	peer.setAnswer(query, api.Answer[api.Post]{Results: []api.Post{replyOf("late", "early")}, Next: new("2")})
	peer.setAnswer(query+"2", api.Answer[api.Post]{Next: new("3")})
	peer.setAnswer(query+"3", api.Answer[api.Post]{Next: new("4")})
	peer.setAnswer(query+"4", api.Answer[api.Post]{Results: []api.Post{replyOf("early", "first")}})
	page := openThread(t, peer)
	page.showsTree("0 first", "1 late")
	page.sees("#results .reply", "In reply to")
	page.sees("#summary", "2 posts so far")
	page.click("#more")
	page.showsTree("0 first", "1 early", "2 late")
	page.counts("#results .reply, #more", 0)
}

func TestAThreadSaysThatItIsPartialAndMends(t *testing.T) {
	missing := []api.ShardAnswer{{Term: "root", State: api.Missing}}
	peer := scriptThread(api.Answer[api.Post]{Partial: true, Shards: missing})
	page := openThread(t, peer)
	page.sees("#summary", "Partial: 1 post")
	for query := range peer.answers {
		peer.setAnswer(query, api.Answer[api.Post]{Results: []api.Post{replyOf("a", "first")}})
	}
	page.click("#more")
	page.showsTree("0 first", "1 a")
	page.sees("#summary", "2 posts ·")
}

func TestAThreadFollowsRepliesThatNameOnlyTheirParents(t *testing.T) {
	bare := func(name, parent string) api.Answer[api.Post] {
		reply := replyOf(name, parent)
		reply.Labels = reply.Labels[:1]
		return api.Answer[api.Post]{Results: []api.Post{reply}}
	}
	peer := scriptThread(bare("a", "first"))
	peer.setAnswer("reply:"+threadID("a"), bare("b", "a"))
	peer.setAnswer("reply:"+threadID("b"), bare("c", "b"))
	peer.setAnswer("reply:"+threadID("c"), api.Answer[api.Post]{})
	openThread(t, peer).showsTree("0 first", "1 a", "2 b", "3 c")
}

// barePeer has no replies below those that it is given, or else fails to look for them.
type barePeer struct {
	*threadPeer
	fails bool
}

func (b barePeer) Search(ctx context.Context, request api.Request) (api.Answer[api.Post], error) {
	answer, err := b.threadPeer.Search(ctx, request)
	if errors.Is(err, api.ErrUnavailable) && !b.fails {
		err = nil
	}
	return answer, err
}

func TestAThreadShowsManyRepliesThatNameOnlyTheirParent(t *testing.T) {
	var replies []api.Post
	for i := range 25 {
		replies = append(replies, replyOf(i, "first"))
		replies[i].Labels = replies[i].Labels[:1]
	}
	for summary, fails := range map[string]bool{"26 posts ·": false, "Partial: 26 posts": true} {
		page := openThread(t, barePeer{scriptThread(api.Answer[api.Post]{Results: replies}), fails})
		page.until(`document.querySelector("#summary").textContent !== ""`)
		page.want(script(`document.querySelector("#summary").textContent.startsWith(%s)`, summary))
	}
}

func TestKnownBugAThreadMissesABareReplyToOneThatNamesIt(t *testing.T) {
	peer, bare := scriptThread(api.Answer[api.Post]{Results: []api.Post{replyOf("a", "first")}}), replyOf("b", "a")
	bare.Labels = bare.Labels[:1]
	peer.setAnswer("reply:"+threadID("a"), api.Answer[api.Post]{Results: []api.Post{bare}})
	page := openThread(t, barePeer{threadPeer: peer})
	page.sees("#summary", "posts ·")
	knownbug.Always(t, func() error {
		if page.holds(`document.querySelector("#summary").textContent.startsWith("2 posts")`) {
			return errors.New("it shows two of three posts, and calls that whole")
		}
		return nil
	})
}
