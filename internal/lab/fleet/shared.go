package fleet

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/murmur-search/murmur/internal/network"
	"github.com/murmur-search/murmur/internal/transport"
)

const sharedResults = 1 << 20

// sharedCrypto lets the peers of a run in virtual time reuse each other's
// results, since signatures would otherwise take most of the run.
type sharedCrypto struct {
	verdicts *lru.Cache[[sha256.Size]byte, bool]
	secrets  *lru.Cache[[2]transport.ID, []byte]
}

func newSharedCrypto() *sharedCrypto {
	s := &sharedCrypto{}
	s.verdicts, _ = lru.New[[sha256.Size]byte, bool](sharedResults) // fails only for a size below 1
	s.secrets, _ = lru.New[[2]transport.ID, []byte](sharedResults)
	return s
}

func (s *sharedCrypto) verify(key, message, signature []byte) bool {
	input := make([]byte, 0, 1024)
	for _, part := range [][]byte{key, signature, message} {
		input = append(binary.AppendUvarint(input, uint64(len(part))), part...)
	}
	sum := sha256.Sum256(input)
	valid, known := s.verdicts.Get(sum)
	if !known {
		valid = network.Verify(key, message, signature)
		s.verdicts.Add(sum, valid)
	}
	return valid
}

func (s *sharedCrypto) agree(a, b transport.ID, compute func() ([]byte, error)) ([]byte, error) {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	if secret, known := s.secrets.Get([2]transport.ID{a, b}); known {
		return secret, nil
	}
	secret, err := compute()
	if err == nil {
		s.secrets.Add([2]transport.ID{a, b}, secret)
	}
	return secret, err
}
