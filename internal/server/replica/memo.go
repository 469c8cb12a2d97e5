package replica

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// memo holds some state for each of the keys that were last used.
type memo[K comparable, V any] struct {
	blank  func() *V
	mu     sync.Mutex
	states *simplelru.LRU[K, *V]
}

func newMemo[K comparable, V any](size int, blank func() *V) *memo[K, V] {
	states, _ := simplelru.NewLRU[K, *V](size, nil) // fails only for a size below 1
	return &memo[K, V]{blank: blank, states: states}
}

// with calls f on a key's state, under the lock.
func (m *memo[K, V]) with(key K, f func(*V)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	state, ok := m.states.Get(key)
	if !ok {
		state = m.blank()
		m.states.Add(key, state)
	}
	f(state)
}

// withAny is with for a key that may well have no state, and should then displace none.
func (m *memo[K, V]) withAny(key K, f func(*V)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if state, ok := m.states.Get(key); ok {
		f(state)
	}
}
