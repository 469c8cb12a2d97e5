package posting

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// postSigners has one for each choice of a nonce, a payload and labels.
func postSigners() (all []Signer) {
	for _, signer := range []Signer{alice, bobForAlice()} {
		for _, payload := range [][]byte{nil, []byte("app")} {
			for _, labels := range [][]string{nil, {"lang:en", "has:image"}} {
				all = append(all, signer.WithPayload(payload).WithLabels(labels))
			}
		}
	}
	return all
}

func formatFourPosts() (posts []*Record) {
	for _, signer := range postSigners() {
		for _, epoch := range []uint16{0, 258} {
			posts = append(posts, signedBy(alice, must(signer.InEpoch(epoch).Post(noon, "storm"))))
		}
	}
	return posts
}

// The JavaScript module's tests read the same file.
func TestFormatFourOfPostsStaysAsItIs(t *testing.T) {
	var got strings.Builder
	for _, post := range formatFourPosts() {
		fmt.Fprintf(&got, "%s %x\n", post.ID, post.Signed(testNetwork))
	}
	if got.String() != string(must(os.ReadFile("testdata/posts4.txt"))) {
		t.Fatalf("the posts differ from testdata/posts4.txt:\n%s", &got)
	}
}

func TestADraftKeepsTheIDThatEarlierReleasesGaveIt(t *testing.T) {
	for _, signer := range postSigners() {
		post, earlier := must(signer.Post(noon, "storm")), must(signer.AsBeforeFormatFour().Post(noon, "storm"))
		same := post.Nonce == earlier.Nonce && bytes.Equal(post.Payload, earlier.Payload) &&
			slices.Equal(post.Labels, earlier.Labels)
		if !same || post.Sum != earlier.Sum || post.TextRules != TextRules || earlier.TextRules != 0 {
			t.Errorf("%+v was %+v", post, earlier)
		}
	}
}

func TestAnIDTellsItsEpoch(t *testing.T) {
	seen := map[ID]bool{}
	for epoch := range uint16(MaxEpoch + 1) {
		id := must(alice.InEpoch(epoch).Post(noon, "storm")).ID
		if id.Epoch() != epoch || seen[id] {
			t.Fatalf("the post of epoch %d has the id %v, of epoch %d", epoch, id, id.Epoch())
		}
		seen[id] = true
	}
}

func TestAPostHasOneSpellingInFormatFour(t *testing.T) {
	post := must(alice.Post(noon, "storm"))
	for name, fields := range map[string]string{
		"no text rules":     "\x00\x00",
		"an unknown flag":   "\x01\x10",
		"an epoch of zero":  "\x01\x01\x00\x00",
		"too high an epoch": "\x01\x01\x04\x00",
		"a nonce of zero":   "\x01\x02\x00\x00\x00\x00\x00\x00\x00\x00",
		"an empty payload":  "\x01\x04\x00\x00",
		"a long payload":    "\x01\x04\x02\x01" + strings.Repeat("x", MaxPayload+1),
		"empty labels":      "\x01\x08\x00\x00",
		"an overrun":        "\x01\x08\xff\xff",
	} {
		raw := slices.Concat(post.Raw[:headerSize], []byte(fields), post.Raw[headerSize+2:])
		if _, err := Parse(raw); !errors.Is(err, ErrMalformed) {
			t.Errorf("a post with %s: %v", name, err)
		}
	}
}
