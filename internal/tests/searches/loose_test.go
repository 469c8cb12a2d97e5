package searches_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestALooseSearchPagesThroughEveryFormAndNamesItsQuery(t *testing.T) {
	InWorld(t, 12, 100, func(t *testing.T, w *World) {
		var want []api.Receipt
		for _, text := range []string{"ferry cancelled", "Ferries cancel trips", "cancelling the #ferries", "ferry cancel"} {
			want = append(want, w.Save(w.Peers[0], api.Draft{Text: text}))
		}
		w.Save(w.Peers[0], api.Draft{Text: "ferries run"})
		w.Save(w.Peers[0], api.Draft{Text: "ferret cancelled"})
		time.Sleep(Due)

		request := api.Request{Query: "ferry cancel", Loose: true, Limit: 1}
		var ran, author string
		for i, receipt := range slices.Backward(want) {
			answer := Must(w.Peers[i].Search(w.Ctx, request))
			if answer.Partial || len(answer.Results) != 1 || answer.Results[0].ID != receipt.ID {
				t.Fatalf("post %d: %+v", i, answer)
			}
			if ran, author = answer.Query, answer.Results[0].Author; answer.Next != nil {
				request.Cursor = *answer.Next
			}
		}
		w.Expect(ran, want...)
		w.Expect(ran+" from:"+author, want...)
		w.Expect("ferry cancel", want[3])
		w.Expect("cancelled ferry*", want[0])
		w.Expect("cancell* ferri* from:"+author, want[2])

		// One form's shard never covers for another's.
		for _, p := range w.ReplicasOf(want[1], "ferries") {
			w.Kill(p)
		}
		if answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "ferry", Loose: true})); !answer.Partial {
			t.Errorf("not partial without the shard of ferries: %+v", answer.Shards)
		}
	})
}

func TestAnOROfWordsBesideOthersFindsWhatAScanOfAllPostsDoes(t *testing.T) {
	InWorld(t, 12, 10000, func(t *testing.T, w *World) {
		r := rand.New(rand.NewPCG(1, 2))
		words := strings.Fields("sea wind harbour tide gull lighthouse fog dont") // the commonest first
		texts := make([][]string, 400)
		for i := range texts {
			texts[i] = []string{"x"}
			for rank, word := range words {
				if rank == 0 || r.IntN(1+rank*rank) == 0 {
					texts[i] = append(texts[i], word)
				}
			}
		}
		var posts []api.Receipt
		draw := func() (groups [][]string) {
			order := r.Perm(len(words))
			for _, size := range []int{2 + r.IntN(3), 1 + r.IntN(3)} {
				groups = append(groups, nil)
				for _, i := range order[:size] {
					groups[len(groups)-1] = append(groups[len(groups)-1], words[i])
				}
				order = order[size:]
			}
			return groups
		}
		queryOf := func(groups [][]string) string {
			return "(" + strings.Join(groups[0], " OR ") + ") (" + strings.Join(groups[1], " OR ") + ")"
		}
		matches := func(groups [][]string) (want []api.Receipt) {
			for i, post := range posts {
				has := func(word string) bool { return slices.Contains(texts[i], word) }
				if slices.ContainsFunc(groups[0], has) && slices.ContainsFunc(groups[1], has) {
					want = append(want, post)
				}
			}
			return want
		}
		live := map[*Stream][][]string{}
		for _, p := range w.Peers[:6] {
			groups := draw()
			live[w.Watch(p, queryOf(groups))] = groups
		}
		time.Sleep(Due)
		posts = w.PublishMany(len(texts), 20*time.Millisecond, func(i int) api.Draft {
			return api.Draft{Text: strings.Join(texts[i], " ")}
		})
		if home := w.ReplicasOf(posts[0], "sea"); !slices.ContainsFunc(posts, func(p api.Receipt) bool {
			return !slices.Equal(w.ReplicasOf(p, "sea"), home)
		}) {
			t.Error("the commonest word has no lanes")
		}
		time.Sleep(Due)
		for stream, groups := range live {
			stream.Expect(t, "current", matches(groups))
		}
		for range 40 {
			groups := draw()
			var want []string
			for _, post := range matches(groups) {
				want = append(want, post.ID)
			}
			got := w.FindAll(w.AnyUp(), queryOf(groups), 5+r.IntN(60))
			if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
				t.Errorf("%s finds %d posts, want %d", queryOf(groups), len(got), len(want))
			}
		}
	})
}

func TestAnotherWordCoversForAFormWhoseShardIsSilent(t *testing.T) {
	InWorld(t, 24, 100, func(t *testing.T, w *World) {
		words := strings.Fields("fog mist rain gale tide gull reef sand salt wind wave pier")
		post := w.Save(w.Peers[0], api.Draft{Text: "lighthouses " + strings.Join(words, " ")})
		lost := w.ReplicasOf(post, "lighthouses")
		words = slices.DeleteFunc(words, func(word string) bool {
			return slices.ContainsFunc(w.ReplicasOf(post, word), func(p *Peer) bool { return slices.Contains(lost, p) })
		})
		reader := w.AddOutsider()
		time.Sleep(Due)
		for _, p := range lost {
			w.Kill(p)
		}
		query := "(lighthouse OR lighthouses) (" + words[0] + " OR " + words[1] + ")"
		answer := Must(reader.Search(w.Ctx, api.Request{Query: query}))
		isCovered := func(s api.ShardAnswer) bool { return s.Term == "lighthouses" && s.Covered }
		isLacking := func(s api.ShardAnswer) bool { return s.State == api.Missing && !s.Covered }
		if len(answer.Results) != 1 || !slices.ContainsFunc(answer.Shards, isCovered) ||
			slices.ContainsFunc(answer.Shards, isLacking) {
			t.Errorf("%d results, shards %.12v", len(answer.Results), answer.Shards)
		}
	})
}
