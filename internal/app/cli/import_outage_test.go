package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

// cutOff is a peer that answers, though the network does not until some time.
type cutOff struct {
	*scriptedPublisher
	until time.Time
}

func (c cutOff) Search(context.Context, api.Request) (api.Answer[api.Post], error) {
	return api.Answer[api.Post]{Partial: time.Now().Before(c.until)}, nil
}

func TestImportWaitsThroughAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := numberedPostsFile(t, 3, "timed,1999-01-02 03:04:05,public\n")
		found, err := importFlags{}.survey(t.Context(), path, t.Output())
		if err != nil {
			t.Fatal(err)
		}
		until := time.Now().Add(3 * time.Hour)
		im := newImporter(cutOff{newScriptedPublisher(func(string, int) (api.State, error) {
			if time.Now().Before(until) {
				return "", api.Errorf(api.ErrUnavailable, "cannot tell whether the post has been deleted")
			}
			return api.Saved, nil
		}), until}, "key", "")
		if err := im.run(t.Context(), found); err != nil || im.snapshot().saved != 4 {
			t.Errorf("%+v, %v", im.snapshot(), err)
		}
	})
}
