package archive

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// headBytes is how much of a file is looked at to tell its format.
	headBytes = 64 << 10
	// maxRecordBytes keeps a quote that is never closed from drawing the rest of the file into memory.
	maxRecordBytes = 1 << 20
)

var errHugeRecord = errors.New("one record runs on for more than 1 MB: is a closing quote missing?")

// A textFile reads as UTF-8 with "\n" line ends, and knows how far it has been read.
type textFile struct {
	name     string
	content  *bufio.Reader
	newlines int // read so far
	inRecord int // bytes read since startRecord
	afterCR  bool
}

func newTextFile(name string, content io.Reader) *textFile {
	decoded := transform.NewReader(content, unicode.BOMOverride(transform.Nop))
	return &textFile{name: name, content: bufio.NewReaderSize(decoded, headBytes)}
}

// head returns the start of what is still to be read, with its line ends as they are.
func (f *textFile) head() ([]byte, error) {
	head, err := f.content.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, damaged(f.name, err)
	}
	return head, nil
}

func (f *textFile) startRecord() { f.inRecord = 0 }

func (f *textFile) Read(p []byte) (int, error) {
	if f.inRecord > maxRecordBytes {
		return 0, errHugeRecord
	}
	n, err := f.content.Read(p)
	f.inRecord += n
	kept := p[:0]
	for _, b := range p[:n] {
		switch {
		case b == '\n' && f.afterCR:
		case b == '\n', b == '\r':
			kept = append(kept, '\n')
			f.newlines++
		default:
			kept = append(kept, b)
		}
		f.afterCR = b == '\r'
	}
	return len(kept), err
}

// failAt describes an error after which the file cannot be read on.
func (f *textFile) failAt(line int, cause error) error {
	if isCutShort(cause) {
		cause = errors.New("the file ends too early: it was not saved or downloaded in full")
	}
	return fmt.Errorf("%s: %w", place(f.name, line), cause)
}

// readFile tells a file's format from how it starts, and from its name where that is not enough.
func (r *reader) readFile(name string, content io.Reader) error {
	r.files = append(r.files, filepath.Base(name))
	f := newTextFile(name, content)
	head, err := f.head()
	if err != nil {
		return err
	}
	head = bytes.TrimSpace(head)
	starts := func(prefix string) bool { return bytes.HasPrefix(head, []byte(prefix)) }
	extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(name), ".gz"))
	switch {
	case len(head) == 0:
		return fmt.Errorf("%s is empty", name)
	case starts(twitterPrefix):
		return r.readTweets(f)
	case extension == ".csv", extension == ".tsv":
		return r.readTable(f)
	case starts("{") && layoutOf(head) == documents:
		return r.readDocuments(f)
	case starts("{") && layoutOf(head) == objectStream:
		return r.readObjects(f)
	case starts(`["` + relayEvent + `"`):
		return r.readJSONLines(f)
	case starts("["):
		return r.readJSONArray(f)
	case starts("{"), slices.Contains([]string{".json", ".jsonl", ".ndjson"}, extension):
		return r.readJSONLines(f)
	}
	return r.readTable(f)
}
