package quorum

import (
	"testing"
	"time"
)

func TestATimeThatDriftsCostsOneEvent(t *testing.T) {
	var c Canvass[int]
	start, due := time.Unix(0, 0), time.Time{}
	for i := range time.Duration(20_000) {
		c.Step(Event[int]{At: start.Add(i)})
		due = start.Add(time.Second - i*time.Microsecond)
		c.Due(due)
	}
	if wake := c.Actions().Wake; !wake.Equal(due) {
		t.Fatalf("the next event is %v late", wake.Sub(due))
	}
	c.Step(Event[int]{At: due})
	if wake := c.Actions().Wake; !wake.IsZero() {
		t.Errorf("another follows after %v", wake.Sub(due))
	}
}

func TestAnAlarmOutlastsEarlierEvents(t *testing.T) {
	var c Canvass[int]
	at := time.Unix(1, 0)
	c.WakeAt(at)
	c.Step(Event[int]{At: at.Add(-time.Millisecond)})
	if wake := c.Actions().Wake; !wake.Equal(at) {
		t.Errorf("the next event is at %v, not at %v", wake, at)
	}
}
