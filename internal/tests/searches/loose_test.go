package searches_test

import (
	"slices"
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

		// One form's shard never covers for another's.
		for _, p := range w.ReplicasOf(want[1], "ferries") {
			w.Kill(p)
		}
		if answer := Must(w.AnyUp().Search(w.Ctx, api.Request{Query: "ferry", Loose: true})); !answer.Partial {
			t.Errorf("not partial without the shard of ferries: %+v", answer.Shards)
		}
	})
}
