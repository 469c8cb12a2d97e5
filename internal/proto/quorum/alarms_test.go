package quorum

import (
	"testing"
	"time"
)

func TestAlarmsThatDriftStayFewAndNoneIsEarly(t *testing.T) {
	var c Canvass[int]
	c.Now = time.Unix(0, 0)
	for i := range 20_000 {
		c.WakeAt(c.Now.Add(time.Second - time.Duration(i)*time.Microsecond))
	}
	if len(c.alarms) > exactAlarms+21 {
		t.Errorf("there are %d alarms", len(c.alarms))
	}
	first := c.Now.Add(time.Second - 19_999*time.Microsecond)
	if late := c.Actions().Wake.Sub(first); late < 0 || late > 2*time.Millisecond {
		t.Errorf("the first is %v late", late)
	}
}
