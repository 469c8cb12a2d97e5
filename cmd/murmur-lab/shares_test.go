package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestMachinesCheckTheirOwnAnswersAndReportAsOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the common start, and out the 10 s of promise 1")
	}
	t.Parallel()
	out, first := t.TempDir(), 11_000+os.Getpid()%500*32
	run := fmt.Sprintf("run calm --peers 16 --load 20 --for 2s --quiet --hosts 127.0.0.1:%d,127.0.0.1:%d --epoch %d --out %s"+
		" --set disks=memory --set data=20 --set idle=0s --set warmup=0s --set settle=1s --set audit-searches=10"+
		" --set long-lists=1 --set long-list=200",
		first, first+16, time.Now().Unix()+11, out)
	var outputs [2]string
	var machines sync.WaitGroup
	for i := range outputs {
		machines.Go(func() { _, outputs[i] = lab(fmt.Sprint(run, " --index ", i)) })
	}
	machines.Wait()
	said := func(words string) bool { return strings.Contains(outputs[0], words) }
	faultless := said("promises kept") || said("no breach shown") && !said("unproven") // a busy machine may starve the run
	if !faultless || said("machines lost") || !strings.Contains(outputs[1], "machine 0 has the report") {
		t.Fatalf("the machines said:\n%s\n%s", outputs[0], outputs[1])
	}
	summaries, _ := filepath.Glob(filepath.Join(out, "*"+summaryExtension))
	for _, paths := range []string{out, strings.Join(summaries, " ")} {
		if _, merged := lab("merge --out " + out + " " + paths); merged != outputs[0] {
			t.Errorf("merging %s gave\n%s\nwant\n%s", paths, merged, outputs[0])
		}
	}
}
