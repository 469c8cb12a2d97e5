package api

import (
	"context"
	"time"
)

// Edit is the new text of a post. Its labels and payload stay.
type Edit struct {
	Text string `json:"text"`
	As   string `json:"as,omitempty"`
}

// EditOf is an Edit in a Write.
type EditOf struct {
	ID   string `json:"id"`
	Text string `json:"text"`
}

// Edited names a later version of a post.
type Edited struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
}

// EditedAs returns that of a result, or nil for a first version.
func EditedAs(id string, edited time.Time) *Edited {
	if edited.IsZero() {
		return nil
	}
	return &Edited{ID: id, Time: edited}
}

func (s *signing) Edit(ctx context.Context, id string, edit Edit) (State, error) {
	if _, err := s.own(edit.As); err != nil {
		return "", err
	}
	outcome, err := s.write(ctx, Write{Edit: &EditOf{ID: id, Text: edit.Text}})
	return outcome.State, err
}
