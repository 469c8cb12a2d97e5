package posting

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/murmur-search/murmur/internal/data/text"
	"github.com/murmur-search/murmur/internal/lab/knownbug"
)

func TestTheSignedFormOfLabels(t *testing.T) {
	at := time.UnixMicro(0x0102030405)
	post := must(alice.WithPayload([]byte("app")).WithLabels([]string{"lang:pt-BR", "has:image"}).Post(at, ""))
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

// textAsReadBeforeLabels finds a post's text as the Node.js example of the earlier releases did.
func textAsReadBeforeLabels(signed []byte) string {
	const kindAt, headerBytes, nonceBytes, timeAndSaltBytes, postWithExtra = 22, 55, 8, 16, 0x21
	end := headerBytes
	if signed[kindAt] == postWithExtra {
		end += nonceBytes + 2 + int(binary.BigEndian.Uint16(signed[end+nonceBytes:]))
	}
	return string(signed[end+timeAndSaltBytes:])
}

func TestKnownBugAnEarlierReleasesClientCallsALabelledPostForged(t *testing.T) {
	read := func(signer Signer) string {
		return textAsReadBeforeLabels(must(signer.Post(time.Now(), "hello")).Signed(signer.Network))
	}
	if plain, loaded := read(alice), read(alice.WithPayload([]byte("app"))); plain != "hello" || loaded != "hello" {
		t.Fatalf("without labels it reads %q and %q", plain, loaded)
	}
	knownbug.Always(t, func() error {
		if got := read(alice.WithLabels([]string{"lang:en"})); got != "hello" {
			return fmt.Errorf("it reads %q", got)
		}
		return nil
	})
}

func TestTheLargestLabelledPostFits(t *testing.T) {
	labels := slices.Repeat([]string{"to:" + alice.Key().String()}, text.MaxLabels)
	signer := alice.WithPayload(make([]byte, MaxPayload)).WithLabels(labels)
	if _, err := signer.Post(time.Now(), strings.Repeat("🌊", text.MaxPostChars)); err != nil {
		t.Error(err)
	}
}
