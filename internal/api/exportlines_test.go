package api

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
)

// renamingPeer has two pages of the key "ada". After the first, no name stands for that key.
type renamingPeer struct {
	Peer
	text string
}

func (p renamingPeer) Search(_ context.Context, request Request) (page Answer[Post], _ error) {
	if request.Cursor == "" {
		page.Next = new("more")
	}
	if request.Cursor == "" || request.As == "ada" {
		page.Results = []Post{{Author: "ada", Text: p.text}}
	}
	return page, nil
}

func TestAnExportStaysWithTheKeyThatItBeganWith(t *testing.T) {
	if posts, err := Export(t.Context(), renamingPeer{}, "", new(strings.Builder)); posts != 2 || err != nil {
		t.Errorf("exported %d of 2 posts: %v", posts, err)
	}
}

func TestAnExportCannotSteerATerminal(t *testing.T) {
	const controls = "\u009b\u009d\u202e\x7f"
	var out strings.Builder
	if _, err := Export(t.Context(), renamingPeer{text: controls}, "", &out); err != nil {
		t.Fatal(err)
	}
	var first Exported
	err := json.NewDecoder(strings.NewReader(out.String())).Decode(&first)
	if err != nil || first.Text != controls || strings.ContainsAny(out.String(), controls) {
		t.Errorf("%q, %v", out.String(), err)
	}
}
