package cli

import (
	"errors"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestKnownBugARestoredReplyLosesItsParent(t *testing.T) {
	asMover(t, func(m mover) {
		parent := m.post("canoe for sale", someDay)
		reply := api.Draft{Text: "sold", Labels: []string{"reply:" + parent}, Time: someDay.Add(time.Hour), As: m.key}
		id := m.w.Save(m.peer, reply).ID
		file := m.export()
		hasReply := func() bool { return len(m.w.FindAll(m.peer, "reply:"+m.has("canoe for sale", "sold")[0], 10)) == 1 }
		if !hasReply() {
			m.w.T.Fatal("the reply is not found under its parent")
		}
		m.delete(parent, id)
		m.importing(importFlags{restore: true}, file)
		knownbug.Always(m.w.T, func() error {
			if !hasReply() {
				return errors.New("the reply still names its parent's deleted id")
			}
			return nil
		})
	})
}
