package archive

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/ipfs/go-cid"
	car "github.com/ipld/go-car/v2"
)

// Bluesky exports a repository as a CAR file: blocks of CBOR, in any order, each named by its hash. The first root
// is a commit, which links to a search tree of the records. A block that the tree lacks may be a deleted post.

const blueskyProfile = "app.bsky.actor.profile"

// isCAR knows a header by the map that follows its length.
func isCAR(head []byte) bool {
	return len(head) > 1 &&
		(bytes.HasPrefix(head[1:], []byte("\xa2eroots")) || bytes.HasPrefix(head[1:], []byte("\xa2gversion")))
}

// A link is a block's CID, after a zero byte.
type link []byte

type repoCommit struct {
	DID  string `cbor:"did"`
	Data link   `cbor:"data"`
}

type treeNode struct {
	Left    link `cbor:"l"`
	Entries []struct {
		// Shared is how much of the previous entry's key comes before Suffix.
		Shared uint   `cbor:"p"`
		Suffix []byte `cbor:"k"`
		Record link   `cbor:"v"`
		Right  link   `cbor:"t"`
	} `cbor:"e"`
}

// A repo holds the blocks that matter, by their links.
type repo map[string][]byte

var (
	errBlockMissing = errors.New("a part of it is missing")
	asJSONValues, _ = cbor.DecOptions{DefaultMapType: reflect.TypeFor[map[string]any]()}.DecMode()
)

func isImported(collection string) bool {
	return collection == blueskyPost || collection == blueskyRepost
}

func linkTo(block cid.Cid) link { return append(link{0}, block.Bytes()...) }

// loadRepo checks every block against its hash, and drops likes, follows and the like.
func loadRepo(content io.Reader) (blocks repo, commit repoCommit, hidden bool, err error) {
	file, err := car.NewBlockReader(content)
	if err != nil || len(file.Roots) == 0 {
		return nil, commit, false, cmp.Or(err, errBlockMissing)
	}
	for blocks = (repo{}); ; {
		block, err := file.Next()
		if errors.Is(err, io.EOF) {
			err = cbor.Unmarshal(blocks[string(linkTo(file.Roots[0]))], &commit)
			if err != nil || commit.DID == "" {
				err = errors.New("it has no account of Bluesky's")
			}
			return blocks, commit, hidden, err
		} else if err != nil {
			return nil, commit, false, err
		}
		var record struct {
			Type string `cbor:"$type"`
		}
		_ = cbor.Unmarshal(block.RawData(), &record) // what cannot be read matters only if the tree has it
		if record.Type == "" || isImported(record.Type) {
			blocks[string(linkTo(block.Cid()))] = block.RawData()
		}
		hidden = hidden || record.Type == blueskyProfile && bytes.Contains(block.RawData(), []byte(signedInOnly))
	}
}

// walk visits a tree's records in order. It takes each node out, so that none can be visited twice.
func (blocks repo) walk(top link, visit func(key string, record link) error) error {
	if top == nil {
		return nil
	}
	var node treeNode
	if cbor.Unmarshal(blocks[string(top)], &node) != nil {
		return errBlockMissing
	}
	delete(blocks, string(top))
	err, key := blocks.walk(node.Left, visit), ""
	for _, entry := range node.Entries {
		if err != nil || entry.Shared > uint(len(key)) {
			return cmp.Or(err, errBlockMissing)
		}
		key = key[:entry.Shared] + string(entry.Suffix)
		if err = visit(key, entry.Record); err == nil {
			err = blocks.walk(entry.Right, visit)
		}
	}
	return err
}

// readCAR reads each post as listRecords would give it, so that the two make the same posts.
func (r *reader) readCAR(name string, content io.Reader) error {
	blocks, commit, hidden, err := loadRepo(content)
	if err != nil {
		return damaged(name, err)
	}
	convert := func(cells []cell) draft {
		d := r.fromFields(cells)
		if d.unproven = ""; hidden { // the profile tells what a record cannot
			d.unproven = maybeHiddenOnSky
		}
		return d
	}
	err = blocks.walk(commit.Data, func(key string, record link) error {
		if collection, _, _ := strings.Cut(key, "/"); !isImported(collection) {
			return nil
		}
		block, present := blocks[string(record)]
		if !present {
			return errBlockMissing
		}
		var value any
		decodeErr, where := asJSONValues.Unmarshal(block, &value), fmt.Sprintf("%s, %.80s", name, key)
		listed, err := json.Marshal(map[string]any{"uri": "at://" + commit.DID + "/" + key, "value": value})
		if err = cmp.Or(decodeErr, err); err != nil {
			return r.emit(where, 0, unreadable("not a valid record: %w", err))
		}
		return r.emit(where, 0, convert(cellsOf(listed)))
	})
	if errors.Is(err, errBlockMissing) {
		return damaged(name, err)
	}
	return err
}
