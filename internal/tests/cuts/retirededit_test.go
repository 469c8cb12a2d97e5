package cuts_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/posting"
	"github.com/murmur-search/murmur/internal/data/shard"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// Until the retired return, the phone and its side see just what they would see if its folder had no copy.
func TestAnEditAfterARetirementKeepsOneThatTheRetiredSaved(t *testing.T) {
	InWorld(t, 10, 100, func(t *testing.T, w *World) {
		members := slices.Clone(w.Peers)
		phone, copied := w.Phone(), w.Phone()
		key := Must(phone.SetProfile(w.Ctx, api.ProfileDraft{Username: "heron"})).Key
		home := shard.Author(Must(posting.ParseKey(key)), shard.People).Position()
		slices.SortFunc(members, func(a, b *Peer) int { return cmp.Compare(a.PlaceFrom(home), b.PlaceFrom(home)) })
		most, sleepers := slices.Concat(members[:4], members[7:]), members[4:7:7]
		time.Sleep(time.Minute)
		w.Kill(copied)
		copied.Disk = phone.Disk.Snapshot()
		heal := w.Part(append(sleepers, phone), append(most, copied))
		w.BackUp(copied)()
		time.Sleep(time.Minute)
		Must(copied.ChangeProfile(w.Ctx, api.ProfileChange{DisplayName: new("Grey")}))
		w.Drain(copied)
		w.Kill(copied)
		w.Retire(sleepers, most)
		time.Sleep(2 * time.Minute)
		Must(phone.ChangeProfile(w.Ctx, api.ProfileChange{Bio: new("wades")}))
		w.Drain(phone)
		heal()
		time.Sleep(10 * time.Minute)
		w.ExpectProfile(key, "heron/Grey/wades/")
		for _, name := range []string{"heron", "grey"} {
			found := Must(w.Phone().People(w.Ctx, api.Request{Query: name})).Results
			if len(found) != 1 || found[0].DisplayName != "Grey" || found[0].Bio != "wades" {
				t.Errorf("%s finds %+v", name, found)
			}
		}
	})
}
