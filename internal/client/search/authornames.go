package search

import (
	"context"
	"sync"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/meter"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// profilesTime is the part of a search's time that is kept for its authors' profiles.
const profilesTime = 400 * time.Millisecond

// timeFor returns how long a request's posts may take.
func timeFor(request api.Request) time.Duration {
	if request.Profiles {
		return Deadline - profilesTime
	}
	return Deadline
}

// AddProfiles gives an answer the profiles of its authors. It leaves out those that could not be read whole, since
// they may be out of date.
func (r *Reader) AddProfiles(ctx context.Context, answer *api.Answer[api.Post]) {
	began, took := time.Now(), time.Duration(answer.TookMS*float64(time.Millisecond))
	ctx, cancel := context.WithTimeout(ctx, max(Deadline-took, profilesTime))
	defer cancel()
	var mu sync.Mutex
	var reads sync.WaitGroup
	asked, profiles := map[string]bool{}, map[string]api.Profile{}
	for _, post := range answer.Results {
		key, err := posting.ParseKey(post.Author)
		if err != nil || asked[post.Author] {
			continue
		}
		asked[post.Author] = true
		reads.Go(func() {
			found, _ := r.Profile(meter.OneOfMany(ctx), key) // it is partial if time runs out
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
