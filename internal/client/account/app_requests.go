package account

import (
	"bytes"
	"slices"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
)

// Anybody can take a signed post from a search and send it again. So an app also signs which request makes the post, or
// a stranger could tie the app's next request ids to an old one.

// requestMessage follows the record of a post that has a request id, and precedes any permit.
func requestMessage(network [16]byte, post *posting.Record, requestID string) []byte {
	return slices.Concat([]byte("murmur request "), network[:], post.ID[:], []byte(requestID))
}

func (a *Account) checkRequestID(post *posting.Record, signed api.Prepared) error {
	if signed.RequestID == "" || post.Kind != posting.Post {
		return nil
	}
	message := requestMessage(a.rules.ID(), post, signed.RequestID)
	at := slices.IndexFunc(signed.Messages, func(m []byte) bool { return bytes.Equal(m, message) })
	if at < 0 || !a.publisher.Verifier.Signature(post.Author[:], message, signed.Signatures[at]) {
		return api.Errorf(api.ErrInvalid, "the request id is not signed; prepare the post with it, and sign every message")
	}
	return nil
}
