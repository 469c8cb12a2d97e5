package scenario

import (
	"reflect"
	"strings"
	"testing"
)

func TestBuiltInScenariosAreValidAndSurviveWriting(t *testing.T) {
	for _, name := range Names() {
		s, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		s.Fit(2)
		if err := s.Check(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if again, err := Parse(name, s.File()); err != nil || !reflect.DeepEqual(again, s) {
			t.Errorf("%s was written as %+v and read back as %+v: %v", name, s, again, err)
		}
	}
}

func TestTheStormIsNotEased(t *testing.T) {
	s, err := Load("storm")
	got := []any{s.Links, s.NAT, s.Stalls, s.Sleepers, s.Churn, s.Hostile, s.Event, s.Data, s.Cold}
	want := []any{StormLinks, 0.5, 0.05, 0.15, 0.2, 0.05, StormEvent, 375, true}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the storm is %v, want %v: %v", got, want, err)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, bad := range []string{"peers", "peers = -1", "nat = 0.5", "nat = NaN%", "cold = yes", "mode = fast", "for = 5", "wind = 3", "like = wind", "surges = #tram 1s 2s 3", "surges = #tram 1s 2s 3 x"} {
		if _, err := Parse("mine", "# comment\n"+bad); err == nil || !strings.Contains(err.Error(), "mine, line 2") {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	s := Defaults()
	f.Add(s.File())
	f.Fuzz(func(t *testing.T, content string) {
		s, err := Parse("fuzz", content)
		if err != nil {
			return
		}
		_ = s.Check()
		if _, err := Parse("fuzz", s.File()); err != nil {
			t.Error(err)
		}
	})
}
