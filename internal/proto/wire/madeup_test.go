package wire_test

import (
	"context"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/base/codec"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
	"github.com/murmur-search/murmur/internal/lab/simnet"
	"github.com/murmur-search/murmur/internal/net/opcode"
	"github.com/murmur-search/murmur/internal/net/transport"
	"github.com/murmur-search/murmur/internal/node"
)

// madeUpExchanges has one for every method, with every field set. A running peer's handlers give the types,
// so a new method is fuzzed as soon as it has a code.
func madeUpExchanges(t testing.TB) (made []exchange) {
	var served sync.Map
	note := func(_ context.Context, code uint8, _ peerid.Peer, request any, next func() (any, error)) (any, error) {
		reply, err := next()
		served.Store(code, exchange{code: code, name: opcode.Name(code), request: madeUp(request), reply: madeUp(reply)})
		return reply, err
	}
	links := simnet.New(1)
	defer links.Close()
	conn := must(links.Add(simnet.Link{})).Listen()
	peer := must(node.Start(t.Context(), node.Config{Store: simdisk.NewDisk().Open(), Conn: conn, Intercept: note}))
	defer peer.Close()
	endpoint := peer.Client().Endpoint
	for _, code := range opcode.All() {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		self := peerid.Peer{ID: endpoint.ID(), Addr: peer.Addr()}
		_, err := transport.Method[any, cbor.RawMessage]{Code: code}.Call(ctx, endpoint, self, nil)
		cancel()
		e, ok := served.Load(code)
		if !ok {
			t.Fatalf("a storing peer does not serve %s: %v", opcode.Name(code), err)
		}
		made = append(made, e.(exchange))
	}
	return made
}

// plausible values get further into a handler than ones do.
var plausible = func() []any {
	e := shard.Entry{Shard: shard.Word("storm").Shard, Record: must(author.Post(epoch, "O'Brien's storm"))}
	key, value := e.Encode()
	return []any{peerOf(2), peerOf(2).ID, peerOf(2).Addr, e.Shard, e.Record.Raw, key, value}
}()

func madeUp(message any) any {
	value := reflect.New(reflect.TypeOf(message)).Elem()
	fill(value)
	return value.Interface()
}

// fill leaves a value zero if it would otherwise be turned away by the decoder.
func fill(v reflect.Value) {
	for _, known := range plausible {
		if v.Type() == reflect.TypeOf(known) {
			v.Set(reflect.ValueOf(known))
			return
		}
	}
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt(), v.CanUint():
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				fill(value)
			}
		}
	}
	if encoded, err := cbor.Marshal(v.Interface()); err != nil || decodeAs(v.Interface(), encoded) != nil {
		v.SetZero()
	}
}

func decodeAs(message any, encoded []byte) error {
	return codec.Unmarshal(encoded, reflect.New(reflect.TypeOf(message)).Interface())
}
