package search

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simdisk"
)

func readerOnDisk(t testing.TB, now func() time.Time) *Reader {
	r := New(Config{Store: simdisk.NewDisk().Open(), Verifier: &posting.Verifier{Now: now}})
	t.Cleanup(func() {
		r.Close()
		r.Store.Close()
	})
	return r
}

func TestTheEarliestMetAreForgottenAndTheChosenKept(t *testing.T) {
	now := noon
	r := readerOnDisk(t, func() time.Time { now = now.Add(time.Second); return now })
	keys := make([]posting.Key, maxMet+2)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	<-r.acquaint(chosen, keys[0])
	<-r.acquaint(met, keys...)
	r.acquaintances(nil)
	r.workers.Wait()
	all, _ := r.acquaintances(nil)
	if len(all) != maxMet/2+1 || all[keys[0]].level != chosen || all[keys[1]].level != 0 || all[keys[maxMet]].level != met {
		t.Errorf("%d are left, the first two as %v and %v", len(all), all[keys[0]].level, all[keys[1]].level)
	}
}

func BenchmarkAcquaintances(b *testing.B) {
	for _, n := range []int{100, maxMet} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			r, lists := readerOnDisk(b, time.Now), must(shard.PeopleLists("heron w"))
			for i := range n {
				seed := sha256.Sum256(fmt.Append(nil, i))
				profile := must(posting.Signer{Secret: ed25519.NewKeyFromSeed(seed[:])}.Profile(1, fmt.Sprint("ada", i), "Countess of Lovelace", ""))
				must(r.See([]*posting.Record{profile}))
				<-r.acquaint(met, profile.Author)
			}
			for b.Loop() {
				r.acquaintances(func(p *posting.Record) bool { _, ok := rankIn(lists, p); return ok })
			}
		})
	}
}

func TestChosenKeysAreBoundedToo(t *testing.T) {
	now := noon
	r := readerOnDisk(t, func() time.Time { return now })
	keysOf := func(search int) (keys []posting.Key) {
		for i := range followedKept {
			keys = append(keys, sha256.Sum256(fmt.Append(nil, search, "/", i)))
		}
		return keys
	}
	const searches = 40
	for search := range searches {
		now = now.Add(time.Second)
		<-r.acquaint(chosen, keysOf(search)...)
		r.workers.Wait()
	}
	stored := 0
	must(0, r.Store.View(func(tx store.Reader) error {
		tx.Ascend(store.Meta, nil, nil, func(_, _ []byte) bool { stored++; return true })
		return nil
	}))
	if all, _ := r.acquaintances(nil); stored > 2*maxMet || all[keysOf(searches - 1)[0]].level != chosen {
		t.Errorf("%d keys are kept, or not the latest", stored)
	}
}

// Earlier releases kept every chosen key.
func TestASearchWalksOnlySomeOfTooManyKeysAndThenForgetsThem(t *testing.T) {
	r := readerOnDisk(t, time.Now)
	must(0, r.Store.Update(func(w store.Writer) error {
		for i := range 5 * maxMet {
			must(0, w.Put(store.Meta, familiarKey(sha256.Sum256(fmt.Append(nil, i))), []byte{byte(chosen), 8: 1}))
		}
		return nil
	}))
	walked, _ := r.acquaintances(nil)
	r.workers.Wait()
	if left, _ := r.acquaintances(nil); len(walked) > 3*maxMet || len(left) > maxMet {
		t.Errorf("it walked %d keys, and then %d", len(walked), len(left))
	}
}
