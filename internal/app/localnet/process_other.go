//go:build !unix

package localnet

import (
	"os"
	"os/exec"

	"github.com/murmur-search/murmur/internal/api"
)

// detach leaves the peer in this console, where Ctrl-C stops it too.
func detach(*exec.Cmd) {}

func freeze(*os.Process, bool) error {
	return api.Errorf(api.ErrInvalid, "this system cannot pause a process")
}
