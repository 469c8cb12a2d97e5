package publish

import "context"

// places bound the first tries and the later ones that are under way.
type places struct {
	first *line
	again *retries
}

func newPlaces() places { return places{newLine(maxRounds), newRetries()} }

func (j *job) placesFor(bulky bool) places {
	switch {
	case j.follows():
		return j.duties
	case bulky:
		return j.bulk
	}
	return j.usual
}

// takePlace waits in the line that a delivery's next try belongs in, and reports false if ctx ends first.
func (j *job) takePlace(ctx context.Context, d *delivery, news bool) (leave func(), ok bool) {
	if news {
		return j.news.leave, j.news.enter(ctx, d.queued)
	}
	places := j.placesFor(d.bulky)
	if !d.tried {
		return places.first.leave, places.first.enter(ctx, d.queued)
	}
	try := places.again.enter(ctx, d.queued, d.setback)
	return func() {
		if made := d.queued.IsZero(); made {
			try.end(d.setback, d.saved && j.hasSpareUpload())
		} else {
			try.forgo()
		}
	}, try != nil
}
