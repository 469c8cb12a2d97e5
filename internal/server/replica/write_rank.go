package replica

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/murmur-search/murmur/internal/proto/wire"
)

// Every record comes first once in turnEvery. New posts are newsLead times as likely to, since only those earn a term lanes.
const turnEvery, newsLead = 30 * time.Second, 4

// rankOf is a record's place among all that are being written at some time. All replicas rank alike,
// so what those that are short of upload take adds up to quorums.
func rankOf(record wire.Ref, recent bool, now time.Time) float64 {
	drawn := float64(binary.BigEndian.Uint32(record[len(record)-4:])) / (1 << 32)
	// Ranks fall with time, so a write finds room where its offer did.
	_, rank := math.Modf(1 + drawn - float64(now.UnixNano()%int64(turnEvery))/float64(turnEvery))
	if recent {
		return rank / newsLead
	}
	return rank
}
