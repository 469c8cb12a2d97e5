package scenario

import (
	"embed"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
)

const extension = ".scenario"

//go:embed files/*.scenario
var builtIn embed.FS

// Names lists the built-in scenarios.
func Names() []string {
	entries, _ := builtIn.ReadDir("files") // embedded, so it cannot fail
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), extension)
	}
	return names
}

// Load reads a built-in scenario, or else the file at that path.
func Load(name string) (Settings, error) {
	content, err := builtIn.ReadFile("files/" + name + extension)
	if err != nil {
		if content, err = os.ReadFile(name); err != nil {
			return Settings{}, fmt.Errorf("%q is neither a built-in scenario (%s) nor a file: %w", name, strings.Join(Names(), ", "), err)
		}
	}
	return Parse(strings.TrimSuffix(filepath.Base(name), extension), string(content))
}

// Parse reads lines of "name = value" over the defaults. A line that starts with # is a comment,
// and "like = NAME" first starts from a built-in scenario.
func Parse(name, content string) (Settings, error) {
	s := Defaults()
	for i, line := range strings.Split(content, "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		if err := s.readLine(line); err != nil {
			return Settings{}, fmt.Errorf("%s, line %d: %w", name, i+1, err)
		}
	}
	s.Name = name
	return s, nil
}

func (s *Settings) readLine(line string) error {
	name, value, _ := strings.Cut(line, "=")
	if strings.TrimSpace(name) != "like" {
		return s.Assign(line)
	}
	content, err := builtIn.ReadFile("files/" + strings.TrimSpace(value) + extension)
	if err != nil || !reflect.DeepEqual(*s, Defaults()) {
		return fmt.Errorf("like must come first, and be one of %s", strings.Join(Names(), ", "))
	}
	*s, err = Parse("", string(content))
	return err
}

// Assign applies one "name=value".
func (s *Settings) Assign(assignment string) error {
	name, value, ok := strings.Cut(assignment, "=")
	if !ok {
		return fmt.Errorf("%q is not name=value", assignment)
	}
	return s.Set(strings.TrimSpace(name), strings.TrimSpace(value))
}

// File writes every setting, with its meaning, as a scenario file.
func (s *Settings) File() string {
	var b strings.Builder
	s.define().VisitAll(func(f *flag.Flag) {
		fmt.Fprintf(&b, "# %s\n%s = %s\n", f.Usage, f.Name, f.Value)
	})
	return b.String()
}
