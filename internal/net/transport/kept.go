package transport

import (
	"sync"

	"github.com/murmur-search/murmur/internal/base/peerid"
)

// keptGeneration is about a member's table and contacts, and the peers whose contact it is, at full size.
const keptGeneration = 4096

// pairSecret is the outcome of a key agreement.
type pairSecret [32]byte

// keptSecrets are those of the peers that meet this one again and again, but so seldom that strangers push their
// sessions out in between. It holds two generations, and drops the older when the newer is full.
type keptSecrets struct {
	mu           sync.Mutex
	newer, older map[peerid.ID]pairSecret
}

func (k *keptSecrets) get(peer peerid.ID) (secret pairSecret, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if secret, ok = k.newer[peer]; !ok {
		secret, ok = k.older[peer]
	}
	return secret, ok
}

// keep adds a session's secret, once. The caller holds Endpoint.mu.
func (k *keptSecrets) keep(s *session) {
	if s.kept {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.newer == nil || len(k.newer) >= keptGeneration {
		k.newer, k.older = map[peerid.ID]pairSecret{}, k.newer
	}
	k.newer[s.id], s.kept = s.secret, true
}
