package metakey

import (
	_ "embed"
	"regexp"
	"strings"
	"testing"
)

//go:embed metakey.go
var source string

func TestNoKeyHidesAnother(t *testing.T) {
	keys := regexp.MustCompile(`(\w+) += "(.+)"`).FindAllStringSubmatch(source, -1)
	if len(keys) == 0 {
		t.Fatal("no keys were found")
	}
	for i, a := range keys {
		for j, b := range keys {
			covers := strings.HasSuffix(a[2], "/") && strings.HasPrefix(b[2], a[2])
			if i != j && (a[2] == b[2] || covers) {
				t.Errorf("%s hides %s", a[1], b[1])
			}
		}
	}
}
