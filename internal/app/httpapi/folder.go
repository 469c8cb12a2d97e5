package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/murmur-search/murmur/internal/api"
)

// The one-line files in a peer's folder through which other programs find it.
const (
	// TokenFile holds the secret that every request carries. It is new at each start.
	TokenFile = "api-token"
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
	token, err := ReadLine(dir, TokenFile)
	if err != nil {
		return nil, err
	}
	client := NewClient(address, token)
	client.dir, client.isDirect, client.transport.DialContext = dir, true, client.dialProven
	client.impostor = func() error {
		return fmt.Errorf("%w: what listens at %s is not the peer of %s, or is an older version that needs a restart",
			ErrUnreachable, client.Address(), dir)
	}
	return client, nil
}

// findAddress follows a peer that has restarted on another port.
func (c *Client) findAddress() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isDirect {
		newer, _ := ReadLine(c.dir, AddressFile) // a stopped peer has none
		c.address = cmp.Or(newer, c.address)
	}
	return c.address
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
	client.signs = true
	client.impostor = func() error {
		return api.Errorf(ErrUnauthorized, "what listens at %s does not know the token in %s, "+
			"or is an older version that needs a restart\nA peer has a new token after each start", address, source)
	}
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
