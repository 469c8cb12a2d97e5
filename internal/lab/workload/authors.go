package workload

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// namesPerAuthor is how many usernames, and how many display names, an author moves between. It is small so
// that searches often ask for a name that was just taken or given up.
const namesPerAuthor = 3

// Author is a member who posts.
type Author struct {
	KeySeed [32]byte // the randomness to make its key from
	Profile Profile  // as it was before the run
}

// Profile is what an author says of itself.
type Profile struct{ Username, DisplayName, Bio string }

// Authors is the number of authors with a past. Those of bursts come after them.
func (w *Workload) Authors() int {
	if w.initial != 0 {
		return w.cfg.Sampling.Peers * AuthorsPerPeer / initials
	}
	return w.cfg.Peers * AuthorsPerPeer
}

// name draws one. With one initial it draws until it has such a name, which is so borne by as many of a 16th of
// the authors as it would be of all.
func (s source) name(draw func() int) string {
	for {
		if name := word(draw()); s.initial == 0 || name[0] == s.initial {
			return name
		}
	}
}

func (s source) skewedName(r *rand.Rand, names int, flatness float64) string {
	return s.name(func() int { return 100 + skewed(r, names, flatness) })
}

// Author makes the i-th author.
func (s source) Author(i int) Author {
	r := s.random(forKeys, i)
	var a Author
	for at := 0; at < len(a.KeySeed); at += 8 {
		binary.BigEndian.PutUint64(a.KeySeed[at:], r.Uint64())
	}
	a.Profile = s.profile(r, i, 0)
	return a
}

// profile takes one of the namesPerAuthor² pairs of the two names.
func (s source) profile(r *rand.Rand, author, names int) Profile {
	bio := make([]string, 2+r.IntN(8))
	for i := range bio {
		bio[i] = word(skewed(r, inventedWords, wordSkew))
	}
	return Profile{
		Username:    s.username(author, names%namesPerAuthor),
		DisplayName: s.displayName(author, names/namesPerAuthor),
		Bio:         strings.Join(bio, " "),
	}
}

// username makes names that often share a start, and now and then are the same.
func (s source) username(author, name int) string {
	r := s.random(forNames, author*namesPerAuthor+name)
	username := s.skewedName(r, 20_000, 20)
	if r.IntN(4) > 0 {
		username += pick(r, []string{"", "_"}) + s.name(func() int { return r.IntN(5000) })
	}
	if r.IntN(3) == 0 {
		username += strconv.Itoa(r.IntN(100))
	}
	if r.IntN(5) == 0 {
		username = strings.ToUpper(username[:1]) + username[1:]
	}
	return username
}

// displayName is mostly a given name and a family name, of which there are more.
func (s source) displayName(author, name int) string {
	r := s.random(forNames, -1-(author*namesPerAuthor+name))
	words := []string{s.skewedName(r, 5000, 20), s.skewedName(r, 100_000, 100), s.skewedName(r, 100_000, 100)}
	words = words[:pick(r, []int{1, 2, 2, 2, 2, 3})]
	for i, w := range words {
		words[i] = strings.ToUpper(w[:1]) + w[1:]
	}
	return strings.Join(words, " ")
}

// typedName is how somebody would type one of an author's names. Four in ten go by the display name.
func (s source) typedName(author, name int) string {
	words := strings.Fields(s.displayName(author, name))
	switch (author + name) % 10 {
	case 0, 1:
		return strings.Join(words, " ")
	case 2:
		return strings.ToLower(words[len(words)-1])
	case 3:
		slices.Reverse(words)
		return strings.Join(words, " ")
	case 4:
		return strings.ReplaceAll(s.username(author, name), "_", "")
	case 5:
		return strings.ReplaceAll(s.username(author, name), "_", " ")
	}
	return s.username(author, name)
}

// restless is how many authors, from the first on, change their profiles. Were
// it all of them, a reader would hardly ever meet two versions of one.
func (w *Workload) restless() int { return max(1, w.Authors()/50) }
