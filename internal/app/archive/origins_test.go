package archive

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnIDMeansOnePost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "posts.csv")
	rows := "id,time,text\n7,2024-01-31T09:30:05Z,a\n7,2024-01-31 09:30:05.000Z,b\n1.75261E+18,2024-01-31 09:30,c\n"
	if err := os.WriteFile(path, []byte(rows), 0o600); err != nil {
		t.Fatal(err)
	}
	var got []Record
	err := Read(path, Options{}, func(r Record) error {
		got = append(got, r)
		return nil
	})
	if err != nil || got[0].Origin != got[1].Origin || got[2].SourceID != "" {
		t.Errorf("%+v, %v", got, err)
	}
}
