package posting

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
)

func TestTheSignedFormOfLabels(t *testing.T) {
	at := time.UnixMicro(0x0102030405)
	signer := alice.AsBeforeFormatFour().WithPayload([]byte("app")).WithLabels([]string{"lang:pt-BR", "has:image"})
	post := must(signer.Post(at, ""))
	want := "\x31" + string(post.Author[:]) + "\x00\x00\x00\x00\x00\x00\x00\x00" +
		"\x00\x03app" + "\x00\x14lang:pt-BR has:image" + "\x00\x00\x00\x01\x02\x03\x04\x05"
	if got := string(post.Raw[signatureSize : len(post.Raw)-8]); got != want {
		t.Errorf("before its salt the post is %q, want %q", got, want)
	}
	again := must(alice.Like(post).Post(at, ""))
	if again.ID != post.ID || !slices.Equal(again.Labels, []string{"lang:pt-BR", "has:image"}) {
		t.Errorf("signed anew it is %s with %q", again.ID, again.Labels)
	}
	if plain := must(alice.WithLabels([]string{}).Post(at, "a")); !bytes.Equal(plain.Raw, must(alice.Post(at, "a")).Raw) {
		t.Error("an empty list of labels changes a post")
	}
	for name, raw := range map[string][]byte{
		"no labels":   bytes.Replace(post.Raw, []byte("\x00\x14lang:pt-BR has:image"), []byte{0, 0}, 1),
		"a bad label": bytes.Replace(post.Raw, []byte("has:"), []byte("was:"), 1),
		"an overrun":  bytes.Replace(post.Raw, []byte("\x00\x14lang"), []byte("\x01\x14lang"), 1),
		"a profile":   slices.Concat(post.Raw[:signatureSize], []byte{0x33}, post.Raw[signatureSize+1:]),
	} {
		if _, err := Parse(raw); err == nil {
			t.Errorf("a record with %s is accepted", name)
		}
	}
}

func TestTheLargestLabelledPostFits(t *testing.T) {
	labels := slices.Repeat([]string{"to:" + alice.Key().String()}, text.MaxLabels)
	signer := alice.WithPayload(make([]byte, MaxPayload)).WithLabels(labels)
	if _, err := signer.Post(time.Now(), strings.Repeat("🌊", text.MaxPostChars)); err != nil {
		t.Error(err)
	}
}
