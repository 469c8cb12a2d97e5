package keyset

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"
)

// Devices of any release, and the JavaScript module, must agree on these to the byte.
func TestAPackStandsForTheSameEntriesEverywhere(t *testing.T) {
	var sample struct {
		Pack    Record
		Entries []Record
	}
	raw, err := os.ReadFile("testdata/pack.json")
	if err == nil {
		err = json.Unmarshal(raw, &sample)
	}
	if got := sample.Pack.unpack(label); err != nil || len(got) != 2 || !reflect.DeepEqual(got, sample.Entries) {
		t.Errorf("the entries are %+v: %v", got, err)
	}
}
