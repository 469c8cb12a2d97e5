package replica

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/proto/wire"
	"github.com/murmur-search/murmur/internal/server/sieve"
)

const largeShard = 65536

func sieveAll(st store.Store) {
	for span, more := (sieve.Span{At: storm.Home, High: shard.Top()}), true; more; {
		var err error
		span, more, err = sieve.Extend(st, span)
		must(0, err)
	}
}

// realShard is a file with the first posts of the corpus in $MURMUR_TEST_POSTS. One in twenty is deleted.
func realShard(b *testing.B) store.Store {
	corpus, err := os.Open(os.Getenv("MURMUR_TEST_POSTS"))
	if err != nil {
		b.Skip("set MURMUR_TEST_POSTS to a posts.jsonl.gz")
	}
	defer corpus.Close()
	st := must(store.Open(filepath.Join(b.TempDir(), "store"), store.Options{}))
	b.Cleanup(func() { st.Close() })
	lines := bufio.NewScanner(must(gzip.NewReader(corpus)))
	for done := 0; done < largeShard; done += 1024 {
		must(0, st.Update(func(w store.Writer) (err error) {
			for i := done; i < done+1024 && err == nil && lines.Scan(); i++ {
				var post struct{ Text string }
				must(0, json.Unmarshal(lines.Bytes(), &post))
				record := must(alice.Post(noon.Add(time.Duration(i-largeShard)*time.Second), "storm "+post.Text))
				if i%20 == 0 {
					record = must(alice.Tombstone(record.ID))
				}
				key, value := (&shard.Entry{Shard: storm, Record: record}).Encode()
				err = w.Put(store.Postings, key[:], value)
			}
			return err
		}))
	}
	return st
}

// BenchmarkPage reads a large shard until a page is full or the shard ends, without its sieve and with it.
func BenchmarkPage(b *testing.B) {
	st, reads := realShard(b), []wire.Read{}
	for _, words := range []string{"", " the", " love", " park", " zebra", " zebra park the", " park love", " 45000", ""} {
		reads = append(reads, queryRead("storm"+words))
	}
	reads[len(reads)-1].Filter.Among = shard.AmongAuthors([]posting.Key{{1}, {2}, {3}, {4}, {5}})
	for _, state := range []string{"bare", "sieved"} {
		if before, began := st.Bytes(), time.Now(); state == "sieved" {
			sieveAll(st)
			b.Logf("sieving took %v, and %d bytes an entry beside %d",
				time.Since(began), (st.Bytes()-before)/largeShard, before/largeShard)
		}
		for _, read := range reads {
			name := fmt.Sprint(state, "/", read.Filter.Text, "/among=", read.Filter.Among != "")
			b.Run(name, func(b *testing.B) {
				var page wire.Page
				for s := newScanner(st); b.Loop(); {
					page = must(s.page(b.Context(), &read, must(read.Filter.Compile()), time.Now))
				}
				b.ReportMetric(float64(page.Scanned), "passed")
				b.ReportMetric(float64(len(page.Records)), "records")
				b.ReportMetric(float64(len(must(cbor.Marshal(page)))), "B/page")
			})
		}
	}
}

// BenchmarkWriteBesideASieve times what a new post's update does besides, which is lost in the noise of its sync.
func BenchmarkWriteBesideASieve(b *testing.B) {
	st := realShard(b)
	sieveAll(st)
	key := shard.KeyAt(storm.Home, posting.FirstAt(posting.OrderAt(noon)))
	must(0, st.Update(func(w store.Writer) (err error) {
		for b.Loop() {
			err = cmp.Or(err, sieve.Forget(w, key))
		}
		return err
	}))
}
