package httpapi

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"
)

// A crashed peer leaves its address behind, and any program can then take its port. So a client
// first has the other end of each connection prove that it knows it.
const (
	challengeHeader = "Murmur-Challenge"
	proofHeader     = "Murmur-Proof"
)

var errNoProof = errors.New("no proof of the token")

// proof names the prover's address, so that another program cannot pass the true peer's proof off as its own.
func proof(token, address, challenge string) string {
	return address + " " + macOf(token, address, challenge)
}

func macOf(token string, words ...string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(strings.Join(words, " ")))
	return hex.EncodeToString(mac.Sum(nil))
}

// AnswerChallenge adds to a reply the proof that its request asks for, if any. address is the server's own.
func AnswerChallenge(w http.ResponseWriter, r *http.Request, token, address string) {
	if challenge := r.Header.Get(challengeHeader); challenge != "" {
		w.Header().Set(proofHeader, proof(token, address, challenge))
	}
}

// dialProven returns a connection whose other end has proved that it knows the token, and has this very address.
func (c *Client) dialProven(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	prover, _, err := c.challenge(ctx, func(request *http.Request) (*http.Response, error) {
		if err := errors.Join(conn.SetDeadline(time.Now().Add(replyTimeout)), request.Write(conn)); err != nil {
			return nil, err
		}
		return http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxBodyBytes)), request)
	})
	if err == nil && prover != address {
		err = errNoProof
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, conn.SetDeadline(time.Time{})
}

type roundTrip func(*http.Request) (*http.Response, error)

// challenge returns the address of the peer that gave a true proof, and the nonce that it offered.
func (c *Client) challenge(ctx context.Context, send roundTrip) (prover, nonce string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "http://"+c.Address()+"/v1/status", nil)
	if err != nil {
		return "", "", err
	}
	challenge := rand.Text()
	request.Header.Set(challengeHeader, challenge)
	response, err := send(request)
	if err != nil {
		return "", "", err
	}
	defer response.Body.Close()
	given := response.Header.Get(proofHeader)
	prover, _, _ = strings.Cut(given, " ")
	if !c.findToken(func(token string) bool { return isSecret(given, proof(token, prover, challenge)) }) {
		return "", "", errNoProof
	}
	return prover, response.Header.Get(challengeHeader), nil
}

// findToken reports whether the client's token is proven, or else a newer one in its folder, which it then takes.
func (c *Client) findToken(isProven func(token string) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !isProven(c.token) && c.dir != "" {
		if newer, _ := ReadLine(c.dir, TokenFile); newer != "" && isProven(newer) {
			c.token = newer
		}
	}
	return isProven(c.token)
}
