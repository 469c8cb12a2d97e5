package run

import (
	"github.com/murmur-search/murmur/internal/lab/history"
	"github.com/murmur-search/murmur/internal/lab/preload"
	"github.com/murmur-search/murmur/internal/posting"
	"github.com/murmur-search/murmur/internal/text"
)

// pastYear numbers the preloaded posts, and after them the authors' profiles.
type pastYear struct {
	*runner
	first, posts int
	// share is the record of every item that falls to this machine to report.
	share []history.Entry
}

// signPast signs and lays out the past posts and profiles that this machine's
// peers hold, and returns its share of the record of them all.
func (r *runner) signPast(net *preload.Network) (*preload.Index, []history.Entry, error) {
	first, end := r.preloaded()
	count, machines := end-first, r.fleet.Machines()
	if r.Settings.Data > 0 {
		count += r.load.Authors()
	}
	r.Progress.enter("laying out and signing the past year", 2*int64(count))
	y := &pastYear{r, first, end - first, make([]history.Entry, (count+machines-1-r.Machine)/machines)}
	index, err := preload.NewIndex(preload.Past{Count: count, Draft: y.draft, Sign: y.sign},
		net.HeldBy(func(peer int) bool { return peer%machines == r.Machine }))
	if err != nil {
		return nil, nil, err
	}
	return index, y.share, preload.Parallel(len(y.share), func(i int) (err error) {
		if y.share[i] == nil {
			_, err = y.sign(i*machines + r.Machine)
		}
		return err
	})
}

func (y *pastYear) step() error {
	if y.Progress.advance(1); y.outside.Err() != nil {
		return ErrInterrupted
	}
	return nil
}

func (y *pastYear) signer(author int) posting.Signer {
	return posting.Signer{Network: y.network, Secret: y.authors.secret(author)}
}

func (y *pastYear) draft(i int) (*posting.Record, error) {
	if err := y.step(); err != nil {
		return nil, err
	}
	if i < y.posts {
		post := y.load.Past(y.first + i)
		id := posting.FirstAt(posting.OrderAt(post.Time))
		return &posting.Record{Kind: posting.Post, ID: id, Author: y.signer(post.Author).Key(), Text: post.Text}, nil
	}
	key := y.signer(i - y.posts).Key()
	name, err := text.FoldUsername(y.load.Author(i - y.posts).Profile.Username)
	return &posting.Record{Kind: posting.Profile, ID: posting.ID(key), Author: key, Name: name}, err
}

func (y *pastYear) sign(i int) (record *posting.Record, err error) {
	if err := y.step(); err != nil {
		return nil, err
	}
	if i < y.posts {
		post := y.load.Past(y.first + i)
		record, err = y.signer(post.Author).Post(post.Time, post.Text)
	} else {
		p := y.load.Author(i - y.posts).Profile
		record, err = y.signer(i-y.posts).Profile(1, p.Username, p.DisplayName, p.Bio)
	}
	if machines := y.fleet.Machines(); err == nil && i%machines == y.Machine {
		y.share[i/machines] = pastEntry(record)
	}
	return record, err
}

func pastEntry(r *posting.Record) history.Entry {
	if r.Kind == posting.Profile {
		return history.PastProfile{Key: r.Author.String(), Username: r.Username, DisplayName: r.DisplayName, Bio: r.Text, Version: r.Version}
	}
	return history.PastPost{ID: r.ID.String(), Author: r.Author.String(), Time: r.ID.Time(), Text: r.Text}
}
