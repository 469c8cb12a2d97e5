package search

import (
	"fmt"
	"os"
	"strings"
	"time"
)

var raceLog, _ = os.Create(os.Getenv("RACELOG"))
var variant = os.Getenv("RACE")

func logRace(trig string, cs []*contender, started int, w *contender, began time.Time) {
	if len(cs) < 2 {
		return
	}
	s := fmt.Sprintf("%s %d", trig, time.Since(began).Milliseconds())
	for i, c := range cs {
		v := c.coverage
		if i < started {
			s += fmt.Sprintf("|%s %d %d %s %d %d %d %d%d%d%d%d %d %d", c.Name, c.level, c.scan.width, c.why, c.at.Milliseconds(), c.resp.Milliseconds(), c.end.Milliseconds(), btoi(v.responded), btoi(v.progressed), btoi(v.finished), btoi(v.doubtful), btoi(c == w && v.whole()), len(c.pool.results(c.pool.low)), v.gap.Kind)
		} else {
			s += fmt.Sprintf("|%s %d %d", c.Name, c.level, c.scan.width)
		}
	}
	fmt.Fprintln(raceLog, s)
}

func on(f string) bool { return strings.Contains(variant, f) }
