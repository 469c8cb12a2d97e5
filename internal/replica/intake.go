package replica

import (
	"encoding/binary"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/murmur-search/murmur/internal/wire"
)

const (
	// writersShare is the part of the upload budget that answering writers gets, whatever else wants it.
	writersShare = 0.25
	writersBurst = 2 * time.Second
	// Beyond that share, every writer is answered while takeAllAbove of the budget is unspent, and none below takeNoneBelow.
	// That is about where writers' lookups are refused, or those would take the upload from the writes that they are for.
	takeAllAbove, takeNoneBelow = 0.3, 0.12
	// halvings is how often the part that is answered halves between those two.
	halvings = 6
	// Every record comes first once in turnEvery. New posts are newsLead times as likely to, since only those earn a term lanes.
	turnEvery, newsLead = 30 * time.Second, 4

	// What it takes to answer a writer, to tell it the set besides, and to look up signers.
	answerBytes, setBytes, vouchBytes = 90, 200, 300
)

// intake chooses the writers that a replica answers. The others hear nothing, since a refusal costs as much as an
// acknowledgement. All replicas rank records alike, so what they take adds up to quorums.
type intake struct {
	headroom func() float64
	assured  *rate.Limiter
}

func newIntake(bitsPerSecond int, headroom func() float64) intake {
	bytesPerSecond := float64(max(bitsPerSecond, 0)) / 8 * writersShare
	return intake{headroom, rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond*writersBurst.Seconds()), 2*vouchBytes))}
}

// take reports whether there is room for work of some rank, from 0 for the first to 1 for the last, and if so counts its bytes.
func (in intake) take(rank float64, bytes int) bool {
	now := time.Now()
	spare := (in.headroom() - takeNoneBelow) / (takeAllAbove - takeNoneBelow)
	assured := 2 * (in.assured.TokensAt(now) - float64(bytes)) / float64(in.assured.Burst())
	if max(spare, assured) < max(1+math.Log2(rank)/halvings, 0) {
		return false
	}
	in.assured.AllowN(now, bytes) // what the share lacks has come out of the spare
	return true
}

// rankOf is a record's place among all that are being written at some time.
func rankOf(record wire.Ref, recent bool, now time.Time) float64 {
	drawn := float64(binary.BigEndian.Uint32(record[len(record)-4:])) / (1 << 32)
	// Ranks fall with time, so a write finds room where its offer did.
	_, rank := math.Modf(1 + drawn - float64(now.UnixNano()%int64(turnEvery))/float64(turnEvery))
	if recent {
		return rank / newsLead
	}
	return rank
}
