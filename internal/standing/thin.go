package standing

import "time"

// Thin reports whether the peer is Whole, but members that have left weigh on its baseline so that it would not be after one more.
func (s *State) Thin(now time.Duration) bool {
	level, _ := s.At(now)
	listed, live := 0, 0
	for i := range s.seats {
		listed, live = listed+btoi(s.seats[i].listed), live+btoi(s.seats[i].live)
	}
	// It also takes a share of those who count, among whom the newest members may not be yet.
	counted, liveCounted := s.size()
	return level == Whole && live < listed && (judge(live-1, listed) != Whole || liveCounted < counted && judge(liveCounted-1, counted) != Whole)
}
