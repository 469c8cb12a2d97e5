package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// leavingPeer has the removal of a profile pending for two looks. The profile shows afterwards if that was cancelled.
type leavingPeer struct {
	api.Peer
	cancelled, erased bool
	looks             int
	// refusal, if set, is the reply to the first request for the removal.
	refusal error
}

func (*leavingPeer) Status(context.Context) (api.Status, error) { return api.Status{}, nil }

func (*leavingPeer) DeletePosts(context.Context, api.Purge) (api.PurgeReceipt, error) {
	return api.PurgeReceipt{State: api.Saved}, nil
}

func (p *leavingPeer) RemoveProfile(context.Context, string) (_ api.ProfileReceipt, err error) {
	err, p.refusal = p.refusal, nil
	return api.ProfileReceipt{Key: "key", State: api.Pending}, err
}

func (p *leavingPeer) Pending(context.Context) (writes []api.PendingWrite, _ error) {
	if p.looks++; p.looks <= 2 {
		writes = append(writes, api.PendingWrite{Kind: api.ProfileWrite, Key: "key"})
	}
	return writes, nil
}

func (p *leavingPeer) Profile(context.Context, string) (answer api.Answer[api.Profile], _ error) {
	if p.cancelled || p.looks <= 2 {
		answer.Results = []api.Profile{{Username: "heron"}}
	}
	return answer, nil
}

func (*leavingPeer) Identities(context.Context) ([]api.Identity, error) {
	return []api.Identity{{Name: "me", Key: "key"}}, nil
}

func (p *leavingPeer) RemoveIdentity(context.Context, string) error {
	p.erased = true
	return nil
}

func TestLeavingKeepsTheSecretIfTheProfilesRemovalIsCancelled(t *testing.T) {
	long.Test(t)
	for _, peer := range []*leavingPeer{{}, {cancelled: true}, {refusal: api.ErrConflict}} {
		stays := peer.cancelled || peer.refusal != nil
		server := servePeer(t, httpapi.Handler(httpapi.Config{Peer: peer, Token: "token"}))
		var output strings.Builder
		code := Run(t.Context(), []string{"leave", "--as", "me", "--yes", "--api", server.Listener.Addr().String()}, nil, &output, &output)
		if server.Close(); peer.erased == stays || peer.erased != (code == exitOK) {
			t.Errorf("%+v: exit %d: %s", peer, code, output.String())
		}
	}
}
