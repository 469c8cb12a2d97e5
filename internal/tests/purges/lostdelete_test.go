package purges_test

import (
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestADraftWhoseDeleteOrEditItsShardHasLostBringsNoTextBack(t *testing.T) {
	beforeALoss(t, member, func(t *testing.T, l *lostShard) {
		old, phone, laptop := time.Now().Add(-time.Hour), l.phone, l.laptop
		var drafts []api.Draft
		var ids []string
		for _, word := range l.words[:4] {
			drafts = append(drafts, api.Draft{Text: word, Time: old})
			ids = append(ids, Must(phone.Publish(l.Ctx, drafts[len(ids)])).ID)
		}
		edits := map[string]string{ids[1]: l.words[1] + " kept", ids[2]: l.words[4]}
		Must(phone.Delete(l.Ctx, ids[0], ""))
		Must(phone.Edit(l.Ctx, ids[1], api.Edit{Text: edits[ids[1]]}))
		Must(phone.Edit(l.Ctx, ids[2], api.Edit{Text: edits[ids[2]]}))
		Must(phone.Delete(l.Ctx, ids[3], ""))
		l.Drain(l.phone)
		l.lose(l.phone)

		for i, draft := range drafts {
			receipt := Must(laptop.Publish(l.Ctx, draft))
			if isDeleted := edits[ids[i]] == ""; receipt.ID != ids[i] || isDeleted != (receipt.State == api.Deleted) {
				t.Errorf("draft %d of post %s: %s is %s", i, ids[i], receipt.ID, receipt.State)
			}
			Must(laptop.Publish(l.Ctx, api.Draft{Text: l.words[5], Time: old})) // so that the next meets a leap
		}
		l.Drain(l.laptop)
		time.Sleep(Due)
		answer := Must(l.laptop.Search(l.Ctx, api.Request{Query: "from:" + keyOf(l.World, laptop).String()}))
		for _, post := range answer.Results {
			if post.Text != l.words[5] && post.Text != edits[post.ID] {
				t.Errorf("%q is back", post.Text)
			}
		}
		if len(answer.Results) != len(edits)+1 {
			t.Errorf("the author has %d posts", len(answer.Results))
		}
	})
}
