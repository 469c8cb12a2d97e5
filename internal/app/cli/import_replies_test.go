package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
	"github.com/murmur-search/murmur/internal/lab/world"
)

var threadTexts = []string{"a canoe", "b sold", "c to whom"}

// thread makes three posts, each a reply to the last. A slow clock has dated the third first.
func (m mover) thread() (ids []string) {
	for i, hours := range []time.Duration{2, 3, 1} {
		draft := api.Draft{Text: threadTexts[i], Time: someDay.Add(hours * time.Hour), As: m.key}
		if i > 0 {
			draft.Labels = []string{"reply:" + ids[i-1], "root:" + ids[0]}
		}
		ids = append(ids, m.w.Save(m.peer, draft).ID)
	}
	return ids
}

func (m mover) hasThread(texts ...string) (ids []string) {
	m.w.T.Helper()
	ids = m.has(texts...)
	for i, id := range ids[1:] {
		if !slices.Equal(m.w.FindAll(m.peer, "reply:"+ids[i]+" root:"+ids[0], 10), []string{id}) {
			m.w.T.Fatalf("%q is not found under its parent", texts[i+1])
		}
	}
	return ids
}

func TestARestoreKeepsAThreadTogether(t *testing.T) {
	asMover(t, func(m mover) {
		ids := m.thread()
		file := m.export()
		for _, spared := range []int{0, 3, 1, 0} {
			m.delete(ids[spared:]...)
			m.importing(importFlags{}, file)
			m.has(threadTexts[:spared]...)
			m.onAnotherDevice().importing(importFlags{restore: true}, file)
			ids = m.hasThread(threadTexts...)
		}
		m.w.Purge(m.peer, api.Purge{All: true, As: m.key})
		m.importing(importFlags{restore: true}, file)
		m.delete(m.hasThread(threadTexts...)[0])
		m.importing(importFlags{restore: true}, file)
		m.has(threadTexts...)
	})
}

func TestAThreadMovesToAnotherKeyWhole(t *testing.T) {
	asMover(t, func(m mover) {
		ids := m.thread()
		first := m.export()
		m.edit(ids[1], "b gone")
		edited, moved := m.export(), m.as("other")
		for _, file := range []string{edited, first, edited} {
			moved.importing(importFlags{}, file)
			ids = moved.hasThread("a canoe", "b gone", "c to whom")
		}
		moved.edit(ids[2], "c who")
		moved.importing(importFlags{}, first)
		moved.hasThread("a canoe", "b gone", "c who")
		moved.delete(ids[1:]...)
		moved.importing(importFlags{despiteDeletes: true}, first)
		moved.has("a canoe")
	})
}

func TestRepliesThatAnEarlierReleaseHasImportedAreNotDoubled(t *testing.T) {
	asMover(t, func(m mover) {
		ids := m.thread()
		file, posts := m.export(), world.Must(m.peer.Search(m.w.Ctx, api.Request{Query: "from:" + m.key})).Results
		m.delete(ids...)
		for shift, to := range []mover{m.as("other"), m} {
			for _, p := range posts {
				at := p.Time.Add(time.Duration(shift) * time.Microsecond)
				m.w.Save(m.peer, api.Draft{Text: p.Text, Time: at, Labels: p.Labels, As: to.key})
			}
			to.has(threadTexts...)
			to.importing(importFlags{restore: shift > 0}, file)
			to.has(threadTexts...)
		}
	})
}

// aroundARestore returns two exports of two posts.
func (m mover) aroundARestore() (before, after string) {
	m.post("beans", someDay)
	m.post("ferry", someDay.Add(time.Hour))
	before = m.export()
	m.delete(m.has("beans", "ferry")...)
	m.importing(importFlags{restore: true}, before)
	return before, m.export()
}

func TestARestoreUnderAnotherKeyKnowsTheCopiesOfAnotherExport(t *testing.T) {
	asMover(t, func(m mover) {
		before, after := m.aroundARestore()
		for i, files := range [][]string{{before, after}, {after, before}} {
			moved := m.as(fmt.Sprint("key", i))
			for _, file := range files {
				moved.importing(importFlags{restore: true}, file)
			}
			moved.has("beans", "ferry")
		}
	})
}

func TestAnInterruptedRestoreKeepsEqualPostsApart(t *testing.T) {
	asMover(t, func(m mover) {
		for microseconds := range time.Duration(3) {
			m.post("ferry", someDay.Add(microseconds*time.Microsecond))
		}
		file, all := m.export(), slices.Repeat([]string{"ferry"}, 3)
		m.delete(m.has(all...)...)
		m.post("ferry", someDay.Add(3*time.Microsecond))
		m.has("ferry")
		m.importing(importFlags{restore: true}, file)
		m.has(all...)
	})
}

