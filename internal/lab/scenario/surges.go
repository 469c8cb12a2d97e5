package scenario

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Surge is extra traffic for one word or hashtag. Its rates are a second, in the whole network.
type Surge struct {
	Term            string
	From, To        time.Duration
	Searches, Posts int
}

type surges struct{ all *[]Surge }

func (v surges) String() string {
	var written []string
	for _, s := range *v.all {
		written = append(written, fmt.Sprintf("%s %v %v %d %d", s.Term, s.From, s.To, s.Searches, s.Posts))
	}
	return list{&written}.String()
}

func (v surges) Set(text string) error {
	if *v.all = nil; text == "none" {
		return nil
	}
	for written := range strings.SplitSeq(text, ",") {
		fields := strings.Fields(written)
		if len(fields) != 5 {
			return errors.New("each surge is TERM FROM TO SEARCHES POSTS, such as #tram 10s 40s 30 50")
		}
		from, err := time.ParseDuration(fields[1]) // it may lie in the warm-up
		s := Surge{Term: fields[0], From: from}
		err = errors.Join(err, span{&s.To}.Set(fields[2]),
			count{&s.Searches}.Set(fields[3]), count{&s.Posts}.Set(fields[4]))
		if err != nil {
			return err
		}
		*v.all = append(*v.all, s)
	}
	return nil
}
