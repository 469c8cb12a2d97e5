package purges_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// postStrand is the posts, deletes and purges of a crossing. Its times are true ones.
type postStrand struct {
	*crossing
	posts  []*crossingPost
	purges []*crossingPurge
}

type crossingPost struct {
	// Receipt is the first.
	api.Receipt
	text     string
	device   *Peer
	accepted time.Time
	deleted  bool
}

type crossingPurge struct {
	// ordered is before its request, and over a time at which it was known to have ended.
	ordered, over time.Time
	// sure says that the network was reached, so that it goes on to its end.
	sure bool
}

func (s *postStrand) act(device *Peer, author api.Peer) {
	s.noteEnds()
	switch roll := s.rng.IntN(12); {
	case roll < 8:
		draft := api.Draft{Text: fmt.Sprint("tide n", len(s.posts))}
		if roll < 2 {
			draft.Time = time.Unix(int64(1000+len(s.posts)), 0)
		}
		if receipt, err := author.Publish(s.Ctx, draft); s.taken(err) {
			s.posts = append(s.posts, &crossingPost{Receipt: receipt, text: draft.Text, device: device, accepted: time.Now()})
		}
	case roll < 11 && len(s.posts) > 0:
		post := pick(s.crossing, s.posts[max(len(s.posts)-6, 0):]...)
		_, err := author.Delete(s.Ctx, post.ID, "")
		post.deleted = s.taken(err) || post.deleted
	default:
		purge := &crossingPurge{ordered: time.Now()}
		receipt, err := author.DeletePosts(s.Ctx, api.Purge{All: true})
		purge.sure = s.taken(err) && receipt.State == api.Saved || slices.ContainsFunc(Must(device.Pending(s.Ctx)), isFinal)
		s.purges = append(s.purges, purge)
	}
}

func isFinal(w api.PendingWrite) bool {
	return w.Kind == api.PurgeWrite && !w.Cancellable && time.Since(w.Since).Abs() < 3*time.Second
}

// noteEnds takes the purges to have ended once none is running.
func (s *postStrand) noteEnds() {
	runs := func(w api.PendingWrite) bool { return w.Kind == api.PurgeWrite && w.Held == "" }
	if slices.ContainsFunc(s.devices, func(p *Peer) bool { return slices.ContainsFunc(Must(p.Pending(s.Ctx)), runs) }) {
		return
	}
	for _, purge := range s.purges {
		if purge.over.IsZero() {
			purge.over = time.Now()
		}
	}
}

// fate says whether a post must be gone, and whether it may be. One that crosses a purge may go either way.
func (s *postStrand) fate(post *crossingPost) (must, may bool) {
	must, may = post.deleted, post.deleted
	for _, purge := range s.purges {
		isDatedBefore := post.Time.Before(purge.ordered.Add(-posting.ClockSlack))
		isDatedAfter := post.Time.After(purge.ordered.Add(2 * posting.ClockSlack))
		must = must || purge.sure && post.accepted.Before(purge.ordered) && isDatedBefore
		crosses := !isDatedAfter && (purge.over.IsZero() || post.accepted.Before(purge.over))
		may = may || post.accepted.Before(purge.ordered) || crosses
	}
	return must, may
}

func (s *postStrand) answer(device *Peer, held api.PendingWrite) {
	i := slices.IndexFunc(s.posts, func(post *crossingPost) bool { return post.text == held.Text })
	switch {
	case held.Kind == api.PurgeWrite:
		s.purges = append(s.purges, &crossingPurge{ordered: time.Now()})
		_, err := device.Confirm(s.Ctx, held.ID)
		s.taken(err)
	case held.Kind == api.PostWrite && i >= 0:
		post := s.posts[i]
		if must, _ := s.fate(post); !must {
			if _, err := device.Confirm(s.Ctx, held.ID); s.taken(err) || device == s.authorOn(device) {
				return
			}
		}
		// An app is told if its post cannot be confirmed, and deletes it.
		_, err := s.authorOn(device).Delete(s.Ctx, held.ID, "")
		post.deleted = s.taken(err) || post.deleted
	}
}

func (s *postStrand) check(reader *Peer) {
	s.noteEnds()
	shown := s.FindAll(reader, "tide", api.MaxLimit)
	if byAuthor := s.FindAll(reader, "from:"+hex.EncodeToString(AppKey), api.MaxLimit); !slices.Equal(shown, byAuthor) {
		s.T.Fatalf("the word has %v, and the author %v", shown, byAuthor)
	}
	for _, post := range s.posts {
		receipt := Must(post.device.Receipt(s.Ctx, post.ID))
		shows := slices.Contains(shown, receipt.ID)
		shown = slices.DeleteFunc(shown, func(id string) bool { return id == receipt.ID })
		if must, may := s.fate(post); shows && must || !shows && !may || shows != (receipt.State == api.Saved) {
			s.T.Fatalf("%+v shows: %t, and its receipt says %s", post, shows, receipt.State)
		}
	}
	if len(shown) > 0 {
		s.T.Fatalf("no receipt leads to %v", shown)
	}
}
