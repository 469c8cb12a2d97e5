package localnet

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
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

// samplesFile holds the time from which the samples are dated while they are being published, and samplesDone after.
const samplesFile, samplesDone = "samples", "published"

// PublishSamples gives the network some invented members and their posts, and returns when the
// posts are saved. It finishes what an earlier run began, and publishes nothing twice.
func (n *Network) PublishSamples(ctx context.Context) error {
	if err := n.publishSamples(ctx); err != nil {
		return fmt.Errorf("cannot publish the sample posts: %w", err)
	}
	return httpapi.WriteLine(n.dir, samplesFile, samplesDone)
}

func (n *Network) publishSamples(ctx context.Context) error {
	var members []member
	noted, _ := httpapi.ReadLine(n.dir, samplesFile) // a new network has none
	if err := json.Unmarshal(samplesJSON, &members); err != nil || noted == samplesDone {
		return err
	}
	homes, err := n.homesOfIdentities(ctx)
	if err != nil {
		return err
	}
	dated, err := time.Parse(time.RFC3339Nano, noted)
	if err != nil {
		if slices.ContainsFunc(members, func(m member) bool { return homes[m.Username] != nil }) {
			return nil // by a release that kept no note
		}
		dated = time.Now()
		if err := httpapi.WriteLine(n.dir, samplesFile, dated.Format(time.RFC3339Nano)); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, m := range members {
		peer := cmp.Or(homes[m.Username], n.Peers[1+i%(len(n.Peers)-1)]).Client()
		m.As = m.Username
		group.Go(func() error {
			if _, err := peer.CreateIdentity(ctx, m.As, ""); err != nil && !errors.Is(err, api.ErrExists) {
				return err
			}
			for j, text := range m.Posts {
				draft := api.Draft{Text: text, As: m.As, Time: dated.Add(-sampleGap * time.Duration(1+i+j*len(members)))}
				group.Go(func() error {
					_, err := PublishAndWait(ctx, peer, draft)
					return err
				})
			}
			_, err := peer.SetProfile(ctx, m.ProfileDraft)
			return err
		})
	}
	return group.Wait()
}

// homesOfIdentities returns the peers by the names of their identities. The first is the user's own, and keeps no sample's.
func (n *Network) homesOfIdentities(ctx context.Context) (map[string]*Peer, error) {
	homes := map[string]*Peer{}
	for _, peer := range n.Peers[1:] {
		identities, err := peer.Client().Identities(ctx)
		if err != nil {
			return nil, err
		}
		for _, identity := range identities {
			homes[identity.Name] = peer
		}
	}
	return homes, nil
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
