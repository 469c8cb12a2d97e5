package api

import (
	"context"
	"sync/atomic"
)

type meterKey struct{}

// Metered returns a context that counts the reads of authors' own shards which its request causes.
func Metered(ctx context.Context) (context.Context, *atomic.Int32) {
	reads := new(atomic.Int32)
	return context.WithValue(ctx, meterKey{}, reads), reads
}

// CountAuthorRead notes such a read, if anybody counts.
func CountAuthorRead(ctx context.Context) {
	if reads, ok := ctx.Value(meterKey{}).(*atomic.Int32); ok {
		reads.Add(1)
	}
}
