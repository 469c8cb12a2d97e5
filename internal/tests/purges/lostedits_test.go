package purges_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

func TestAnOfflineEditLosesToLaterWritesThatItsShardHasLost(t *testing.T) {
	for _, comesBackFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("under the flag ", comesBackFirst), func(t *testing.T) {
			beforeALoss(t, member, func(_ *testing.T, l *lostShard) {
				added, old := l.words[0], l.words[1:5]
				var posts []api.Receipt
				for _, word := range old {
					posts = append(posts, l.Save(l.laptop, api.Draft{Text: word}))
				}
				Offline(l.laptop, true)
				for i, post := range posts {
					Must(l.laptop.Edit(l.Ctx, post.ID, api.Edit{Text: added + " " + old[i]}))
				}
				time.Sleep(time.Minute)
				l.delete(l.phone, posts[0].ID)
				Must(l.phone.Edit(l.Ctx, posts[1].ID, api.Edit{Text: old[1] + " " + l.words[5]}))
				Must(l.phone.Edit(l.Ctx, posts[2].ID, api.Edit{Text: l.words[6]}))
				l.Drain(l.phone)

				l.kill(l.phone)
				if Offline(l.laptop, !comesBackFirst); comesBackFirst {
					time.Sleep(time.Minute)
				}
				l.AcceptLoss(l.members[shardHolders:])
				Offline(l.laptop, false)
				l.Drain(l.laptop)
				time.Sleep(Due)
				l.ExpectShown(added, posts[3])
				l.ExpectShown(l.words[5], posts[1])
				l.ExpectShown(l.words[6], posts[2])
			})
		})
	}
}
