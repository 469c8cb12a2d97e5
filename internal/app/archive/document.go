package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A document is a JSON object that holds a list of posts: an ActivityPub outbox, Bluesky's listRecords, or statuses
// beside an account's favourites and bookmarks, which are other people's.
const outboxKey = "orderedItems"

var listKeys = []string{outboxKey, threadsKey, reelsKey, facebookKey, "records", "statuses"}

// A layout is how a file that starts with an object goes on.
type layout int

const (
	objectLines  layout = iota
	objectStream        // objects that take several lines each
	documents
)

// layoutOf tells from the first object, as far as head has it.
func layoutOf(head []byte) layout {
	decoder := json.NewDecoder(bytes.NewReader(head))
	_, err := decoder.Token()
	var hasList, hasText bool
	for err == nil && decoder.More() {
		var key json.Token
		if key, err = decoder.Token(); err == nil {
			name := fmt.Sprint(key)
			hasList = hasList || slices.Contains(listKeys, name)
			hasText = hasText || isFieldName(name) && isProse(name)
			err = decoder.Decode(new(json.RawMessage))
		}
	}
	firstLine, _, _ := bytes.Cut(head, []byte("\n"))
	switch runsOn := err != nil && decoder.InputOffset() > 1 && len(head) > headBytes/2 && isCutShort(err); {
	case !hasText && (hasList || runsOn):
		return documents
	case err == nil && decoder.InputOffset() > int64(len(firstLine)):
		return objectStream
	}
	return objectLines
}

func isCutShort(err error) bool { return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) }

func (r *reader) readObjects(f *textFile) error {
	stream := newJSONStream(f)
	for stream.decoder.More() {
		line, raw, err := stream.value()
		if err == nil {
			err = r.emitJSON(f.name, line, raw, r.fromFields)
		}
		if err != nil {
			return err
		}
	}
	return stream.end()
}

// readDocuments reads one document, or several pages of an API that were saved one after another.
func (r *reader) readDocuments(f *textFile) error {
	stream := newJSONStream(f)
	for stream.decoder.More() {
		if err := r.readDocument(stream); err != nil {
			return err
		}
	}
	return stream.end()
}

func (r *reader) readDocument(stream *jsonStream) error {
	if err := stream.expect('{'); err != nil {
		return err
	}
	hasList := false
	for stream.decoder.More() {
		key, err := stream.decoder.Token()
		switch {
		case err != nil:
			err = stream.fail(err)
		case slices.Contains(listKeys, fmt.Sprint(key)):
			convert := r.fromListed
			if hasList = true; key == outboxKey {
				convert = r.fromActivity
			}
			err = stream.elements(func(line int, raw []byte) error { return r.emitJSON(stream.file.name, line, raw, convert) })
		case key == "@context":
			err = r.readContext(stream)
		default:
			err = stream.skip()
		}
		if err != nil {
			return err
		}
	}
	if !hasList {
		return stream.fail(errUnknownList)
	}
	return stream.expect('}')
}

var errUnknownList = errors.New("this is JSON, but of no known export: save the list of your public posts as a file of its own")

// fromListed takes only records that say for themselves who could read them, since the rest of their document is not read.
func (r *reader) fromListed(cells []cell) draft {
	if f := formatOf(unwrapBluesky(cells)); f == plainFormat && !isMeta(cells) && !isFacebook(cells) || f == tweetTable {
		return draft{leftOut: Unreadable, problem: errUnknownList}
	}
	return r.fromFields(cells)
}
