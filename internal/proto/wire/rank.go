package wire

import (
	"encoding/binary"

	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/net/upload"
)

// turnMS is the time in which every reader comes first once.
const turnMS = 30_000

// sortHoldersReads ranks a shard's readers as its other holders do. Reads for relays, writers and upkeep are no
// part of that crowd.
func sortHoldersReads(reader peerid.Peer, request *Request[Read]) upload.Work {
	read := &request.Body
	if read.Relaying || read.Admitting || read.Limit == 0 || read.TimeMS == 0 {
		return sortReads(upload.Pages)(reader, request)
	}
	var place uint64
	if !read.Insists { // places fall with time, so a second request finds room where the first did
		place = (binary.BigEndian.Uint64(reader.ID[:])%turnMS + turnMS - uint64(read.TimeMS)%turnMS) % turnMS
	}
	return upload.Work{Share: upload.Pages, Topic: uint64(read.Shard.Position()), Rank: float64(place+1) / turnMS}
}
