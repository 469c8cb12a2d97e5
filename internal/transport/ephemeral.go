package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"golang.org/x/crypto/nacl/box"

	"github.com/murmur-search/murmur/internal/peerid"
)

// No CBOR begins with these bytes.
const asksKey, boxed = 0xfe, 0xff

// ephemeral is a key of one run, inside the pair keys. A caller first asks for the server's.
type ephemeral struct {
	once            sync.Once
	public, private *[32]byte
	servers, shared sync.Map
}

var errUnboxed = errors.New("transport: the box does not open")

func (k *ephemeral) own() *[32]byte {
	k.once.Do(func() { k.public, k.private, _ = box.GenerateKey(rand.Reader) })
	return k.public
}

func (k *ephemeral) with(other [32]byte) *[32]byte {
	if key, ok := k.shared.Load(other); ok {
		return key.(*[32]byte)
	}
	key := new([32]byte)
	k.own()
	box.Precompute(key, &other, k.private)
	k.shared.Store(other, key)
	return key
}

func (k *ephemeral) seal(message []byte, to [32]byte) []byte {
	var nonce [24]byte
	rand.Read(nonce[:])
	return box.SealAfterPrecomputation(slices.Concat([]byte{boxed}, k.own()[:], nonce[:]), message, &nonce, k.with(to))
}

func (k *ephemeral) open(b []byte) ([]byte, bool) {
	if len(b) < 57 || b[0] != boxed {
		return nil, false
	}
	return box.OpenAfterPrecomputation(nil, b[57:], (*[24]byte)(b[33:]), k.with([32]byte(b[1:])))
}

func (e *Endpoint) callBoxed(ctx context.Context, to peerid.Peer, out outgoing) ([]byte, error) {
	request := out.request
	for range 3 {
		out.request = []byte{asksKey}
		if key, ok := e.ephemeral.servers.Load(to.ID); ok {
			out.request = e.ephemeral.seal(request, key.([32]byte))
		}
		reply, err := e.call(ctx, to, out)
		if plain, ok := e.ephemeral.open(reply); ok || err != nil {
			return plain, err
		}
		if len(reply) == 32 {
			e.ephemeral.servers.Store(to.ID, [32]byte(reply))
		}
	}
	return nil, errUnboxed
}

type serving = func(context.Context, *exchange, peerid.Peer, []byte) ([]byte, error)

func (e *Endpoint) unboxing(serve serving) serving {
	return func(ctx context.Context, x *exchange, from peerid.Peer, request []byte) ([]byte, error) {
		if len(request) == 0 || request[0] < asksKey {
			return serve(ctx, x, from, request)
		}
		plain, ok := e.ephemeral.open(request)
		if !ok {
			return e.ephemeral.own()[:], nil
		}
		reply, err := serve(ctx, x, from, plain)
		return e.ephemeral.seal(reply, [32]byte(request[1:])), err
	}
}