func linesOf(files ...string) (lines []string) {
	for _, file := range files {
		lines = slices.AppendSeq(lines, strings.Lines(string(world.Must(os.ReadFile(file)))))
	}
	return lines
}

func (m mover) joined(lines []string) string { return m.file("both.jsonl", strings.Join(lines, "")) }

func TestAFileThatJoinsExportsFromAroundARestoreMakesEachPostOnce(t *testing.T) {
	asMover(t, func(m mover) {
		ids := m.thread()
		m.edit(ids[2], "c who")
		texts, before := []string{"a canoe", "b sold", "c who"}, m.export()
		m.delete(ids...)
		m.importing(importFlags{restore: true}, before)
		after := m.export()
		for i, lines := range [][]string{linesOf(before, after), linesOf(after, before), linesOf(after, before, after)} {
			fresh, begun := m.as(fmt.Sprint("fresh", i)), m.as(fmt.Sprint("begun", i))
			begun.importing(importFlags{}, before)
			for _, to := range []mover{fresh, begun, m} {
				for _, restore := range []bool{false, true} {
					to.importing(importFlags{restore: restore}, m.joined(lines))
					to.hasThread(texts...)
				}
			}
		}
	})
}

func TestEqualPostsOfOneExportStayApartInAFileThatIsJoinedOrReversed(t *testing.T) {
	asMover(t, func(m mover) {
		m.post("beans", someDay.Add(time.Hour))
		m.post("ferry", someDay)
		first := m.export()
		m.post("ferry", someDay.Add(time.Microsecond))
		second := m.export()
		reversed := linesOf(second)
		slices.Reverse(reversed)
		for i, lines := range [][]string{linesOf(first, second), linesOf(second, first), reversed} {
			moved := m.as(fmt.Sprint("key", i))
			moved.importing(importFlags{}, m.joined(lines))
			moved.has("beans", "ferry", "ferry")
		}
	})
}

// The file is that of an author who has made each post twice, a microsecond apart.
func TestKnownBugAFileThatJoinsExportsFromAroundARestoreDoublesPostsIfItIsSorted(t *testing.T) {
	asMover(t, func(m mover) {
		before, after := m.aroundARestore()
		moved := m.as("other")
		older, newer := linesOf(before), linesOf(after)
		moved.importing(importFlags{}, m.joined([]string{newer[0], older[0], newer[1], older[1]}))
		knownbug.Always(m.w.T, func() error {
			if len(m.w.FindAll(m.peer, "ferry from:"+moved.key, 10)) > 1 {
				return errors.New("the post is there twice")
			}
			return nil
		})
	})
}

// Only the reply's author could sign it anew, and the parent's does not name its former id.
func TestKnownBugAReplyThatStaysLosesItsRestoredParent(t *testing.T) {
	asMover(t, func(m mover) {
		parent := m.post("canoe for sale", someDay)
		m.w.Save(m.peer, api.Draft{Text: "sold", Labels: []string{"reply:" + parent}, As: m.as("other").key})
		file := m.export()
		m.delete(parent)
		m.importing(importFlags{restore: true}, file)
		knownbug.Always(m.w.T, func() error {
			if len(m.w.FindAll(m.peer, "reply:"+m.has("canoe for sale")[0], 10)) == 0 {
				return errors.New("the reply still names its parent's deleted id")
			}
			return nil
		})
	})
}

// Both rows are left over, and nothing says whose edit the post is.
func TestKnownBugAnImportDoublesARestoredAndEditedPostAmongOthersOfItsSecond(t *testing.T) {
	asMover(t, func(m mover) {
		ids := []string{m.post("beans", someDay), m.post("ferry", someDay)}
		before := m.export()
		m.delete(ids...)
		m.importing(importFlags{restore: true}, before)
		for i, id := range m.has("beans", "ferry") {
			m.edit(id, fmt.Sprint("tram ", i))
		}
		moved := m.as("other")
		moved.importing(importFlags{}, m.export())
		moved.importing(importFlags{}, before)
		knownbug.Always(m.w.T, func() error {
			if len(m.w.FindAll(m.peer, "ferry from:"+moved.key, 10)) > 0 {
				return errors.New("the first text is there beside its edit")
			}
			return nil
		})
	})
}
