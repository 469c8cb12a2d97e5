package writes_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/api"
	. "github.com/murmur-search/murmur/internal/lab/world"
)

// request is an edit that a device has taken, or a delete if it has no text.
type request struct {
	device *Peer
	text   string
}

// corrector edits, deletes and cancels on three devices, and remembers the order of what it has not cancelled.
type corrector struct {
	*World
	members, devices []*Peer
	words            []string
	requests         map[string][]request
	// repeated are the texts that several requests have had, which a listing does not tell apart.
	repeated map[string]bool
}

func (c *corrector) newText(step int) string {
	return fmt.Sprint(oneOf(c.words...), " ", oneOf(c.words...), " step", step)
}

// lastWords returns the text that each post must end with, unless it is deleted.
func (c *corrector) lastWords() map[string]string {
	texts := map[string]string{}
	for id, requests := range c.requests {
		if !slices.ContainsFunc(requests, func(r request) bool { return r.text == "" }) {
			texts[id] = requests[len(requests)-1].text
		}
	}
	return texts
}

func (c *corrector) act(step int, id string) {
	device := oneOf(c.devices...)
	kind := oneOf("edit", "edit", "edit", "edit", "edit", "again", "again", "cancel", "regret", "regret",
		"link", "restart", "restart", "restart", oneOf("delete", "member"))
	c.T.Log(time.Now().Format(time.TimeOnly), step, kind, "on", slices.Index(c.devices, device))
	switch kind {
	case "edit":
		c.edit(device, id, c.newText(step))
	case "again":
		if text := oneOf(c.requests[id]...).text; text != "" {
			c.repeated[text] = true
			c.edit(device, id, text)
		}
	case "delete", "regret":
		Must(device.Delete(c.Ctx, id, ""))
		c.requests[id] = append(c.requests[id], request{device: device})
		if kind == "regret" {
			c.cancel(device, api.PendingWrite{ID: id, Kind: api.DeleteWrite})
		}
	case "cancel":
		if pending := Must(device.Pending(c.Ctx)); len(pending) > 0 {
			c.cancel(device, oneOf(pending...))
		}
	case "link":
		Offline(device, rand.IntN(3) == 0)
	case "restart":
		c.RestartOffline(device, oneOf(0, 0, 30*time.Second, -time.Hour))
	case "member":
		c.Tune = nil // or it would come back as a client
		c.Restart(oneOf(c.members[1:]...))
	}
	time.Sleep(3 * time.Second) // confirmed clocks may differ too
}

func (c *corrector) edit(device *Peer, id, text string) {
	_, err := device.Edit(c.Ctx, id, api.Edit{Text: text})
	if _, lives := c.lastWords()[id]; err == nil {
		c.requests[id] = append(c.requests[id], request{device, text})
	} else if !errors.Is(err, api.ErrUnavailable) && (lives || !errors.Is(err, api.ErrNotFound)) {
		c.T.Fatal(err)
	}
}

func (c *corrector) cancel(device *Peer, write api.PendingWrite) {
	id, cancelled := write.Post, request{device, write.Text}
	if write.Kind == api.DeleteWrite {
		id, cancelled.text = write.ID, ""
	}
	if c.repeated[cancelled.text] {
		return
	}
	if state, _ := device.Cancel(c.Ctx, write.ID); state == api.Cancelled { // it may be too late
		c.requests[id] = slices.DeleteFunc(c.requests[id], func(r request) bool { return r == cancelled })
	}
}

// settle brings the devices online, and answers each question as a member would who remembers the order.
func (c *corrector) settle() {
	for _, i := range rand.Perm(len(c.devices)) {
		Offline(c.devices[i], false)
		time.Sleep(40 * time.Second) // for a fast clock's date to come
	}
	last, byVersion := c.lastWords(), func(write api.PendingWrite) bool { return write.Held == api.ByVersion }
	for _, device := range c.devices {
		c.Eventually("nothing is pending", func() bool { return answerHolds(c.World, device, byVersion, last) == 0 })
	}
	time.Sleep(Due)
	for _, word := range c.words {
		expectUnder(c.World, word, last)
	}
}

func TestTheLastWordOnAPostWinsAmongCancelsWrongClocksAndRestarts(t *testing.T) {
	InWorld(t, 7, 1000, func(t *testing.T, w *World) {
		c := &corrector{
			World: w, members: slices.Clone(w.Peers), words: Numbered("w", 5),
			requests: map[string][]request{}, repeated: map[string]bool{},
		}
		phone := w.Phone()
		c.devices = []*Peer{phone, w.LaptopOf(phone), w.LaptopOf(phone)}
		// Only a round's last requests decide it, so rounds are short.
		for round := 0; round < 16 && !t.Failed(); round++ {
			draft := api.Draft{Text: c.newText(-1 - round), Time: time.Now()}
			var id string
			for _, device := range c.devices { // so that each can edit it offline
				id = w.Save(device, draft).ID
				Offline(device, rand.IntN(4) > 0)
			}
			c.requests[id] = []request{{phone, draft.Text}}
			for step := range 8 {
				c.act(8*round+step, id)
			}
			c.settle()
		}
	})
}
