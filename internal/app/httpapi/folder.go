package httpapi

import (
	"cmp"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

// The files in a peer's folder through which other programs find it.
const (
	// TokenFile holds the secret that every request carries. It is new at each start.
	TokenFile = "api-token"
	// certificateFile lets a script check, by TLS, that it has reached this run of the peer.
	certificateFile = "api-certificate"
	// metricsTokenFile holds a secret that lasts, and reads only the metrics.
	metricsTokenFile = "metrics-token"
	// AddressFile holds the API's HOST:PORT while it is served.
	AddressFile = "api-address"
	// PeerAddressFile holds the HOST:PORT on which the peer last listened for other peers.
	PeerAddressFile = "peer-address"
)

// Dial returns a client for the peer that runs on dir, which talks to nothing else. It makes no request.
func Dial(dir string) (*Client, error) {
	address, err := ReadLine(dir, AddressFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, api.Errorf(errors.Join(ErrUnreachable, errNoAddress), "%v: none is running on %s", ErrUnreachable, dir)
	}
	if err != nil {
		return nil, err
	}
	client, err := DialAt(dir, address)
	if err == nil {
		client.isDirect = true
	}
	return client, err
}

// find returns the address and the token for a request. It follows a peer that has restarted.
func (c *Client) find() (address, token string) {
	if c.dir != "" {
		token, _ = ReadLine(c.dir, TokenFile)
	}
	if c.isDirect {
		address, _ = ReadLine(c.dir, AddressFile) // a stopped peer has none
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.address, c.token = cmp.Or(address, c.address), cmp.Or(token, c.token)
	return c.address, c.token
}

// DialAt is Dial for a peer that is reached at another address than its own, as through a tunnel.
func DialAt(dir, address string) (*Client, error) {
	token, err := ReadLine(dir, TokenFile)
	if err != nil {
		return nil, err
	}
	client := DialWith(address, token, dir)
	client.dir = dir
	return client, nil
}

// DialWith is DialAt for a token that is at hand. Errors name source as where it came from.
func DialWith(address, token, source string) *Client {
	client := NewClient(address, token)
	client.scheme, client.tokenSource = "https", source
	client.transport.TLSClientConfig = pinnedTo(client.Token)
	client.transport.TLSHandshakeTimeout = replyTimeout
	return client
}

var errNoAddress = errors.New("no address")

// IsStopped tells whether err, from Dial or its client, shows that no peer runs. One that is only silent may be stalled.
func IsStopped(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return errors.Is(err, errNoAddress) || ok && failure.Op == "dial" && !failure.Timeout()
}

// ReadLine returns the content of one of the files above.
func ReadLine(dir, name string) (string, error) {
	data, err := os.ReadFile(filepath.Join(dir, name))
	return strings.TrimSpace(string(data)), err
}

// WriteLine replaces one of the files above. Only its owner may read it, and never half of it,
// even after a power cut. It adds no newline, so that the content can go into a header as it is.
func WriteLine(dir, name, line string) error {
	file, err := os.CreateTemp(dir, name+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(line)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, name))
}
