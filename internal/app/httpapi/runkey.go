package httpapi

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"
)

// Any program can take the port of a peer that has stopped, and scripts then send it the token. So knowing the token
// proves nothing about a server. Each run has a key whose private half never leaves its memory, and the token ends
// in the public half.

const (
	challengeHeader = "Murmur-Challenge"
	signatureHeader = "Murmur-Signature"
	// challengePrefix keeps a signed challenge from being of use in a TLS handshake.
	challengePrefix = "murmur page challenge "
)

var errWrongKey = errors.New("the server lacks the key that the token names")

// RunKey is the identity of one run of a server.
type RunKey struct {
	// Token is the secret that requests carry, followed by the public key.
	Token       string
	private     ed25519.PrivateKey
	certificate []byte
}

// NewRunKey makes a key, and a certificate of it for localhost and for addr.
func NewRunKey(addr netip.Addr) (*RunKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "Murmur peer"},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{addr.AsSlice()},
		// The key ends with its run, whatever the clock says (RFC 5280, 4.1.2.5).
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	return &RunKey{runPrefix + rand.Text() + "-" + hex.EncodeToString(public), private, certificate}, err
}

// TLS is the configuration with which a server proves that it has the key.
func (k *RunKey) TLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{k.certificate}, PrivateKey: k.private}},
		SessionTicketsDisabled: true,
	}
}

func (k *RunKey) certificatePEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: k.certificate}))
}

// answerChallenge proves the key to the page, which cannot pin a certificate.
func (k *RunKey) answerChallenge(w http.ResponseWriter, r *http.Request) {
	if challenge := r.Header.Get(challengeHeader); challenge != "" {
		signature := ed25519.Sign(k.private, []byte(challengePrefix+challenge))
		w.Header().Set(signatureHeader, base64.StdEncoding.EncodeToString(signature))
	}
}

// publicKeyIn returns the key that a token ends in, or nil.
func publicKeyIn(token string) ed25519.PublicKey {
	key, err := hex.DecodeString(token[strings.LastIndex(token, "-")+1:])
	if err != nil || len(key) != ed25519.PublicKeySize {
		return nil
	}
	return key
}

// pinnedTo accepts only a server that has the key in the token.
func pinnedTo(token func() string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // the key takes the place of a chain and a name
		VerifyConnection: func(state tls.ConnectionState) error {
			if !publicKeyIn(token()).Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongKey
			}
			return nil
		},
	}
}

// pageHost is the name under which a run serves its page on loopback. Nobody can know it before the run, so no other
// program has left a service worker or a cached page on that origin.
func pageHost(token string) string {
	key := publicKeyIn(token)
	return hex.EncodeToString(key[:min(len(key), 8)]) + ".localhost"
}
