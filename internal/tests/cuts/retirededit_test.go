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

// This is why a profile waits after a retirement. Until the retired return, the phone and its side see just what they
// would see if its folder had no copy.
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
		time.Sleep(time.Minute)
		heal()
		time.Sleep(10 * time.Minute)
		shown := Must(phone.Profile(w.Ctx, key)).Results[0]
		if shown.DisplayName != "Grey" || shown.Bio != "wades" {
			t.Errorf("the name is %q and the bio %q", shown.DisplayName, shown.Bio)
		}
	})
}
