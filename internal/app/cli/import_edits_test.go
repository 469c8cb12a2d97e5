package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/base/peerid"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/data/source"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/proto/wire"
)

// A mover imports, edits and exports as one identity.
type mover struct {
	w    *world.World
	peer *world.Peer
	key  string
}

// someDay is before 2000, which is the present in a synctest bubble.
var someDay = time.Date(1999, 3, 1, 0, 0, 0, 0, time.UTC)

func asMover(t *testing.T, test func(mover)) {
	world.InWorld(t, 6, 1000, func(_ *testing.T, w *world.World) { test(mover{w: w, peer: w.Phone()}.as("first")) })
}

func (m mover) as(name string) mover {
	m.key = world.Must(m.peer.CreateIdentity(m.w.Ctx, name, "")).Key
	return m
}

func (m mover) onAnotherDevice() mover {
	secret := world.Must(m.peer.Secret(m.w.Ctx, m.key))
	m.peer = m.w.Phone()
	world.Must(m.peer.CreateIdentity(m.w.Ctx, "first", secret))
	return m
}

func (m mover) post(text string, at time.Time) string {
	return m.w.Save(m.peer, api.Draft{Text: text, Time: at, As: m.key}).ID
}

func (m mover) edit(id, text string) {
	world.Must(m.peer.Edit(m.w.Ctx, id, api.Edit{Text: text, As: m.key}))
}

func (m mover) delete(ids ...string) {
	for _, id := range ids {
		world.Must(m.peer.Delete(m.w.Ctx, id, m.key))
	}
}

