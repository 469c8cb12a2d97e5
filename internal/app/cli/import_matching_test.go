package cli

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/world"
)

func TestARestoredPostThatWasEditedIsKnownByItsFirstExport(t *testing.T) {
	asMover(t, func(m mover) {
		for i, at := range []time.Time{someDay, someDay.Add(1234567 * time.Microsecond)} {
			m := m.as(fmt.Sprint("old", i))
			id := m.post("picnic", at)
			first := m.export()
			m.delete(id)
			m.importing(importFlags{restore: true}, first)
			m.edit(m.has("picnic")[0], "rain")
			second := m.export()
			for j, files := range [][]string{{second, first}, {first, second}} {
				moved := m.as(fmt.Sprintf("new%d%d", i, j))
				for _, file := range files {
					moved.importing(importFlags{}, file)
				}
				moved.delete(moved.has([]string{"rain", "picnic"}[j])...)
				for _, file := range files {
					moved.importing(importFlags{}, file)
				}
				moved.has()
			}
		}
	})
}

func TestAnEditIsKnownAfterItsFirstVersionWasRestoredTwice(t *testing.T) {
	asMover(t, func(m mover) {
		id := m.post("picnic", someDay)
		first := m.export()
		m.edit(id, "rain")
		second := m.export()
		for range 2 {
			m.delete(id)
			m.importing(importFlags{restore: true}, first)
			id = m.has("picnic")[0]
		}
		m.importing(importFlags{restore: true}, second)
		m.has("picnic")
	})
}

// An exporter is one of a member's keys. The first word of each text names its post.
type exporter struct {
	mover
	// deleted are the posts that this key has deleted, and has not restored since.
	deleted map[string]bool
}

type exported struct {
	file  string
	posts []string
}

func (e exporter) posts() map[string]api.Post {
	time.Sleep(world.Due)
	posts := map[string]api.Post{}
	for _, post := range world.Must(e.peer.Search(e.w.Ctx, api.Request{Query: "from:" + e.key, Limit: 100})).Results {
		name := strings.Fields(post.Text)[0]
		if _, twice := posts[name]; twice || e.deleted[name] {
			e.w.T.Fatalf("%s is there twice, or has come back: %+v and %+v", name, posts[name], post)
		}
		posts[name] = post
	}
	return posts
}

func (e exporter) importAndCheck(file exported, restores bool) {
	before := e.posts()
	e.importing(importFlags{restore: restores}, file.file)
	for _, name := range file.posts {
		e.deleted[name] = e.deleted[name] && !restores
	}
	after := e.posts()
	for _, name := range slices.Concat(file.posts, slices.Collect(maps.Keys(before))) {
		was, had := before[name]
		if is, has := after[name]; !has && !e.deleted[name] || had && (is.ID != was.ID || is.Text != was.Text) {
			e.w.T.Fatalf("%s was %+v, and is %+v", name, was, is)
		}
	}
}

func TestExportsAndImportsAmongEditsAndDeletesLoseAndDoubleNothing(t *testing.T) {
	asMover(t, func(m mover) {
		keys := []exporter{{m, map[string]bool{}}, {m.as("second"), map[string]bool{}}}
		var files []exported
		for step := range 60 {
			e := keys[rand.IntN(len(keys))]
			posts := e.posts()
			names := slices.Sorted(maps.Keys(posts))
			var one api.Post
			if len(names) > 0 {
				one = posts[names[rand.IntN(len(names))]]
			}
			act := rand.IntN(10)
			t.Log(step, e.key[:4], act, one.Text)
			switch {
			case act < 5 && len(files) > 0:
				e.importAndCheck(files[rand.IntN(len(files))], act < 3)
			case len(names) == 0 || act == 5:
				draft := api.Draft{Text: fmt.Sprint("post", step), As: e.key}
				if len(names) > 0 {
					draft.Labels = []string{"reply:" + one.ID}
				}
				m.w.Save(m.peer, draft)
			case act == 6:
				e.edit(one.ID, fmt.Sprint(one.Text, " ", step))
			case act == 7:
				e.delete(one.ID)
				e.deleted[strings.Fields(one.Text)[0]] = true
			default:
				files = append(files, exported{e.export(), names})
			}
		}
	})
}
