package murmur_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// machines are three peers on real folders.
type machines struct {
	t       *testing.T
	configs []murmur.Config
	peers   []*murmur.Peer
}

// movedMachines saves a post on three peers, stops them, and copies their folders.
func movedMachines(t *testing.T) *machines {
	m := &machines{t: t}
	var join []string
	for range 3 {
		dir := t.TempDir()
		peer := start(t, murmur.Config{Dir: dir, Join: join})
		m.peers, join = append(m.peers, peer), append(join, peer.Addr().String())
		m.configs = append(m.configs, murmur.Config{Dir: dir, Listen: peer.Addr().String()})
	}
	publish(m.peers[0], murmur.Draft{Text: "storm"})
	m.awaitWholeAnswers()
	m.stop()
	for i, cfg := range m.configs {
		m.configs[i].Dir = filepath.Join(t.TempDir(), "moved")
		check(os.CopyFS(m.configs[i].Dir, os.DirFS(cfg.Dir)))
	}
	return m
}

func (m *machines) start() {
	for i, cfg := range m.configs {
		m.peers[i] = must(murmur.Start(m.t.Context(), cfg))
	}
	m.t.Cleanup(m.stop)
}

func (m *machines) stop() {
	for _, peer := range m.peers {
		check(peer.Close())
	}
}

func (m *machines) markLatest() {
	for _, cfg := range m.configs {
		check(murmur.MarkLatest(cfg.Dir))
	}
}

func (m *machines) awaitWholeAnswers() {
	for _, peer := range m.peers {
		await("a whole answer has the post", func() bool {
			answer, err := peer.Search(m.t.Context(), murmur.Request{Query: "storm"})
			return err == nil && !answer.Partial && len(answer.Results) == 1
		})
	}
}

func (m *machines) report(code string) bool {
	problems := must(m.peers[0].Status(m.t.Context())).Problems
	return slices.ContainsFunc(problems, func(p murmur.Problem) bool { return p.Code == code })
}

func TestFoldersThatAreMovedTogetherAndMarkedLatestAnswerWhole(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := movedMachines(t)
	m.markLatest()
	if m.start(); m.report("copied_folder") {
		t.Error("a marked folder counts as a backup")
	}
	m.awaitWholeAnswers()
}

func TestFoldersCanBeMarkedLatestAfterTheyHaveRunAsBackups(t *testing.T) {
	long.Test(t)
	t.Parallel()
	m := movedMachines(t)
	m.start()
	await("the set has been given up", func() bool { return m.report("replicas_lost") })
	answer := must(m.peers[0].Search(t.Context(), murmur.Request{Query: "storm"}))
	if !answer.Partial || !m.report("copied_folder") {
		t.Fatal("three copies pass for the folders themselves")
	}
	m.stop()
	m.markLatest()
	m.start()
	m.awaitWholeAnswers()
}

func TestOnlyAStoppedPeersFolderCanBeMarkedLatest(t *testing.T) {
	dir := t.TempDir()
	if err := murmur.MarkLatest(dir); !errors.Is(err, murmur.ErrInvalid) || len(must(os.ReadDir(dir))) > 0 {
		t.Errorf("an empty folder: %v", err)
	}
	start(t, murmur.Config{Dir: dir})
	if err := murmur.MarkLatest(dir); !errors.Is(err, murmur.ErrLocked) {
		t.Errorf("a running peer's folder: %v", err)
	}
}
