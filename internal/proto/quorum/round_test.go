package quorum

import (
	"testing"
	"time"
)

func TestAnAnswerThatARestartCouldHaveOutlastedIsAskedForAgain(t *testing.T) {
	route := placed(1, 2, 3, 4, 5, 6, 7)
	r := &Round[int]{Canvass: Canvass[int]{Tally: *answeredBy([]int{1, 2, 3}, route, route, route)}}
	for i, age := range []time.Duration{AnswerLife + 1, AnswerLife, 0} {
		r.asked[i].Answer.Asked = r.Now.Add(-age)
	}
	if counting := len(r.Answers()); counting != 2 {
		t.Errorf("%d answers count", counting)
	}
	r.renew()
	if calls := r.Actions().Calls; len(calls) != 1 || calls[0].Peer != r.asked[0].Peer {
		t.Errorf("it asks %v", calls)
	}
}