func (m mover) file(name, content string) string {
	path := filepath.Join(m.w.T.TempDir(), name)
	world.Must(0, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func (m mover) export() string {
	time.Sleep(world.Due)
	var lines bytes.Buffer
	world.Must(api.Export(m.w.Ctx, m.peer, m.key, &lines))
	return m.file("posts.jsonl", lines.String())
}

func (m mover) importing(flags importFlags, file string) importState {
	return m.importingBy(m.peer, flags, file)
}

func (m mover) importingBy(peer importTarget, flags importFlags, file string) importState {
	im := newImporter(peer, m.key, "again")
	world.Must(0, im.noteWaiting(m.w.Ctx))
	world.Must(0, im.run(m.w.Ctx, world.Must(flags.survey(m.w.Ctx, file, m.w.T.Output()))))
	time.Sleep(world.Due)
	return im.snapshot()
}

// has checks the identity's texts, and returns their ids in the same order.
func (m mover) has(want ...string) (ids []string) {
	m.w.T.Helper()
	time.Sleep(world.Due)
	posts := world.Must(m.peer.Search(m.w.Ctx, api.Request{Query: "from:" + m.key})).Results
	slices.SortFunc(posts, func(a, b api.Post) int { return bytes.Compare([]byte(a.Text), []byte(b.Text)) })
	var texts []string
	for _, post := range posts {
		texts, ids = append(texts, post.Text), append(ids, post.ID)
	}
	if !slices.Equal(texts, want) {
		m.w.T.Fatalf("the author has %q, want %q", texts, want)
	}
	return ids
}

func (m mover) table(rows string) string { return m.file("posts.csv", "id,text,time,edited_at\n"+rows) }

func (m mover) threads(text string) string {
	const posts = `{"text_post_app_text_posts":[{"media":[{"uri":"","creation_timestamp":920000001,"title":%q}]}]}`
	return m.file("threads_and_replies.json", fmt.Sprintf(posts, text))
}

const (
	firstRow  = "7,canoe 555,1999-03-01 09:00:07,\n"
	editedRow = "7,canoe 556,1999-03-01 09:00:07,1999-03-02 09:00:00\n"
)

func TestNoImportUndoesALaterCorrection(t *testing.T) {
	asMover(t, func(m mover) {
		noID := m.table(editedRow[1:])
		for i, files := range [][]string{
			{m.table(firstRow), m.table(editedRow), m.table(",canoe 555,1999-03-01 09:00,\n"), noID},
			{m.table(editedRow), m.table(firstRow), m.table("8" + firstRow[1:])},
			{m.threads("canoe 555"), m.threads("canoe 556")},
			{m.table(",canoe 555,1999-02-26 03:33:21,\n"), m.threads("canoe 555")},
			{noID},
		} {
			m := m.as(fmt.Sprint("key", i))
			m.importing(importFlags{}, files[0])
			id := m.w.FindAll(m.peer, "from:"+m.key, 10)[0]
			m.edit(id, "sold")
			for _, file := range files {
				m.importing(importFlags{}, file)
				m.importing(importFlags{newest: true}, file)
				if m.has("sold")[0] != id {
					t.Errorf("case %d: the post has another id", i)
				}
			}
		}
	})
}

func TestAnEditAtTheSourceReplacesAnEarlierCorrection(t *testing.T) {
	asMover(t, func(m mover) {
		m.importing(importFlags{}, m.table(firstRow))
		m.edit(m.has("canoe 555")[0], "sold")
		time.Sleep(time.Minute)
		m.importing(importFlags{}, m.table("7,unsold,1999-03-01 09:00:07,"+time.Now().Format(time.RFC3339)+"\n"))
		m.has("unsold")
	})
}

func TestACorrectedPostIsKnownByItsMarkAmongThoseOfItsSecond(t *testing.T) {
	asMover(t, func(m mover) {
		m.importing(importFlags{}, m.table(firstRow))
		m.edit(m.has("canoe 555")[0], "sold")
		m.importing(importFlags{}, m.table(editedRow+"8,sold,1999-03-01 09:00:07,\n9,oars,1999-03-01 09:00:07,\n"))
		m.has("oars", "sold", "sold")
	})
}

func TestARowWithTheIDOfACorrectedPostBringsNoWordBack(t *testing.T) {
	asMover(t, func(m mover) {
		m.post("canoe 555", someDay)
		for i, file := range []string{m.export(), m.table(",canoe 555,1999-03-01,\n")} {
			m := m.as(fmt.Sprint("key", i))
			m.importing(importFlags{}, file)
			id := m.has("canoe 555")[0]
			m.edit(id, "sold")
			m.onAnotherDevice().importing(importFlags{}, file)
			if m.has("sold"); slices.Contains(m.w.FindAll(m.peer, "canoe", 10), id) {
				t.Errorf("case %d: the first text is found", i)
			}
		}
	})
}

// correctOffline has another device import a file, and correct its post while this one acts.
func (m mover) correctOffline(file string, meanwhile func(id string)) (laptop mover) {
	laptop = m.onAnotherDevice()
	laptop.importing(importFlags{}, file)
	id := m.has("canoe 555")[0]
	world.Offline(laptop.peer, true)
	laptop.edit(id, "sold")
	time.Sleep(time.Minute)
	meanwhile(id)
	world.Offline(laptop.peer, false)
	time.Sleep(time.Minute)
	return laptop
}

func TestACorrectionThatIsPendingElsewhereOutlivesAnImport(t *testing.T) {
	asMover(t, func(m mover) {
		const inMinutes = "7,canoe 555,1999-03-01 09:00,\n"
		for i, c := range []struct {
			first, want string
			then        func(m mover)
		}{
			{firstRow, "sold", func(mover) {}},
			{inMinutes, "sold", func(mover) {}},
			{firstRow, "gone", func(m mover) { m.edit(m.has("canoe 556")[0], "gone") }},
			{firstRow, "unsold", func(m mover) {
				m.importing(importFlags{}, m.table("7,unsold,1999-03-01 09:00:07,"+time.Now().Format(time.RFC3339)+"\n"))
			}},
		} {
			m := m.as(fmt.Sprint("key", i))
			laptop := m.correctOffline(m.table(c.first), func(string) {
				m.importing(importFlags{}, m.table(editedRow))
				c.then(m)
			})
			m.w.Drain(laptop.peer)
			m.importing(importFlags{}, m.table(editedRow))
			m.has(c.want)
		}
	})
}

func TestAPendingCorrectionOfADeletedPostGoesToNoOther(t *testing.T) {
	asMover(t, func(m mover) {
		laptop := m.correctOffline(m.table(firstRow), func(id string) {
			m.importing(importFlags{}, m.table(firstRow+"8"+editedRow[1:]))
			m.delete(id)
		})
		m.w.Drain(laptop.peer)
		m.has("canoe 556")
	})
}

func TestAPendingCorrectionIsHeldIfItsPostMayHaveBeenReplaced(t *testing.T) {
	asMover(t, func(m mover) {
		for i, files := range [][]string{
			{m.threads("canoe 555"), m.threads("canoe 556")},
			{m.table(firstRow[1:]), m.table(editedRow)},
		} {
			m := m.as(fmt.Sprint("key", i))
			laptop := m.correctOffline(files[0], func(string) { m.importing(importFlags{newest: true}, files[1]) })
			m.has("canoe 556")
			held := world.Must(laptop.peer.Pending(m.w.Ctx))
			if len(held) != 1 || held[0].Held != api.ByVersion {
				t.Fatalf("case %d: the laptop has %+v", i, held)
			}
			world.Must(laptop.peer.Confirm(m.w.Ctx, held[0].ID))
			m.has("sold")
		}
	})
}

// interrupted acts while an import offers a post.
type interrupted struct {
	*world.Peer
	act func()
}

func (p interrupted) Publish(ctx context.Context, draft api.Draft) (api.Receipt, error) {
	p.act()
	return p.Peer.Publish(ctx, draft)
}

func TestAnImportYieldsToACorrectionThatIsMadeWhileItRuns(t *testing.T) {
	asMover(t, func(m mover) {
		m.importing(importFlags{}, m.table(firstRow))
		id := m.has("canoe 555")[0]
		state := m.importingBy(interrupted{m.peer, func() { m.edit(id, "sold") }}, importFlags{}, m.table(editedRow))
		if m.has("sold"); len(state.leftOut) != 1 || state.saved+state.replaced > 0 {
			t.Errorf("%+v", state)
		}
	})
}

func TestPostsThatWereEditedToOneTextStayApart(t *testing.T) {
	asMover(t, func(m mover) {
		m.post("sold", someDay)
		m.edit(m.post("canoe", someDay), "sold")
		early := m.export()
		m.edit(m.post("bicycle", someDay), "sold")
		late, other := m.export(), m.as("other")
		for _, file := range []string{early, late, late} {
			other.importing(importFlags{}, file)
		}
		other.has("sold", "sold", "sold")
		m.w.Purge(m.peer, api.Purge{Import: "again", As: "other"})
		other.has()

		m.delete(m.has("sold", "sold", "sold")[1:]...)
		for range 2 {
			m.importing(importFlags{restore: true}, late)
			m.has("sold", "sold", "sold")
		}
	})
}

func TestExportsFromAroundAnEditMakeOnePost(t *testing.T) {
	asMover(t, func(m mover) {
		for i, at := range []time.Time{{}, someDay} {
			name := fmt.Sprint("key", i)
			m := m.as(name)
			id := m.post("key under pot", at)
			m.post("beans", at)
			before := m.export()
			m.edit(id, "key with neighbour")
			m.post("peas", at)
			after := m.export()

			newerFirst, olderFirst := m.as(name+"newer"), m.as(name+"older")
			m.w.Purge(m.peer, api.Purge{All: true, As: name})
			for _, file := range []string{after, before, after} {
				newerFirst.importing(importFlags{}, file)
				m.importing(importFlags{restore: true}, file)
			}
			newerFirst.has("beans", "key with neighbour", "peas")
			m.has("beans", "key with neighbour", "peas")
			olderFirst.importing(importFlags{}, before)
			olderFirst.importing(importFlags{}, after)
			olderFirst.has("beans", "key under pot", "peas")

			joined := m.as(name + "joined")
			both := slices.Concat(world.Must(os.ReadFile(before)), world.Must(os.ReadFile(after)))
			joined.importing(importFlags{}, m.file("both.jsonl", string(both)))
			joined.has("beans", "key with neighbour", "peas")
		}
	})
}

func TestAnOldExportKnowsAPostThatWasRestoredEditedAndRestoredAgain(t *testing.T) {
	asMover(t, func(m mover) {
		id := m.post("key under pot", someDay)
		old := m.export()
		m.delete(id)
		m.importing(importFlags{restore: true}, old)
		id = m.has("key under pot")[0]
		m.edit(id, "key with neighbour")
		recent := m.export()
		m.delete(id)
		m.importing(importFlags{restore: true}, recent)
		m.importing(importFlags{restore: true}, old)
		m.has("key with neighbour")
	})
}

func TestARestoreKeepsEqualPostsApart(t *testing.T) {
	asMover(t, func(m mover) {
		for _, microseconds := range []time.Duration{0, 1, 2, 4} {
			m.post("ferry", someDay.Add(microseconds*time.Microsecond))
		}
		file, all := m.export(), slices.Repeat([]string{"ferry"}, 4)
		for _, deleted := range []int{1, 4, 0, 4} {
			m.delete(m.has(all...)[4-deleted:]...)
			m.importing(importFlags{restore: true}, file)
		}
		m.has(all...)
	})
}

func TestExportsFromAroundARestoreMakeEachPostOnce(t *testing.T) {
	asMover(t, func(m mover) {
		m.post("beans", someDay)
		m.post("ferry", someDay)
		before := m.export()
		m.delete(m.has("beans", "ferry")...)
		m.importing(importFlags{restore: true}, before)
		m.post("ferry", someDay.Add(5*time.Microsecond))
		after := m.export()

		for i, files := range [][]string{{before, after, before, after}, {after, before, after}} {
			moved := m.as(fmt.Sprint("key", i))
			for _, file := range files {
				moved.importing(importFlags{}, file)
			}
			moved.has("beans", "ferry", "ferry")
		}
	})
}

// loseUnder takes posts from a word on every member's disk.
func (m mover) loseUnder(word string, members []*world.Peer, ids []string) {
	m.w.Tune = nil // or they would come back as phones
	for _, p := range members {
		m.w.Kill(p)
	}
	for _, p := range members {
		st := p.Disk.Open()
		for _, id := range ids {
			key := shard.KeyAt(shard.Word(word).Shard.Home, idOf(id))
			world.Must(0, st.Update(func(w store.Writer) error { return w.Delete(store.Postings, key[:]) }))
		}
		world.Must(0, st.Close())
		m.w.Start(p)
	}
	time.Sleep(time.Minute)
	m.w.Expect(word)
}

func TestAnExportPutsPostsBackUnderAWordThatHasLostThem(t *testing.T) {
	asMover(t, func(m mover) {
		m.post("tram one", someDay)
		edited := m.post("tram two", someDay)
		file := m.export()
		m.edit(edited, "tram three")
		members := slices.DeleteFunc(slices.Clone(m.w.Peers), func(p *world.Peer) bool { return p == m.peer })
		laptop := m.onAnotherDevice().peer
		ids, before := m.has("tram one", "tram three"), world.Must(os.ReadFile(m.export()))
		m.w.Kill(m.peer)
		m.peer = laptop
		m.loseUnder("tram", members, ids)

		state := m.importing(importFlags{}, file)
		if found := m.w.FindAll(laptop, "tram", 10); len(found) != len(ids) || len(state.leftOut) != len(ids) {
			t.Errorf("the word has %q after %+v", found, state)
		}
		if after := world.Must(os.ReadFile(m.export())); !bytes.Equal(after, before) {
			t.Errorf("the posts have become %s", after)
		}
		if imports := world.Must(laptop.Imports(m.w.Ctx)); len(imports) > 0 {
			t.Errorf("taking it back would delete the originals: %v", imports)
		}
	})
}

func TestAnImportLeavesOutAListOfMutes(t *testing.T) {
	const line = `{"format":"murmur","time":"1999-03-01T00:00:00Z","text":%q,"labels":[%s]}` + "\n"
	checkFiles(t, fileCase{
		name: "posts.jsonl", want: []string{"a post"}, says: "2 of a list of mutes",
		content: fmt.Sprintf(line+line+line, "", `"has:mutes"`, "", `"has:follows","has:mutes"`, "a post", `"has:mutes"`),
	})
}

func TestExportsFromAroundAnArchivesEditMakeOnePost(t *testing.T) {
	asMover(t, func(m mover) {
		for i, c := range []struct {
			first, second        string
			isCorrected, isKnown bool
		}{
			{first: firstRow, isKnown: true},
			{first: firstRow, isKnown: true, isCorrected: true},
			{first: "7,canoe 555,1999-03-01 09:00,\n", isKnown: true},
			{first: firstRow[1:]},
			{first: m.threads("canoe 555"), second: m.threads("canoe 556")},
		} {
			name, old := fmt.Sprint("key", i), "canoe 555"
			m := m.as(name)
			if c.second == "" {
				c.first = m.table(c.first)
			}
			m.importing(importFlags{}, c.first)
			if c.isCorrected {
				m.edit(m.has(old)[0], "canoe 554")
				old = "canoe 554"
			}
			before := m.export()
			later := m.table("7,canoe 556,1999-03-01 09:00:07," + time.Now().Format(time.RFC3339) + "\n")
			m.importing(importFlags{newest: true}, cmp.Or(c.second, later))
			m.has("canoe 556")
			after := m.export()

			newerFirst, olderFirst := m.as(name+"newer"), m.as(name+"older")
			for _, file := range []string{after, before} {
				m.importing(importFlags{restore: true}, file)
				newerFirst.importing(importFlags{}, file)
			}
			m.has("canoe 556")
			newerFirst.has("canoe 556")
			olderFirst.importing(importFlags{}, before)
			olderFirst.importing(importFlags{}, after)
			olderFirst.has(old)
			if c.isKnown { // or else one file cannot tell the versions from two posts
				both := m.file("both.jsonl", string(slices.Concat(world.Must(os.ReadFile(before)), world.Must(os.ReadFile(after)))))
				joined := m.as(name + "joined")
				joined.importing(importFlags{}, both)
				joined.has("canoe 556")
				olderFirst.importing(importFlags{}, both)
				olderFirst.has(old)
			}
		}
	})
}

func TestAnExportKeepsApartThePostsOfOneServiceAndSecond(t *testing.T) {
	asMover(t, func(m mover) {
		mark := source.MarkOf("threads", time.Time{}).Payload()
		for _, text := range []string{"canoe", "oars"} {
			m.w.Save(m.peer, api.Draft{Text: text, Time: someDay, As: m.key, Payload: mark})
		}
		file := m.export()
		for i := range 2 {
			m.delete(m.has("canoe", "oars")[i])
			m.importing(importFlags{restore: true}, file)
		}
		m.has("canoe", "oars")
	})
}

func TestAPostCanBeEditedWhileItIsSentAgain(t *testing.T) {
	world.InWorld(t, 6, 1000, func(t *testing.T, w *world.World) {
		var stalls atomic.Bool
		w.InterceptAll(func(_ uint8, _ string, _ peerid.ID, request any, next func() (any, error)) (any, error) {
			if _, admits := request.(wire.Request[wire.Admit]); admits && stalls.Load() {
				return nil, errors.New("not now")
			}
			return next()
		})
		m := mover{w: w, peer: w.Phone()}.as("first")
		id := m.post("tram one", someDay)
		laptop := m.onAnotherDevice()
		time.Sleep(world.Due)
		stalls.Store(true)
		if receipt := world.Must(laptop.peer.Publish(w.Ctx, api.Draft{Again: id, As: m.key})); receipt.State != api.Pending {
			t.Fatalf("%+v", receipt)
		}
		laptop.edit(id, "tram two")
		stalls.Store(false)
		w.Drain(laptop.peer)
		m.has("tram two")
		if found := w.FindAll(m.peer, "one", 10); len(found) > 0 {
			t.Errorf("the first text is found: %q", found)
		}
	})
}
