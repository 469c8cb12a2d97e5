package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/client/account"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
)

// slowDeleter lets something happen while a delete is on its way.
type slowDeleter struct {
	importTarget
	meanwhile func(id string)
}

func (d slowDeleter) Delete(ctx context.Context, id, as string) (api.State, error) {
	d.meanwhile(id)
	return d.importTarget.Delete(ctx, id, as)
}

func (m mover) shows(word string) bool { return len(m.w.FindAll(m.peer, word+" from:"+m.key, 10)) > 0 }

func TestKnownBugAnImportDeletesACorrectionThatCrossesItsDelete(t *testing.T) {
	asMover(t, func(m mover) {
		laptop := m.onAnotherDevice()
		m.importing(importFlags{}, m.table(firstRow))
		m.importingBy(slowDeleter{m.peer, func(id string) { laptop.edit(id, "sold") }}, importFlags{}, m.table(editedRow))
		time.Sleep(time.Minute)
		knownbug.Always(m.w.T, func() error {
			if !m.shows("sold") {
				return errors.New("the saved correction is gone")
			}
			return nil
		})
	})
}

func TestKnownBugAnImportFollowsAgainWhomAnAppHasUnfollowed(t *testing.T) {
	asMover(t, func(m mover) {
		friend, app := m.key, world.App(m.w.Phone())
		m.key = world.Must(m.peer.CreateIdentity(m.w.Ctx, "app", account.SecretOf(world.AppSecret))).Key
		world.Must(app.SetFollowed(m.w.Ctx, "", friend, true))
		other := m.as("other")
		world.Must(m.peer.SetFollowed(m.w.Ctx, other.key, friend, true))
		file := other.export()
		world.Must(app.SetFollowed(m.w.Ctx, "", friend, false))
		time.Sleep(time.Minute)
		m.importing(importFlags{}, file)
		knownbug.Always(m.w.T, func() error {
			if len(world.Must(m.peer.Follows(m.w.Ctx, m.key)).Keys) > 0 {
				return errors.New("the key is followed again")
			}
			return nil
		})
	})
}

// An earlier release made a plain post of an edited line.
func TestKnownBugAnOldExportGoesBesideAnEditThatAnEarlierReleaseHasImported(t *testing.T) {
	asMover(t, func(m mover) {
		at := someDay.Add(123456 * time.Microsecond)
		m.post("ferry", at)
		before, moved := m.export(), m.as("other")
		moved.post("tram", at)
		moved.importing(importFlags{}, before)
		knownbug.Always(m.w.T, func() error {
			if moved.shows("ferry") {
				return errors.New("the first text is there beside its edit")
			}
			return nil
		})
	})
}
