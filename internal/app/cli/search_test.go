package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/murmur-search/murmur/internal/api"
)

type renamingPeer struct {
	api.Peer
	profiles []api.Profile
}

func (p *renamingPeer) Profile(context.Context, string) (api.Answer[api.Profile], error) {
	return api.Answer[api.Profile]{Results: p.profiles}, nil
}

func TestALiveSearchFollowsARenameAndARemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &renamingPeer{}
		names, err := newUsernames(peer)
		if err != nil {
			t.Fatal(err)
		}
		for _, profiles := range [][]api.Profile{{{Username: "before"}}, {{Username: "after"}}, nil} {
			var out, want strings.Builder
			post, name := api.Post{Author: strings.Repeat("ab", 32), Text: "hello"}, ""
			if peer.profiles = profiles; profiles != nil {
				name = profiles[0].Username
			}
			names.print(t.Context(), &session{out: &out}, post)
			if printPost(&want, post, name); out.String() != want.String() {
				t.Errorf("it prints %q, not %q", &out, &want)
			}
			time.Sleep(10 * time.Second)
		}
	})
}
