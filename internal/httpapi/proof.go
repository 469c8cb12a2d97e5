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
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte(address + " " + challenge))
	return address + " " + hex.EncodeToString(mac.Sum(nil))
}

// AnswerChallenge adds to a reply the proof that its request asks for, if any. address is the server's own.
func AnswerChallenge(w http.ResponseWriter, r *http.Request, token, address string) {
	if challenge := r.Header.Get(challengeHeader); challenge != "" {
		w.Header().Set(proofHeader, proof(token, address, challenge))
	}
}

// demandProof makes c send nothing on a connection until its other end has proved that it knows the token.
// With tunnelled, that end may know itself by another address.
func (c *Client) demandProof(tunnelled bool) *Client {
	c.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		prover, err := c.challenge(conn)
		if err == nil && prover != c.address && !tunnelled {
			err = errNoProof
		}
		if err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
	return c
}

// challenge returns the address of the peer that gave a true proof on conn.
func (c *Client) challenge(conn net.Conn) (prover string, err error) {
	if err := conn.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return "", err
	}
	request, err := http.NewRequest(http.MethodHead, "http://"+c.address+"/v1/status", nil)
	if err != nil {
		return "", err
	}
	challenge := rand.Text()
	request.Header.Set(challengeHeader, challenge)
	if err := request.Write(conn); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxBodyBytes)), request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	given := response.Header.Get(proofHeader)
	prover, _, _ = strings.Cut(given, " ")
	if !hmac.Equal([]byte(given), []byte(proof(c.token, prover, challenge))) {
		return "", errNoProof
	}
	return prover, conn.SetDeadline(time.Time{})
}
