package murmur_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur"
	"github.com/murmur-search/murmur/internal/lab/long"
)

// refused expects a start to fail with a message that keeps any invitation to itself.
func refused(t *testing.T, cfg murmur.Config, says string) {
	t.Helper()
	cfg.Listen = loopback
	_, err := murmur.Start(t.Context(), cfg)
	if !errors.Is(err, murmur.ErrInvalid) || !strings.Contains(err.Error(), says) ||
		strings.Contains(err.Error(), "murmurinvite") {
		t.Errorf("got %v, want %q", err, says)
	}
}

func TestOnlyTheInvitedJoinAClosedNetwork(t *testing.T) {
	long.Test(t)
	t.Parallel()
	ctx := t.Context()
	founder := start(t, murmur.Config{Dir: t.TempDir(), Closed: true})
	dir, invited := t.TempDir(), []string{must(founder.Invite(ctx)).Text}
	second := start(t, murmur.Config{Dir: dir, Join: invited})
	start(t, murmur.Config{Dir: t.TempDir(), Join: invited})
	publish(founder, murmur.Draft{Text: "among ourselves"})

	check(second.Close())
	second = start(t, murmur.Config{Dir: dir})
	await("the folder has kept the secret", func() bool { return must(second.Status(ctx)).Ready })
	guest := start(t, murmur.Config{Dir: t.TempDir(), Join: []string{must(second.Invite(ctx)).Text}, ClientOnly: true})
	await("the guest finds the post", func() bool {
		answer, _ := guest.Search(ctx, murmur.Request{Query: "ourselves"})
		return len(answer.Results) == 1 && must(guest.Status(ctx)).Closed
	})

	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	stranger := murmur.Config{Dir: t.TempDir(), Listen: loopback, Join: []string{founder.Addr().String()}}
	if _, err := murmur.Start(brief, stranger); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a stranger got %v", err)
	}
}

func TestAnInvitationLeadsToNoOtherNetwork(t *testing.T) {
	t.Parallel()
	ctx, otherDir := t.Context(), t.TempDir()
	founder, other := start(t, murmur.Config{Dir: t.TempDir(), Closed: true}), start(t, murmur.Config{Dir: otherDir})
	ours, theirs := founder.Addr().String(), other.Addr().String()
	invited, toOther := must(founder.Invite(ctx, theirs, ours)).Text, must(other.Invite(ctx)).Text

	dir := t.TempDir()
	refused(t, murmur.Config{Dir: dir, Join: []string{must(founder.Invite(ctx, theirs)).Text}}, "another network")
	refused(t, murmur.Config{Dir: dir, Join: []string{invited[:60]}}, "cut short")
	refused(t, murmur.Config{Dir: dir, Join: []string{invited, toOther}}, "different networks")
	refused(t, murmur.Config{Dir: dir, Join: []string{ours}, Closed: true}, "by an invitation")
	refused(t, murmur.Config{Dir: dir, Join: []string{toOther}, Closed: true}, "founded open")
	joiner := start(t, murmur.Config{Dir: dir, Join: []string{invited}})
	if must(joiner.Status(ctx)).Network != must(founder.Status(ctx)).Network {
		t.Error("joined the network that answered first")
	}

	check(other.Close())
	refused(t, murmur.Config{Dir: otherDir, Join: []string{invited}}, "than this folder's")
	refused(t, murmur.Config{Dir: otherDir, Closed: true}, "founded open")
}
