package lease

import "testing"

func TestAReformedSetIsFencedOnceMostOldVotersAnswerOrAreFenced(t *testing.T) {
	reformed := State{Named: successor, History: reformedPast(passed)}
	pastless := reformed
	pastless.Rooted = false
	moved := votesOnly(restartedVoter(), 8)
	moved[0].Memory.WasDoubled = true
	for name, c := range map[string]struct {
		state   State
		fifth   []Report
		fenced  []uint32
		fencing bool
	}{
		"four votes":                           {reformed, nil, nil, false},
		"those and a fenced voter":             {reformed, nil, []uint32{Tag(idOf(20))}, true},
		"those and a fenced stranger":          {reformed, nil, []uint32{Tag(idOf(30))}, false},
		"a fenced voter, but no past":          {pastless, nil, []uint32{Tag(idOf(20))}, false},
		"one whose original may run elsewhere": {reformed, moved, nil, false},
	} {
		heard := append(reports(reformed.History, 1, 2, 3, 10), c.fifth...)
		if got := c.state.Fences(ousting, heard, c.fenced); got != c.fencing {
			t.Errorf("%s: fenced %t", name, got)
		}
	}
}
