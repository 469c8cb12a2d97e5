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
	wornDown := live < listed &&
		(judge(live-1, listed) != Whole || liveCounted < counted && judge(liveCounted-1, counted) != Whole)
	// Short of an ample share, the votes that are beyond doubt must be half.
	doubted := s.doubtedVotes > 0 && !reaches(ampleShare, live-1, listed) && 2*(live-1-s.doubtedVotes) < listed
	return level == Whole && (wornDown || doubted)
}
