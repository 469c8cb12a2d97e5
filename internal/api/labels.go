package api

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/murmur-search/murmur/internal/data/text"
)

// maxBareReplies bounds the walk up a thread whose replies name only their parents. Each step is a read.
const maxBareReplies = 8

// Labelling is what a draft says of itself in its text and labels.
type Labelling struct {
	// Labels are the draft's own, and then those that were found.
	Labels []string `json:"labels"`
	// Unresolved are the reply:ID and @names for which a label may be lacking: their shards did not answer,
	// the post or the name is unknown, or there was no room.
	Unresolved []string `json:"unresolved"`
}

// LabelsFor completes a draft's labels. A reply gains its thread's root:ID and its parent's to:KEY. Each @name in the
// text gains a to:KEY for those who are now called so, in the order of a search for people.
func LabelsFor(ctx context.Context, peer Peer, draft Draft) (Labelling, error) {
	if err := text.CheckLabelled(draft.Text, draft.Labels); err != nil {
		return Labelling{}, Errorf(ErrInvalid, "%w", err)
	}
	var sources []labelSource
	if parent, isReply := labelValue(draft.Labels, "reply"); isReply {
		sources = append(sources, labelSource{name: "reply:" + parent})
	}
	for _, name := range text.Mentions(draft.Text) {
		sources = append(sources, labelSource{name: name})
	}
	var reads sync.WaitGroup
	for i := range sources[:min(len(sources), text.MaxLabels)] {
		reads.Go(func() { sources[i].read(ctx, peer, draft) })
	}
	reads.Wait()
	return labellingOf(draft.Labels, sources), ctx.Err()
}

// A labelSource is a reply:ID or an @name, and the labels that follow from it.
type labelSource struct {
	name     string
	labels   []string
	complete bool
}

func (s *labelSource) read(ctx context.Context, peer Peer, draft Draft) {
	if parent, isReply := strings.CutPrefix(s.name, "reply:"); isReply {
		_, hasRoot := labelValue(draft.Labels, "root")
		s.readThread(ctx, peer, parent, hasRoot)
		return
	}
	answer, err := peer.People(ctx, Request{Query: s.name, Limit: text.MaxLabels + 1, Unmuted: true})
	for _, profile := range answer.Results {
		if name, _ := text.FoldUsername(profile.Username); "@"+name == s.name {
			s.labels = append(s.labels, "to:"+profile.Key)
		}
	}
	s.complete = err == nil && !answer.Unsettled() && len(s.labels) > 0
}

func (s *labelSource) readThread(ctx context.Context, peer Peer, id string, hasRoot bool) {
	for range maxBareReplies {
		answer, err := peer.Post(ctx, id)
		if err != nil || len(answer.Results) == 0 {
			return
		}
		post := answer.Results[0]
		if s.labels == nil {
			s.labels = []string{"to:" + post.Author}
		}
		root, namesRoot := labelValue(post.Labels, "root")
		parent, isReply := labelValue(post.Labels, "reply")
		switch {
		case hasRoot:
		case namesRoot:
			s.labels = slices.Insert(s.labels, 0, "root:"+root)
		case !isReply:
			s.labels = slices.Insert(s.labels, 0, "root:"+id)
		default:
			id = parent
			continue
		}
		s.complete = true
		return
	}
}

// labellingOf takes one label from each source in turn, so that copies of one name cannot crowd out another.
func labellingOf(own []string, sources []labelSource) Labelling {
	l := Labelling{Labels: append([]string{}, own...), Unresolved: []string{}}
	lacks := func(label string) bool { return !slices.Contains(l.Labels, label) }
	for turn := range text.MaxLabels {
		for _, s := range sources {
			if turn < len(s.labels) && lacks(s.labels[turn]) && len(l.Labels) < text.MaxLabels {
				l.Labels = append(l.Labels, s.labels[turn])
			}
		}
	}
	for _, s := range sources {
		if !s.complete || slices.ContainsFunc(s.labels, lacks) {
			l.Unresolved = append(l.Unresolved, s.name)
		}
	}
	return l
}

func labelValue(labels []string, name string) (value string, found bool) {
	for _, label := range labels {
		if value, found = strings.CutPrefix(label, name+":"); found {
			return value, true
		}
	}
	return "", false
}
