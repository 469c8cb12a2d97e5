package archive

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/ipfs/go-cid"
)

type object = map[string]any

// carWriter builds a repository, each block before those that link to it.
type carWriter struct{ blocks []byte }

func sized(data []byte) []byte { return append(binary.AppendUvarint(nil, uint64(len(data))), data...) }

func encoded(value any) []byte {
	mode, _ := cbor.CanonicalEncOptions().EncMode() // these options and plain values cannot fail
	data, _ := mode.Marshal(value)
	return data
}

func (w *carWriter) add(value object) cbor.Tag {
	const sha256 = 0x12
	data := encoded(value)
	id, _ := cid.V1Builder{Codec: cid.DagCBOR, MhType: sha256}.Sum(data) // the hash is known
	w.blocks = append(w.blocks, sized(append(id.Bytes(), data...))...)
	return cbor.Tag{Number: 42, Content: []byte(linkTo(id))}
}

func (w *carWriter) post(text string, more object) cbor.Tag {
	more["$type"], more["text"], more["createdAt"] = blueskyPost, text, "2024-01-02T03:04:05.678Z"
	return w.add(more)
}

func entry(shared int, suffix string, record, right any) object {
	return object{"p": shared, "k": []byte(suffix), "v": record, "t": right}
}

func (w *carWriter) file(tree cbor.Tag) string {
	commit := w.add(object{"did": "did:plc:ana", "version": 3, "data": tree, "sig": []byte{1}})
	return string(sized(encoded(object{"version": 1, "roots": []any{commit}}))) + string(w.blocks)
}

func sampleCAR(profile object) string {
	w := &carWriter{}
	w.post("deleted, and left in the file", object{})
	picture := w.add(object{"$type": "blob"})
	first := w.post("Café 🌊\r\nat b.exa...", object{
		"langs": []string{"fr"}, "embed": object{"images": []any{object{"image": object{"ref": picture}}}},
		"facets": []any{object{
			"index":    object{"byteStart": 15, "byteEnd": 23},
			"features": []any{object{"uri": "https://b.example/x"}},
		}},
	})
	profile["$type"] = blueskyProfile
	left := w.add(object{"l": nil, "e": []any{
		entry(0, blueskyProfile+"/self", w.add(profile), nil),
		entry(9, "feed.like/1", w.add(object{"$type": "app.bsky.feed.like"}), nil),
		entry(14, "post/1", first, nil),
	}})
	right := w.add(object{"l": nil, "e": []any{entry(0, blueskyRepost+"/1", w.add(object{"$type": blueskyRepost}), nil)}})
	return w.file(w.add(object{"l": left, "e": []any{entry(0, blueskyPost+"/2", w.post("second", object{}), right)}}))
}

func TestARepositoryGivesThePostsInItsTree(t *testing.T) {
	content := sampleCAR(object{})
	want := []string{"2024-01-02T03:04:05Z Café 🌊\r\nat https://b.example/x", "2024-01-02T03:04:05Z second", "reposted"}
	for _, path := range []string{writeFile(t, "repo.car", content), writeFile(t, "download", gzipped(t, content))} {
		if got := summarise(path, Options{}); !slices.Equal(got, want) {
			t.Errorf("%q", got)
		}
	}

	got := records(t, writeFile(t, "repo.car", content))[1]
	listed := records(t, writeFile(t, "page.json", `{"records": [{"uri": "at://did:plc:ana/app.bsky.feed.post/2",
		"value": {"$type": "app.bsky.feed.post", "text": "second", "createdAt": "2024-01-02T03:04:05.678Z"}}]}`))[0]
	if got.Fingerprint() != listed.Fingerprint() || got.SourceID != listed.SourceID || got.Unproven != "" {
		t.Errorf("%+v, and from listRecords %+v", got, listed)
	}
}

func TestAnAccountThatHidesFromThePublicNeedsTheMembersWord(t *testing.T) {
	content := sampleCAR(object{"labels": object{"values": []any{object{"val": signedInOnly}}}})
	if got := records(t, writeFile(t, "repo.car", content))[0]; got.Unproven == "" {
		t.Errorf("%+v", got)
	}
}

func TestADamagedRepositoryIsRefused(t *testing.T) {
	content := sampleCAR(object{})
	damages := []string{strings.Replace(content, "second", "sekond", 1)}
	for size := len(" \xa2eroots"); size < len(content); size++ {
		damages = append(damages, content[:size])
	}
	w := &carWriter{}
	tree := w.add(object{"e": []any{entry(0, blueskyPost+"/1", w.post("once", object{}), nil)}})
	for range 64 { // a tree that would never end
		tree = w.add(object{"l": tree, "e": []any{entry(0, "a/b", tree, tree)}})
	}
	damages = append(damages, w.file(tree), w.file(w.add(object{"e": []any{entry(9, "", tree, nil)}})))
	for i, damaged := range damages {
		got := summarise(writeFile(t, "repo.car", damaged), Options{})
		if !strings.Contains(fmt.Sprint(got), "is damaged") {
			t.Fatalf("damage %d gives %q", i, got)
		}
	}
}
