package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func lab(line string) (code int, output string) {
	var both strings.Builder
	return execute(context.Background(), strings.Fields(line), &both, &both), both.String()
}

func TestBadInputGetsAClearError(t *testing.T) {
	posts := filepath.Join(t.TempDir(), "posts.jsonl")
	if err := os.WriteFile(posts, []byte("{\"text\": \"fine\"}\nnot json\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		"run breeze":                        "calm, churn, crowd, faults",
		"run calm --peers 2":                "at least 5 peers",
		"run calm --load 0":                 "load must be above 0",
		"run calm --slow 0.5":               "a factor from 1",
		"run calm --slow 2":                 "scripts/build-lab",
		"run faults --slow auto":            "packed mode",
		"run calm --for soon":               "a duration",
		"run calm --set wind=3":             `no setting "wind"`,
		"run calm --set faults=meteor":      "kill-two",
		"run calm --posts " + posts:         "line 2",
		"run storm --mode process":          "cold=off",
		"run calm --hosts 127.0.0.1":        "index",
		"run tail-tag --set event=none":     "event=absolute",
		"tail " + filepath.Dir(posts):       "no searches.jsonl file",
		"tail " + posts:                     "no searches.jsonl file",
		"schedules --seeds 9-1":             "FIRST-LAST",
		"schedules --set peers=1":           "at least 5 peers",
		"merge " + filepath.Dir(posts):      "no .history file",
		"run calm --binary x --mode packed": "needs the process mode",
	} {
		if code, output := lab(line); code != exitError || !strings.Contains(output, want) {
			t.Errorf("%s: exit code %d and %q, want a mention of %q", line, code, output, want)
		}
	}
}

// The main job on real processes, sockets and files, through kills and a restart of every peer.
func TestBasicsOnProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the 10 s of promise 1, twice")
	}
	t.Parallel()
	out := t.TempDir()
	code, output := lab("run basics --peers 8 --for 3s --quiet --out " + out +
		" --set import=100 --set audit-posts=30 --set audit-searches=30 --set settle=15s")
	if code != 0 {
		t.Fatalf("exit code %d:\n%s", code, output)
	}
	if code, again := lab("merge --out " + out + " " + out); code != 0 || again != output {
		t.Errorf("checking the kept history again gave exit code %d and\n%s\nwant\n%s", code, again, output)
	}
}
