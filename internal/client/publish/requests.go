package publish

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/metakey"
	"github.com/murmur-search/murmur/internal/disk/store"
)

// request ties a caller's request id to the post that it first made. On disk it is
//
//	"request/" | hash of the id and the author (16)  →  the post's ID (32) | hash of the id and the content (16)
//
// The id itself is not stored, so the entry of a deleted post confirms no guess at its text.
type request struct{ key, content []byte }

func requestOf(id string, post *posting.Record) request {
	if strings.HasSuffix(id, "\x00") {
		id += "\xff" // HMAC pads its key with zeros
	}
	hash := func(data []byte) []byte {
		mac := hmac.New(sha256.New, []byte(id))
		mac.Write(data)
		return mac.Sum(nil)[:16]
	}
	content := append(binary.BigEndian.AppendUint16(nil, uint16(len(post.Payload))), post.Payload...)
	for _, label := range post.Labels {
		content = append(content, label+"\xff"...) // no text has this byte
	}
	return request{key: append([]byte(metakey.RequestPrefix), hash(post.Author[:])...), content: hash(append(content, post.Text...))}
}

// Requested returns the ID of the post that a request will be answered with, and whether its id was used before.
func (p *Publisher) Requested(post *posting.Record, origin Origin) (id posting.ID, repeats bool, err error) {
	if origin.RequestID == "" {
		return post.ID, false, nil
	}
	r := requestOf(origin.RequestID, post)
	made, err := store.Get(p.Store, store.Meta, r.key)
	if err != nil || made == nil {
		return post.ID, false, err
	}
	first, same := bytes.CutSuffix(made, r.content)
	if !same || len(first) != len(id) || origin.Dated && posting.ID(first).Order() != post.ID.Order() {
		return id, true, api.Errorf(api.ErrConflict, "this request id has already made a different post")
	}
	return posting.ID(first), true, nil
}

// postOnce publishes a post unless the request has made one before, whose receipt it then returns.
func (p *Publisher) postOnce(ctx context.Context, post *posting.Record, origin Origin) (api.Receipt, error) {
	r := requestOf(origin.RequestID, post)
	done, err := p.TakeTurn(ctx, string(r.key))
	if err != nil {
		return api.Receipt{}, err
	}
	defer done()
	switch id, repeats, err := p.Requested(post, origin); {
	case err != nil:
		return api.Receipt{}, err
	case repeats:
		return p.Receipt(id)
	}
	return p.post(ctx, post, origin, func(w store.Writer) error { return w.Put(store.Meta, r.key, append(post.ID[:], r.content...)) })
}

// UpdateRequests has an author's requests name their posts by the present IDs, before the first are forgotten.
func UpdateRequests(w store.Writer, author posting.Key) (err error) {
	updated := map[string][]byte{}
	for key, made := range store.Under(w, store.Meta, []byte(metakey.RequestPrefix)) {
		if len(made) >= len(posting.ID{}) && posting.ID(made).By(author) {
			updated[string(key)] = bytes.Clone(made)
		}
	}
	for key, made := range updated {
		if current := CurrentIn(w, posting.ID(made)); current != posting.ID(made) {
			copy(made, current[:])
			err = cmp.Or(err, w.Put(store.Meta, []byte(key), made))
		}
	}
	return err
}

// HasTaken reports whether a record is pending or is a post with a receipt for it or for a later version,
// or its request has made a post.
func (p *Publisher) HasTaken(record *posting.Record, requestID string) bool {
	key := taskKey(record.ID, record.Sum)
	p.mu.Lock()
	pending := p.jobAt(key) != nil // first, since a job leaves its receipt before it ends
	p.mu.Unlock()
	_, repeats, _ := p.Requested(record, Origin{RequestID: requestID}) // a conflict is for the write to report
	receipt, _ := p.kept(record.ID)
	return pending || repeats || record.Kind == posting.Post && (receipt.State == api.Deleted || p.hasSaved(record))
}

// hasSaved reports whether a post's receipt is for that version, or a later one.
func (p *Publisher) hasSaved(version *posting.Record) bool {
	saved := p.SavedPost(version.ID)
	return saved != nil && !version.Supersedes(saved)
}
