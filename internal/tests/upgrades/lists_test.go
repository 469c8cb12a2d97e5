package upgrades_test

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/disk/store"
	. "github.com/murmur-search/murmur/internal/lab/world"
	"github.com/murmur-search/murmur/internal/node"
)

// inherit stops a peer, and gives it a pending write as the releases up to store version 4 kept one.
func inherit(w *World, p *Peer, record *posting.Record, former ...[]byte) {
	if p.Up {
		w.Kill(p)
	}
	disk := p.Disk.Open()
	defer disk.Close()
	task := map[int]any{1: record.Raw, 2: former, 9: time.Now().UnixMicro()}
	Must(0, disk.Update(func(tx store.Writer) error {
		return store.PutCBOR(tx, store.Outbox, slices.Concat(record.ID[:], record.Sum[:]), task)
	}))
}

// Those releases unmuted a key by a copy of the rest of its part, and then a delete of the part.
func TestAnEarlierReleasesPendingUnmuteKeepsTheOtherKeysListed(t *testing.T) {
	for _, ending := range []string{"confirmed", "withdrawn"} {
		t.Run(ending, func(t *testing.T) {
			InWorld(t, 6, 0, func(t *testing.T, w *World) {
				phone, reader := w.Phone(), w.Peers[1]
				Must(phone.CreateIdentity(w.Ctx, "lister", node.SecretOf(AppSecret)))
				author := posting.Signer{Secret: AppSecret, Network: phone.Rules().ID()}
				lister := author.AsBeforeFormatFour().WithLabels([]string{posting.MutesLabel})
				kept, unmuted := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
				part := Must(lister.WithPayload(slices.Concat(kept, unmuted)).Post(time.Now(), ""))
				expect := func(want ...[]byte) {
					t.Helper()
					time.Sleep(2 * time.Minute)
					query := "has:mutes from:" + part.Author.String()
					var got [][]byte
					for _, post := range Must(reader.Search(w.Ctx, api.Request{Query: query})).Results {
						got = slices.AppendSeq(got, slices.Chunk(post.Payload, 32))
					}
					if !slices.EqualFunc(got, want, bytes.Equal) {
						t.Fatalf("the list has %q", hex.EncodeToString(slices.Concat(got...)))
					}
				}
				inherit(w, phone, part)
				w.Start(phone)
				Must(phone.Confirm(w.Ctx, part.ID.String()))
				expect(kept, unmuted)

				rest := Must(lister.WithPayload(kept).Post(time.Now(), ""))
				inherit(w, phone, rest)
				inherit(w, phone, Must(author.Tombstone(part.ID)), part.Raw)
				w.Start(phone)
				expect(kept, unmuted)
				w.Restart(phone)
				expect(kept, unmuted)

				if ending == "withdrawn" {
					Must(phone.PublishMutes(w.Ctx, "lister", false))
					expect()
					return
				}
				Must(phone.Confirm(w.Ctx, rest.ID.String()))
				expect(kept)
			})
		})
	}
}
