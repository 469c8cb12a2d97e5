package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var testRun = Run{Scenario: "calm", Seed: 7, Epoch: time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)}

func search(text string) Search {
	post := &Post{ID: "id", Author: "key", Time: testRun.Epoch, Text: text, Signed: []byte(text), Signature: make([]byte, 64)}
	return Search{Op: Op{End: time.Second, Peer: 3}, Query: "q", Answer: Answer[Post]{
		Results: []*Post{post}, Next: "n", Shards: []Shard{{Term: "q", State: Responded, Responders: []string{"a", "b"}}},
	}}
}

func everything() []Entry {
	receipt := Receipt{ID: "id", Time: testRun.Epoch, State: Saved, Shards: []Placement{{"q", []string{"a", "c"}, []string{"c"}}}}
	return []Entry{
		Member{ID: "a"}, Fault{Kind: "cut", Peers: []int{1}}, Event{Tag: "#t"}, Phase{Name: Idle},
		Past{Authors: 1, Posts: 2, Texts: []string{"old"}, Until: testRun.Epoch},
		Publish{Text: "q", Receipt: receipt}, Poll{Receipt: receipt}, Delete{ID: "id"}, Update{Version: 2},
		Edit{ID: "id"}, Follow{Followed: true}, Listing{Targets: []string{"key"}},
		search("q"), search("altered"), search("q"),
		Lookup{Key: "key", Answer: Answer[Profile]{Results: []*Profile{{Key: "key", Version: 2}}}},
		Uploads{Peers: []Upload{{Peer: 1, Repair: 9}}}, Stores{Peers: []Store{{Bytes: 1}}}, Copies{Ranges: [6]int{5: 1}},
		Strain{Stage: Audit, Packets: 1}, Ring{7}, Duty{Writes: 3}, Excuse{Text: "why"}, Level{Calls: []Calls{{Made: 1}}},
		Tables{Members: []Table{{Listed: 1}}}, Costs{Lines: []CostLine{{Method: "read"}}}, Loss{Bytes: 1}, Process{CPU: 1}, Gauge{Name: Lateness, Value: 0.5}, Handover{Term: "#tram", Lanes: 4},
	}
}

func written(t testing.TB, run Run, entries ...Entry) []byte {
	var file bytes.Buffer
	r := NewRecorder(&file, run)
	r.Add(entries...)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestEverythingComesBack(t *testing.T) {
	entries, want := everything(), &Record{Run: testRun}
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, written(t, testRun, entries...), 0o600); err != nil {
		t.Fatal(err)
	}
	want.Add(entries...) // after writing, to show that the recorder left them whole
	got, err := Load(path)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v\nwant %+v", got, err, want)
	}
	for field, value := range reflect.ValueOf(*got).Fields() {
		if value.IsZero() && field.Name != "Lost" && field.Name != "Others" {
			t.Errorf("%s is not covered", field.Name)
		}
	}
	if got.Searches[0].Answer.Results[0] != got.Searches[2].Answer.Results[0] {
		t.Error("equal results are held twice")
	}
}

func TestConcurrentWritersStoreAResultOnce(t *testing.T) {
	const writers, each = 8, 500
	var file bytes.Buffer
	r := NewRecorder(&file, testRun)
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for range each {
				r.Add(search(strings.Repeat("long ", 100)))
			}
		})
	}
	wg.Wait()
	if err := r.Close(); err != nil || file.Len() > 60*writers*each {
		t.Errorf("%d bytes, %v", file.Len(), err)
	}
	if got, err := Read(&file); err != nil || len(got.Searches) != writers*each {
		t.Errorf("searches were lost: %v", err)
	}
}

func TestAFileCutAnywhereKeepsWhatWasFlushed(t *testing.T) {
	var file bytes.Buffer
	r := NewRecorder(&file, testRun)
	r.Add(search("q"), Delete{ID: "id"}) // a delete flushes by itself
	flushed := file.Len()
	r.Add(everything()...)
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}
	for size := flushed; size < file.Len(); size++ {
		got, err := Read(bytes.NewReader(file.Bytes()[:size]))
		if err != nil || len(got.Searches) == 0 || len(got.Deletes) == 0 || !slices.Equal(got.Lost, []int{0}) {
			t.Fatalf("cut at %d: %+v, %v", size, got, err)
		}
	}
}

func TestMergingMachines(t *testing.T) {
	of := func(machine int, seed uint64) []byte {
		run := testRun
		run.Machine, run.Machines, run.Seed = machine, 3, seed
		return written(t, run, Event{Tag: "#t"}, search(strings.Repeat("x", machine+1)), Delete{ID: "id"})
	}
	read := func(files ...[]byte) (*Record, error) {
		var readers []io.Reader
		for _, file := range files {
			readers = append(readers, bytes.NewReader(file))
		}
		return Read(readers...)
	}
	crashed := of(1, 7)
	got, err := read(of(0, 7), crashed[:len(crashed)-1], of(1, 7))
	if err != nil || !slices.Equal(got.Lost, []int{1, 2}) || len(got.Events) != 1 || got.Searches[2].Answer.Results[0].Text != "xx" {
		t.Errorf("got %+v, %v", got, err)
	}
	for name, files := range map[string][][]byte{
		"none": nil, "twice": {of(0, 7), of(0, 7)}, "another run": {of(0, 7), of(1, 8)}, "no history": {[]byte("text")},
	} {
		if _, err := read(files...); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestAFailedWriteIsReported(t *testing.T) {
	in, out := io.Pipe()
	in.Close()
	r := NewRecorder(out, testRun)
	r.Add(search("q"))
	if err := r.Flush(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(written(f, testRun, everything()...))
	f.Fuzz(func(t *testing.T, file []byte) {
		got, err := Read(bytes.NewReader(file))
		if err != nil {
			return
		}
		for _, s := range got.Searches {
			if slices.Contains(s.Answer.Results, nil) {
				t.Error("a result is nil")
			}
		}
	})
}
