package history

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
)

// A history file is a gob stream of frames. The first holds the Run and the
// last is marked End, so a file that lacks it was cut short. Results and peer
// ids recur endlessly, so each is written once, in the first frame that needs
// it, and is known from then on by its place among those of its kind.
type frame struct {
	Format string
	Run    *Run
	End    bool

	Posts    []*Post
	Profiles []*Profile
	PeerIDs  []string

	// Entries are stripped of results and peer ids. Refs holds, for each list
	// that was stripped, in the order of walk, its length and then its places.
	Entries Record
	Refs    []uint32
}

const format = "murmur-lab history 4"

var errBadRef = errors.New("a frame refers to something that was never written")

// walk visits the lists that a file stores by reference.
func (r *Record) walk(posts func(*[]*Post), profiles func(*[]*Profile), peers func(*[]string)) {
	// Shards are copied first because the writer's belong to its caller.
	answer := func(shards *[]Shard) {
		*shards = slices.Clone(*shards)
		for i := range *shards {
			peers(&(*shards)[i].Responders)
		}
	}
	receipt := func(r *Receipt) {
		r.Shards = slices.Clone(r.Shards)
		for i := range r.Shards {
			peers(&r.Shards[i].Replicas)
			peers(&r.Shards[i].Acked)
		}
	}
	for i := range r.Searches {
		posts(&r.Searches[i].Answer.Results)
		answer(&r.Searches[i].Answer.Shards)
	}
	for i := range r.Lookups {
		profiles(&r.Lookups[i].Answer.Results)
		answer(&r.Lookups[i].Answer.Shards)
	}
	for i := range r.Publishes {
		receipt(&r.Publishes[i].Receipt)
	}
	for i := range r.Polls {
		receipt(&r.Polls[i].Receipt)
	}
}

// maxRemembered bounds a dictionary. Forgetting only costs writing a value again.
const maxRemembered = 1 << 20

// dictionary gives the places of the values that a file already holds.
type dictionary[K comparable, V any] struct {
	key    func(V) K
	places map[K]uint32
	count  uint32
}

// strip replaces a list by references, and adds values not yet written to fresh.
func (d *dictionary[K, V]) strip(list, fresh *[]V, refs *[]uint32) {
	if d.places == nil || len(d.places) >= maxRemembered {
		d.places = map[K]uint32{}
	}
	*refs = append(*refs, uint32(len(*list)))
	for _, v := range *list {
		k := d.key(v)
		place, ok := d.places[k]
		if !ok {
			place = d.count
			d.count++
			d.places[k] = place
			*fresh = append(*fresh, v)
		}
		*refs = append(*refs, place)
	}
	*list = nil
}

// restore undoes strip, consuming refs. It reports whether they made sense.
func restore[V any](list *[]V, known []V, refs *[]uint32) bool {
	if len(*refs) == 0 || uint64((*refs)[0]) >= uint64(len(*refs)) {
		return false
	}
	places := (*refs)[1 : 1+(*refs)[0]]
	*refs = (*refs)[1+len(places):]
	*list = slices.Grow([]V(nil), len(places))
	for _, place := range places {
		if uint64(place) >= uint64(len(known)) {
			return false
		}
		*list = append(*list, known[place])
	}
	return true
}

// digest covers every field, so an altered copy is never taken for its original.
type digest [16]byte

func postDigest(p *Post) digest {
	edited := strconv.FormatInt(p.Edited.UnixMicro(), 10)
	return digestOf(uint64(p.Time.UnixNano()), p.Signed, p.Signature, p.ID, p.Author, p.Text, edited)
}

func profileDigest(p *Profile) digest {
	fields := []string{p.Key, p.Username, p.DisplayName, p.Bio}
	for _, version := range p.Merged {
		fields = append(fields, string(version.Signed), string(version.Signature))
	}
	return digestOf(p.Version, p.Signed, p.Signature, fields...)
}

func digestOf(number uint64, signed, signature []byte, fields ...string) digest {
	b := binary.AppendUvarint(make([]byte, 0, 1024), number)
	b = append(binary.AppendUvarint(b, uint64(len(signed))), signed...)
	b = append(binary.AppendUvarint(b, uint64(len(signature))), signature...)
	for _, f := range fields {
		b = append(binary.AppendUvarint(b, uint64(len(f))), f...)
	}
	sum := sha256.Sum256(b)
	return digest(sum[:len(digest{})])
}
