package httpapi

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestATokenThatOthersCouldReadIsMadePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("files have no such modes")
	}
	path := filepath.Join(t.TempDir(), TokenFile)
	if err := os.WriteFile(path, []byte("copied here"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadToken(filepath.Dir(path)); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("token file: %v, %v", info, err)
	}
}
