package async

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFanOutGivesOneResultForEachItemAsTheyCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var work sync.WaitGroup
		begun := 0
		firstThree := func(f func()) bool {
			begun++
			return begun <= 3 && In(&work)(f)
		}
		results := FanOut(firstThree, []int{3, 1, 2, 9}, func(n int) int {
			time.Sleep(time.Duration(n) * time.Second)
			return n
		})
		work.Wait() // with no receiver
		if got := []int{<-results, <-results, <-results, <-results}; !slices.Equal(got, []int{0, 1, 2, 3}) {
			t.Errorf("got %v", got)
		}
	})
}

func TestAnInboxGivesEachValueOnceAndInOrder(t *testing.T) {
	const senders, each = 8, 2000
	in := NewInbox[[2]int]()
	var work sync.WaitGroup
	for sender := range senders {
		work.Go(func() {
			for n := range each {
				in.Put([2]int{sender, n})
			}
		})
	}
	var next [senders]int
	for range senders * each {
		value := in.Next()
		if value[1] != next[value[0]] {
			t.Fatalf("got %v, want number %d", value, next[value[0]])
		}
		next[value[0]]++
	}
	if work.Wait(); Ready(in.Ready()) {
		t.Error("an empty inbox is ready")
	}
}
