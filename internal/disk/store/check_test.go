//go:build linux || darwin

package store

import (
	"os"
	"testing"
)

func TestAStoreThatHasBeenMovedTakesNothingUntilItIsBack(t *testing.T) {
	path := tempPath(t)
	s := openFile(t, path, Options{})
	must(t, put(s, "a", "1"))
	must(t, os.Rename(path, path+".away"))
	for range 2 {
		wantError(t, put(s, "b", "2"), ErrDamaged)
		wantError(t, put(s, "a", "1"), ErrDamaged) // It would change nothing, but its caller would call it saved.
		wantError(t, s.Check(), ErrDamaged)
		wantContents(t, s, model{"a": "1"})
		must(t, os.WriteFile(path, readFile(t, path+".away"), fileMode))
	}
	must(t, os.Rename(path+".away", path))
	must(t, s.Check())
	must(t, put(s, "c", "3"))
	must(t, s.Close())
	wantContents(t, openFile(t, path, Options{}), model{"a": "1", "c": "3"})
}

func TestALogThatIsRemovedWhileOpenLosesNothing(t *testing.T) {
	for name, notice := range map[string]func(Store, model) error{
		"by a commit": func(s Store, m model) error { m["late"] = "1"; return put(s, "late", "1") },
		"by a check":  func(s Store, _ model) error { return s.Check() },
		"by closing":  func(s Store, _ model) error { return s.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			path, want := tempPath(t), numberedModel(0, 5)
			s := openFile(t, path, Options{})
			for k, v := range want {
				must(t, put(s, k, v))
			}
			must(t, os.Remove(path+".log"))
			must(t, notice(s, want))
			crashed, err := filesOf(t, path).open(t, tempPath(t))
			must(t, err)
			wantContents(t, crashed, want)
			must(t, crashed.Close())
		})
	}
}
