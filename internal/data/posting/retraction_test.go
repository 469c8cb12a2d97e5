package posting

import (
	"crypto/ed25519"
	"encoding/hex"
	"os"
	"strings"
	"testing"
	"time"
)

func TestARetractionSparesTheWordsOfItsEdit(t *testing.T) {
	versions, verifier := versionsOfAPost(t)
	if r := versions[1]; !r.Spares(HomeOfWord("ten")) || r.Spares(HomeOfWord("nine")) {
		t.Errorf("it spares %x", r.spared)
	}
	var longest strings.Builder // with a term for each character, and for each pair
	for i := range 500 {
		longest.WriteRune('ァ' + rune(i*(i/83+1)%83))
	}
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	edit, err := author.Edit(versions[0], time.Time{}, longest.String())
	if err != nil || len(edit.Words()) <= maxSpared || verifier.Verify(edit) != nil {
		t.Errorf("an edit with more words than its retraction has room for: %v", err)
	}
}

// The file has an edit under each version of the text rules. If one fails, its words have changed.
func TestStoredEditsStillOpen(t *testing.T) {
	_, verifier := versionsOfAPost(t)
	lines, err := os.ReadFile("testdata/edits.txt")
	if err != nil {
		t.Fatal(err)
	}
	for i, line := range strings.Fields(string(lines)) {
		raw, _ := hex.DecodeString(line) // a damaged line does not open
		if edit, err := verifier.Open(raw); err != nil || int(edit.TextRules) != i+1 {
			t.Errorf("the edit with rules %d: %v", i+1, err)
		}
	}
}
