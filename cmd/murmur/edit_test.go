package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAnEditedPostIsExportedAndImportedAsOnePost(t *testing.T) {
	t.Parallel()
	here, peer := memberOfNewNetwork(t)
	id := strings.Fields(here.run(0, "saved", "post", "ferry at nine"))[1]
	exportTo := func() string {
		file := filepath.Join(t.TempDir(), "posts.jsonl")
		check(t, os.WriteFile(file, []byte(here.run(0, "Exported 1", "export")), 0o600))
		return file
	}
	files := []string{exportTo()}
	for _, text := range []string{"ferry at ten", "ferry at noon"} {
		here.run(0, "edited", "edit", "--", id, text)
		files = append(files, exportTo())
	}
	here.run(2, "refused", "edit", "--", id, strings.Repeat("long ", 200))
	here.run(0, "  edited 2", "search", "noon")
	for _, file := range files {
		here.run(0, "1 already there", "import", file)
	}
	if imports, err := peer.Imports(t.Context()); len(imports) > 0 {
		t.Errorf("taking it back would delete the original: %v, %v", imports, err)
	}

	there, _ := memberOfNewNetwork(t)
	there.typing(here.run(0, "", "identity", "export")).run(0, "", "identity", "import", "default")
	preview := filepath.Join(t.TempDir(), "preview.jsonl")
	check(t, os.WriteFile(preview, []byte(there.run(0, "", "import", "--dry-run", "--json", files[1])), 0o600))
	there.run(0, "imported 1", "import", preview)
	if moved := there.run(0, "ferry at ten", "export"); !slices.Equal(exportedIDs(t, moved), []string{id}) {
		t.Errorf("the other network has %s", moved)
	}

	there.run(0, "1 already there in another version", "import", files[2])
	first, _ := memberOfNewNetwork(t)
	first.typing(here.run(0, "", "identity", "export")).run(0, "", "identity", "import", "default")
	first.run(0, "imported 1", "import", files[0])
	first.run(0, "1 already there in another version", "import", files[1])

	here.run(0, "deleted", "delete", "--", id)
	for _, file := range files {
		here.run(0, "imported 0", "import", "--despite-deletes", file)
	}
	here.run(0, "Exported 0", "export")
	here.run(0, "imported 1", "import", "--restore", files[2])
	here.run(0, "ferry at noon", "export")
}
