package localnet

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
)

// sampleGap spreads the sample posts over the last few days.
const sampleGap = 47 * time.Minute

//go:embed samples.json
var samplesJSON []byte

// member is an invented account. Its posts are listed newest first.
type member struct {
	api.ProfileDraft
	Posts []string `json:"posts"`
}

// PublishSamples gives the network some invented members and their posts, and returns when the
// posts are saved. Members who exist from an earlier run are left alone.
func (n *Network) PublishSamples(ctx context.Context) error {
	var members []member
	if err := json.Unmarshal(samplesJSON, &members); err != nil {
		return fmt.Errorf("samples: %w", err)
	}
	now := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for i, m := range members {
		// The first peer is the user's own, so it keeps none of these identities.
		peer := n.Peers[1+i%(len(n.Peers)-1)].Client()
		m.As = m.Username
		group.Go(func() error {
			if _, err := peer.CreateIdentity(ctx, m.As, ""); errors.Is(err, api.ErrExists) {
				return nil
			} else if err != nil {
				return err
			}
			for j, text := range m.Posts {
				draft := api.Draft{Text: text, As: m.As, Time: now.Add(-sampleGap * time.Duration(1+i+j*len(members)))}
				group.Go(func() error {
					_, err := PublishAndWait(ctx, peer, draft)
					return err
				})
			}
			_, err := peer.SetProfile(ctx, m.ProfileDraft)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("cannot publish the sample posts: %w", err)
	}
	return nil
}

// PublishAndWait returns only once the post is saved, however long it stays pending.
func PublishAndWait(ctx context.Context, peer api.Peer, draft api.Draft) (api.Receipt, error) {
	receipt, err := peer.Publish(ctx, draft)
	for err == nil && receipt.State == api.Pending {
		if err = pause(ctx); err == nil {
			receipt, err = peer.Receipt(ctx, receipt.ID)
		}
	}
	if err == nil && receipt.State != api.Saved {
		err = fmt.Errorf("post %s is %s", receipt.ID, receipt.State)
	}
	return receipt, err
}
