package search

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// AddProfiles gives an answer the profiles of its authors. It leaves out those that could not be read whole, since
// they may be out of date.
func (r *Reader) AddProfiles(ctx context.Context, answer *api.Answer[api.Post]) {
	began := time.Now()
	var mu sync.Mutex
	var reads sync.WaitGroup
	asked, profiles := map[string]bool{}, map[string]api.Profile{}
	for _, post := range answer.Results {
		key, err := posting.ParseKey(post.Author)
		if err != nil || asked[post.Author] {
			continue
		}
		asked[post.Author] = true
		api.CountAuthorRead(ctx)
		reads.Go(func() {
			found, _ := r.Profile(ctx, key) // it is partial if time runs out
			mu.Lock()
			defer mu.Unlock()
			if len(found.Results) > 0 && !found.Unsettled() {
				profiles[post.Author] = found.Results[0]
			}
		})
	}
	reads.Wait()
	answer.Profiles, answer.TookMS = profiles, answer.TookMS+millisecondsSince(began)
}
