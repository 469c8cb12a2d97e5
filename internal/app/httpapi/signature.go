package httpapi

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"strings"
)

// Nothing tells a tunnel from another program that forwards to the peer. So a client that may be using one keeps the
// token, and signs each request with it and a nonce of the server's, as HTTP's Digest does (RFC 7616, auth-int).
const (
	signedScheme = "Murmur-Signed"
	// maxNonces bounds those that have been given out and not used.
	maxNonces = 4096
)

// signature cannot be had as a proof, whose text begins with an address.
func signature(token, nonce string, r *http.Request, body []byte) string {
	return nonce + " " + macOf(token, signedScheme, nonce, r.Method, r.URL.RequestURI(), string(body))
}

// offerNonce answers a challenge with one of the server's own.
func (h *handler) offerNonce(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(challengeHeader) != "" {
		nonce := rand.Text()
		h.nonces.Add(nonce, struct{}{})
		w.Header().Set(challengeHeader, nonce)
	}
}

func (h *handler) checkSignature(r *http.Request, given string) error {
	nonce, _, _ := strings.Cut(given, " ")
	if !h.nonces.Remove(nonce) {
		return errWrongToken
	}
	body, err := readBytes(r)
	if err != nil {
		return err
	}
	if !isSecret(given, signature(h.Token, nonce, r, body)) {
		return errWrongToken
	}
	if len(body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	return nil
}

// sendSigned has the other end prove itself first, so that no other program sees the request.
func (c *Client) sendSigned(r *http.Request, body []byte) (*http.Response, error) {
	_, nonce, err := c.challenge(r.Context(), c.http.Do)
	if err != nil {
		return nil, err
	}
	response, err := c.sendAs(signedScheme+" "+signature(c.Token(), nonce, r, body), r)
	if err != nil || response.StatusCode != http.StatusUnauthorized {
		return response, err
	}
	if response.Body.Close(); nonce == "" { // an earlier release
		return nil, errNoProof
	}
	// The token is proven, so this is the link's failure. After a lost reply, net/http repeats a GET with its used nonce.
	return nil, ErrUnauthorized
}
