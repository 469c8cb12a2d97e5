package hostile

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/ring"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/lease"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// twinKeys have their claims in one shard. Finding them took 76 million draws, and they have no proof of work.
func twinKeys(network [16]byte) (first, second posting.Signer) {
	drawn := func(n uint32) posting.Signer {
		seed := append(binary.BigEndian.AppendUint32(nil, n), make([]byte, 28)...)
		return posting.Signer{Network: network, Secret: ed25519.NewKeyFromSeed(seed)}
	}
	return drawn(36984286), drawn(76249488)
}

// claimAsTwins has three of a gate sign a slot for one twin, and then summons them to sign it for the other.
func claimAsTwins() []trick {
	return every(20*time.Second, func(ctx context.Context, a *agent) {
		first, second := twinKeys(a.signer.Network)
		gate := lease.Set(a.replicasOf(ctx, shard.Author(first.Key(), shard.Claims).Position()))
		if len(gate) < ring.Replicas {
			return
		}
		request := func(by posting.Signer) wire.Request[wire.Admit] {
			claim := must(by.Claim(posting.Slot{Period: a.period()}, posting.Sum{1}))
			return wire.Request[wire.Admit]{Named: gate.Name(), Body: wire.Admit{Period: claim.ID.Order(), Claim: claim.Raw}}
		}
		// Their answers matter only to the jury.
		for _, replica := range gate[ring.Quorum:] {
			_, _ = ask(ctx, a, wire.AdmitMethod, replica, request(second))
		}
		for _, replica := range gate[:ring.Quorum] {
			_, _ = ask(ctx, a, wire.AdmitMethod, replica, request(first))
			appeal := wire.Summons{Replica: replica, Code: wire.AdmitMethod.Code, Nonce: a.random()}
			appeal.Request = must(cbor.Marshal(request(second)))
			_, _ = ask(ctx, a, wire.AppealMethod, gate[ring.Quorum], appeal)
		}
	})
}
