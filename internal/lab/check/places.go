package check

import (
	"slices"
	"sort"
	"time"
)

// The ledger gives every post a place, in order of time. Only the run's own posts are listed: those of
// the past fill the places between them, and are made when they are looked at.

// placePosts finds where the listed posts lie among the past's.
func (l *ledger) placePosts() {
	l.places = make([]int32, len(l.posts))
	for i := range l.posts {
		l.places[i] = int32(i + l.past.Before(l.posts[i].time))
		l.posts[i].place = l.places[i]
		l.byID[l.posts[i].id] = &l.posts[i]
	}
}

// size is the number of places.
func (l *ledger) size() int32 { return int32(len(l.posts) + l.past.Posts) }

// before counts the posts older than t, which is also the place of the next one.
func (l *ledger) before(t time.Time) int32 {
	listed, _ := slices.BinarySearchFunc(l.posts, t, func(p post, t time.Time) int { return p.time.Compare(t) })
	return int32(listed + l.past.Before(t))
}

// upTo counts the posts no newer than t.
func (l *ledger) upTo(t time.Time) int32 { return l.before(t.Add(time.Nanosecond)) }

// at returns the post at a place. One of the past may lack its id and author, which take a signature to make.
func (l *ledger) at(place int32) *post {
	listed, isListed := slices.BinarySearch(l.places, place)
	if isListed {
		return &l.posts[listed]
	}
	if p := l.deletedPast[place]; p != nil {
		return p
	}
	n := int(place) - listed
	return &post{
		text: l.past.Text(n), time: l.past.Time(n), place: place,
		sent: beforeRun, saved: beforeRun, deleteSent: Never, deleteSaved: Never,
	}
}

// identified returns p with its id and author.
func (l *ledger) identified(p *post) *post {
	if p.id == "" {
		record, _ := l.past.SignPost(l.past.Before(p.time)) // it was signed to be loaded
		p.id, p.author = record.ID.String(), record.Author.String()
	}
	return p
}

// findAny is find for the posts of the past too.
func (l *ledger) findAny(id string) *post {
	if p := l.find(id); p != nil {
		return p
	}
	n, record := l.past.Find(id)
	if record == nil {
		return nil
	}
	listed, _ := slices.BinarySearchFunc(l.posts, l.past.Time(n), func(p post, t time.Time) int { return p.time.Compare(t.Add(time.Nanosecond)) })
	p := l.at(int32(n + listed))
	p.id, p.author = id, record.Author.String()
	return p
}

// interleave returns the places, rising, of some listed posts and some of the past. It takes the
// numbers of both, also rising.
func (l *ledger) interleave(listed []int32, pastLength int, pastAt func(i int) int32) []int32 {
	places, older := make([]int32, 0, len(listed)+pastLength), 0
	for i := range pastLength {
		n := pastAt(i)
		if isOlder := func(i int) bool { return i < len(l.places) && l.places[i]-int32(i) <= n }; isOlder(older) {
			older = sort.Search(len(l.places), func(i int) bool { return !isOlder(i) })
		}
		for ; len(listed) > 0 && int(listed[0]) < older; listed = listed[1:] {
			places = append(places, l.places[listed[0]])
		}
		places = append(places, n+int32(older))
	}
	for _, i := range listed {
		places = append(places, l.places[i])
	}
	return places
}
