package upload

import "testing"

func TestOthersPagesDoNotCountAgainstASendersRefusals(t *testing.T) {
	var r recent
	for sender := range uint64(200) {
		r.note(Work{Share: Pages, Sender: sender, Bytes: 5000})
	}
	for sender := range uint64(200) {
		if had := r.had(Work{Share: Signals, Sender: sender}); had != 0 {
			t.Fatalf("sender %d has had no refusal, but is charged %d bytes of them", sender, had)
		}
	}
}
