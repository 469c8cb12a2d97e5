package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	"github.com/murmur-search/murmur/internal/app/httpapi"
	"github.com/murmur-search/murmur/internal/data/text"
)

// follow prints a live search's posts, and remarks on its other events unless all are to be printed.
func (s *session) follow(ctx context.Context, me api.Peer, request api.Request, all bool, names *usernames) error {
	if !s.json {
		fmt.Fprintln(s.notes, "Following. Ctrl-C stops.")
	}
	faltering, warnedOfLate := false, false
	for event, err := range me.Watch(ctx, request) {
		switch {
		case errors.Is(err, api.ErrUnavailable) && !errors.Is(err, httpapi.ErrUnreachable):
			fmt.Fprintln(s.notes, "Could not ask the network: "+text.Printable(err.Error()))
			faltering, err = true, nil
		case err != nil:
		case all:
			err = printJSON(s.out, event)
		case event.Kind == api.EventPost:
			err = s.show(event.Post, func() { names.print(ctx, s, event.Post) })
		case event.Kind == api.EventEdited:
			fmt.Fprintln(s.notes, "Edited by its author: "+text.Printable(event.Post.ID+": "+event.Post.Text))
		case event.Edited:
			fmt.Fprintln(s.notes, "Edited by its author, and no longer a match: "+text.Printable(event.ID))
		case event.Kind == api.EventDeleted:
			fmt.Fprintln(s.notes, "Deleted by its author: "+text.Printable(event.ID))
		case event.OnlyLate:
			if !warnedOfLate {
				fmt.Fprintln(s.notes, "From now on, matches that are saved long after their dates are skipped.")
			}
			warnedOfLate = true
		case event.Kind == api.EventSkipped:
			fmt.Fprintln(s.notes, "Some matches were skipped. To find them, search with "+datesOf(event))
		case event.Kind == api.EventCurrent && faltering:
			fmt.Fprintln(s.notes, "Caught up again.")
			faltering = false
		}
		if err != nil {
			return err
		}
	}
	if ctx.Err() == nil {
		return api.Errorf(api.ErrUnavailable, "the live search has ended")
	}
	return nil
}

func datesOf(skipped api.Event) string {
	until := "until:" + skipped.Until.Format(time.RFC3339Nano)
	if skipped.Since.IsZero() {
		return until
	}
	return "since:" + skipped.Since.Format(time.RFC3339Nano) + " " + until
}
