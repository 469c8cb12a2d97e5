package search

import "time"

// Age is the time since t was read from this device's clock. The monotonic clock stops during a suspend, so the
// wall clock counts too. If that was only set forward, a page or an outline is dropped early.
func Age(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
