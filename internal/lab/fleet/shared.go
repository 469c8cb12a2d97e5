package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/murmur-search/murmur/internal/base/network"
	"github.com/murmur-search/murmur/internal/base/peerid"
)

// resultsAPart makes a memo keep the last one to two million results.
const resultsAPart = 4096

// sharedCrypto lets the peers of a run in virtual time reuse each other's
// results, since signatures would otherwise take most of the run.
type sharedCrypto struct {
	verdicts memo[bool]
	secrets  memo[[32]byte]
}

func (s *sharedCrypto) verify(key, message, signature []byte) bool {
	input := make([]byte, 0, 1024)
	for _, part := range [][]byte{key, signature, message} {
		input = append(binary.AppendUvarint(input, uint64(len(part))), part...)
	}
	sum := sha256.Sum256(input)
	valid, known := s.verdicts.get(sum)
	if !known {
		valid = network.Verify(key, message, signature)
		s.verdicts.add(sum, valid)
	}
	return valid
}

func (s *sharedCrypto) agree(a, b peerid.ID, compute func() ([]byte, error)) ([]byte, error) {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	pair := sha256.Sum256(append(a[:], b[:]...))
	if secret, known := s.secrets.get(pair); known {
		return secret[:], nil
	}
	secret, err := compute()
	if err == nil {
		s.secrets.add(pair, [32]byte(secret))
	}
	return secret, err
}

// memo keeps recent results by a hash of their input. It has many locks, for peers that run in parallel,
// and no pointer in an entry, which spares the garbage collector.
type memo[V any] [256]struct {
	sync.Mutex
	young, old map[[sha256.Size]byte]V
}

func (m *memo[V]) get(sum [sha256.Size]byte) (V, bool) {
	part := &m[sum[0]]
	part.Lock()
	defer part.Unlock()
	result, known := part.young[sum]
	if !known {
		result, known = part.old[sum]
	}
	return result, known
}

func (m *memo[V]) add(sum [sha256.Size]byte, result V) {
	part := &m[sum[0]]
	part.Lock()
	defer part.Unlock()
	if len(part.young) == 0 || len(part.young) >= resultsAPart {
		part.old, part.young = part.young, map[[sha256.Size]byte]V{}
	}
	part.young[sum] = result
}
