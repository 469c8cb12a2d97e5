package httpapi

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// The one-line files in a peer's folder through which other programs find it.
const (
	// TokenFile holds the secret that every request carries.
	TokenFile = "api-token"
	// AddressFile holds the API's HOST:PORT while it is served.
	AddressFile = "api-address"
	// PeerAddressFile holds the HOST:PORT on which the peer last listened for other peers.
	PeerAddressFile = "peer-address"
)

// Dial returns a client for the peer that runs on dir. It makes no request.
func Dial(dir string) (*Client, error) {
	address, err := ReadLine(dir, AddressFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: none is running on %s", ErrUnreachable, dir)
	}
	if err != nil {
		return nil, err
	}
	token, err := ReadLine(dir, TokenFile)
	if err != nil {
		return nil, err
	}
	return NewClient(address, token), nil
}

// LoadToken returns the token in dir, and makes one if there is none.
func LoadToken(dir string) (string, error) {
	token, err := ReadLine(dir, TokenFile)
	if token != "" {
		return token, os.Chmod(filepath.Join(dir, TokenFile), 0o600)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	token = rand.Text()
	return token, WriteLine(dir, TokenFile, token)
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
