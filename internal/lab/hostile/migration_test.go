package hostile

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/data/shard"
	"github.com/murmur-search/murmur/internal/dht/overlay"
	"github.com/murmur-search/murmur/internal/disk/store"
	"github.com/murmur-search/murmur/internal/lab/simnet"
)

// upgradeWithoutSomeHolders has the first holders of an author's shard start two minutes after the rest.
func upgradeWithoutSomeHolders(w *world, late int) error {
	w.rules.Rate, w.rules.Period = 4, time.Minute
	posts, away := w.plantFirstRelease(8, 0), w.from(w.writersShard().Home)[:late]
	for _, post := range posts {
		w.plantOnHolders(shard.Entry{Shard: w.writersShard(), Record: post})
	}
	setState(away, simnet.Asleep)
	w.start()
	time.Sleep(2 * time.Minute)
	setState(away, simnet.Awake)
	time.Sleep(time.Minute)
	if found, partial := w.search(w.reader, "obrien"); !partial && len(found) < len(posts) {
		return fmt.Errorf("a minute after the last upgrade, a whole answer has %d of %d posts", len(found), len(posts))
	}
	return nil
}

func TestTheMigrationGoesOnWithoutTwoHolders(t *testing.T) {
	simulate(t, 30, func(w *world) { w.check(upgradeWithoutSomeHolders(w, 2)) })
}

// The set that re-forms has no old post.
func TestTheMigrationWaitsForARangeWhoseHoldersAreAway(t *testing.T) {
	simulate(t, 30, func(w *world) {
		w.check(upgradeWithoutSomeHolders(w, overlay.RoutePeers))
	})
}

// A post that was saved just before the upgrade is on its three replicas alone.
func TestTheMigrationWaitsForThreeHoldersThatMissTheUpgrade(t *testing.T) {
	simulate(t, 30, func(w *world) {
		w.rules.Rate, w.rules.Period = 4, time.Minute
		post, near := w.plantFirstRelease(1, 0)[0], w.from(w.writersShard().Home)
		key := (&shard.Entry{Shard: w.writersShard(), Record: post}).Key()
		for _, d := range near[3:] {
			w.check(d.store.Update(func(tx store.Writer) error { return tx.Delete(store.Postings, key[:]) }))
		}
		setState(near[:3], simnet.Asleep)
		w.start()
		time.Sleep(3 * time.Minute)
		if found, partial := w.search(w.reader, "obrien"); !partial && len(found) == 0 {
			w.Fatal("a whole answer lacks the post")
		}
		isMigrating := func(p api.Problem) bool { return p.Code == "migrating" }
		if !slices.ContainsFunc(must(near[20].Status(w.ctx)).Problems, isMigrating) {
			w.Error("status does not say why words are flagged")
		}
		setState(near[:3], simnet.Awake)
		w.expectFlagUntilFound("obrien", 1, 4*time.Minute)
	})
}

// awaitMigration calls each in every period, until a word that no post has is whole.
func awaitMigration(w *world, query string, each func()) error {
	const periods = 6
	for range periods {
		each()
		w.sleepToNextPeriod(-due / 2)
		if _, partial := w.search(w.reader, query); !partial {
			return nil
		}
	}
	return errors.New("one old post keeps another word flagged after six periods")
}

func migrateBesideAnAuthor(w *world, postsAPeriod int) error {
	w.rules.Rate, w.rules.Period = 4, time.Minute
	w.plantFirstRelease(1, 0)
	w.start()
	return awaitMigration(w, "ferry", func() { w.publish(postsAPeriod) })
}

func TestTheMigrationEndsBesideAnAuthorAtHalfTheRate(t *testing.T) {
	simulate(t, 8, func(w *world) { w.check(migrateBesideAnAuthor(w, 2)) })
}

// Its gate has no slot to lend.
func TestTheMigrationEndsBesideAnAuthorAtTheFullRate(t *testing.T) {
	simulate(t, 8, func(w *world) {
		w.check(migrateBesideAnAuthor(w, 4))
		w.expectFlagUntilFound("obrien", 1, time.Minute)
	})
}

// migrateAfterDeaths asks for a word that has no voter among the dead.
func migrateAfterDeaths(w *world, dead, restarted int) error {
	w.rules.Rate, w.rules.Period = 30, time.Minute
	w.plantFirstRelease(1, 0)
	near, far := w.from(w.writersShard().Home), word
	for i := 0; w.from(shard.Word(far).Shard.Home)[0] != near[5]; i++ {
		far = fmt.Sprint("far", i)
	}
	w.start()
	for _, d := range near[:dead] {
		d.host.Unplug()
	}
	for _, d := range near[dead:][:restarted] {
		w.restart(d)
		time.Sleep(8 * time.Second)
	}
	return awaitMigration(w, far, func() {})
}

func TestTheMigrationEndsAfterTwoDeaths(t *testing.T) {
	simulate(t, 16, func(w *world) { w.check(migrateAfterDeaths(w, 2, 0)) })
}

// A gate lends nothing while the author's shard is flagged.
func TestTheMigrationEndsAfterThreeDeaths(t *testing.T) {
	simulate(t, 16, func(w *world) { w.check(migrateAfterDeaths(w, 3, 0)) })
}

func TestTheMigrationEndsAfterThreeDeathsThoughTheSurvivorsRestart(t *testing.T) {
	simulate(t, 16, func(w *world) { w.check(migrateAfterDeaths(w, 3, 5)) })
}

func TestOldPostsThatHaveTheirTermsCostTheMigrationNoPause(t *testing.T) {
	simulate(t, 5, func(w *world) {
		w.rules.Rate, w.rules.Period = 30, time.Minute
		for _, post := range w.plantFirstRelease(400, 0) {
			for _, term := range shard.LateTermsOf(post) {
				w.plant(w.members, shard.Entry{Shard: term.Shard, Record: post})
			}
		}
		w.start()
		time.Sleep(90 * time.Second)
		if _, partial := w.search(w.reader, "ferry"); partial {
			w.Error("words are still flagged, with nothing to write")
		}
	})
}
