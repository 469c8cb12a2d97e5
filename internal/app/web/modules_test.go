package web

import (
	"regexp"
	"slices"
	"testing"
)

func TestThePagesModulesHaveNoCycle(t *testing.T) {
	imports, done := regexp.MustCompile(`"\./([\w-]+\.js)"`), map[string]bool{}
	var visit func(path []string, module string)
	visit = func(path []string, module string) {
		if slices.Contains(path, module) {
			t.Fatalf("%v leads back to %s", path, module)
		}
		source, err := files.ReadFile("static/" + module)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range imports.FindAllStringSubmatch(string(source), -1) {
			if !done[match[1]] {
				visit(append(path, module), match[1])
			}
		}
		done[module] = true
	}
	visit(nil, "main.js")
	if len(done) == 1 {
		t.Error("no import was found")
	}
}
