package cli

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCollectorRelaxesOnlyWhileThePeerStaysBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var allocated atomic.Uint64
		var percent atomic.Int64
		percent.Store(calmGCPercent)
		go paceCollector(t.Context(), allocated.Load, func(p int) int { return int(percent.Swap(int64(p))) })
		synctest.Wait()
		var got []int64
		for _, bytes := range []uint64{busyBytes, 0, busyBytes, busyBytes, busyBytes, busyBytes - 1} {
			allocated.Add(bytes)
			time.Sleep(busySpan)
			synctest.Wait()
			got = append(got, percent.Load())
		}
		want := []int64{calmGCPercent, calmGCPercent, calmGCPercent, busyGCPercent, busyGCPercent, calmGCPercent}
		if !slices.Equal(got, want) {
			t.Errorf("GOGC went %v, want %v", got, want)
		}
	})
}
