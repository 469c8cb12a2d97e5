package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/keyset"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// follower has an export of a pack of follows, and of two that were made singly.
type follower struct {
	w         *world.World
	peer      *world.Peer
	key, file string
	follows   []string
}

func newFollower(t *testing.T, w *world.World) follower {
	f := follower{w: w, peer: w.Phone(), file: filepath.Join(t.TempDir(), "posts.jsonl")}
	var pack []byte
	for i := range keyset.PackSize + 2 {
		key := posting.Key{byte(i + 1)}
		if f.follows = append(f.follows, key.String()); i < keyset.PackSize {
			pack = append(pack, key[:]...)
		} else {
			world.Must(f.peer.SetFollowed(w.Ctx, "", key.String(), true))
		}
	}
	w.Save(f.peer, api.Draft{Labels: []string{api.FollowsLabel}, Payload: pack})
	time.Sleep(time.Minute)
	var lines bytes.Buffer
	world.Must(api.Export(w.Ctx, f.peer, "", &lines))
	f.key = world.Must(f.peer.Identities(w.Ctx))[0].Key
	world.Must(0, os.WriteFile(f.file, lines.Bytes(), 0o600))
	return f
}

func (f follower) importing(flags importFlags, wantAdded int, want []string) {
	f.w.T.Helper()
	world.Must(f.peer.Follows(f.w.Ctx, f.key)) // the peer's copy must not outlast the import
	im := newImporter(f.peer, f.key, "again")
	world.Must(0, im.run(f.w.Ctx, world.Must(flags.survey(f.w.Ctx, f.file, f.w.T.Output()))))
	if got := world.Must(f.peer.Follows(f.w.Ctx, f.key)).Keys; !slices.Equal(got, want) || im.state.followed != wantAdded {
		f.w.T.Fatalf("the import adds %d follows, want %d, and leaves %q", im.state.followed, wantAdded, got)
	}
	time.Sleep(time.Minute)
}

func (f follower) unfollowFirstAndLast() (left []string) {
	for _, key := range []string{f.follows[0], f.follows[len(f.follows)-1]} {
		world.Must(f.peer.SetFollowed(f.w.Ctx, f.key, key, false))
	}
	time.Sleep(time.Minute)
	return f.follows[1 : len(f.follows)-1]
}

func TestAnImportUndoesAnUnfollowOnlyIfItRestores(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		f.importing(importFlags{}, 0, f.follows)
		f.importing(importFlags{}, 0, f.unfollowFirstAndLast())
		f.importing(importFlags{restore: true}, 2, f.follows)
	})
}

func TestAnImportRestoresTheFollowsThatAPurgeTook(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		w.Purge(f.peer, api.Purge{All: true})
		f.importing(importFlags{restore: true}, len(f.follows), f.follows)
		f.importing(importFlags{restore: true}, 0, f.follows)
		f.importing(importFlags{}, 0, f.unfollowFirstAndLast())
	})
}

func TestARestoreOfFollowsPassesAPurgeThatItsDeviceHasNotHeardOf(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		w.Purge(w.LaptopOf(f.peer), api.Purge{All: true})
		time.Sleep(world.Due)
		f.importing(importFlags{restore: true}, len(f.follows), f.follows)
	})
}

func TestAnImportFillsAListOfFollowsNoFurtherThanItsBound(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		im := newImporter(f.peer, f.key, "again")
		for i := len(f.follows); i <= api.MaxFollows; i++ {
			reason := world.Must(im.whyNotFollow(w.Ctx, posting.Key{0, byte(i), byte(i >> 8)}))
			if (reason == tooManyFollows) != (i == api.MaxFollows) {
				t.Fatalf("after %d follows: %q", i, reason)
			}
		}
	})
}

func TestAnImportTakesFollowsToAnotherKeyUntilItIsTakenBack(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		flags := importFlags{authors: []string{f.key}}
		f.key = world.Must(f.peer.CreateIdentity(w.Ctx, "new", "")).Key
		f.importing(flags, len(f.follows), f.follows)
		f.importing(flags, 0, f.unfollowFirstAndLast())
		world.Must(f.peer.Follows(w.Ctx, f.key)) // the peer's copy must not outlast the purge
		w.Purge(f.peer, api.Purge{Import: "again", As: "new"})
		if left := world.Must(f.peer.Follows(w.Ctx, f.key)).Keys; len(left) > 0 {
			t.Errorf("it follows %q", left)
		}
	})
}

func TestAnImportHeedsTheUnfollowOfAnotherRecord(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		f := newFollower(t, w)
		flags, friend := importFlags{authors: []string{f.key}}, f.follows[0]
		f.key = world.Must(f.peer.CreateIdentity(w.Ctx, "new", "")).Key
		world.Must(f.peer.SetFollowed(w.Ctx, f.key, friend, true))
		f.importing(flags, len(f.follows)-1, f.follows)
		left := f.unfollowFirstAndLast()
		f.importing(flags, 0, left)
		flags.despiteDeletes = true
		f.importing(flags, 0, left)
		flags.restore = true
		world.Must(f.peer.SetFollowed(w.Ctx, f.key, friend, false)) // its device has yet to clear up after it
		f.importing(flags, 2, f.follows)
		f.importing(flags, 0, f.follows)
	})
}
