package posting

import (
	"crypto/ed25519"
	"testing"
)

func TestEachRecordHasOneAction(t *testing.T) {
	records, _ := versionsOfAPost(t)
	author := Signer{Secret: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	post := records[0].ID
	purge, err := author.Tombstone(PurgeID(author.Key(), post.Epoch()+1, post.Order()+1, false))
	if err != nil {
		t.Fatal(err)
	}
	records = append(records, purge, purge.TombstoneFor(post), &Record{Kind: Profile})
	wanted := []Action{Original, Retraction, Edit, Retraction, Edit, Delete, Delete, Cutoff, Delete, NoAction}
	for i, want := range wanted {
		if got := records[i].Action(); got != want {
			t.Errorf("record %d has action %d, want %d", i, got, want)
		}
	}
}
