module github.com/murmur-search/murmur/experiments/quic

go 1.26.0

require (
	github.com/murmur-search/murmur v0.0.0
	github.com/quic-go/quic-go v0.66.0
)

require (
	filippo.io/edwards25519 v1.2.0 // indirect
	github.com/fxamacker/cbor/v2 v2.10.0 // indirect
	github.com/hashicorp/golang-lru/v2 v2.0.7 // indirect
	github.com/x448/float16 v0.8.4 // indirect
	golang.org/x/crypto v0.62.0 // indirect
	golang.org/x/net v0.65.0 // indirect
	golang.org/x/sys v0.51.0 // indirect
)

replace github.com/murmur-search/murmur => ../..
