package workload

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"
)

const (
	maxPostChars = 500
	maxLineBytes = 1 << 20
)

// Corpus is a set of real post texts. A run that needs more uses them again.
type Corpus struct{ texts []string }

// LoadCorpus reads a file of JSON lines with a "text" field, gzipped or not.
func LoadCorpus(path string) (*Corpus, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	corpus, err := ReadCorpus(f)
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return corpus, nil
}

// ReadCorpus is LoadCorpus for a stream. An error names its line.
func ReadCorpus(r io.Reader) (*Corpus, error) {
	buffered := bufio.NewReader(r)
	r = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		var err error
		if r, err = gzip.NewReader(buffered); err != nil {
			return nil, fmt.Errorf("line 1: %w", err)
		}
	}
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxLineBytes)
	corpus, number := &Corpus{}, 1
	for ; lines.Scan(); number++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		text, err := parsePost(line)
		if err != nil {
			if lines.Err() != nil {
				break // the line is only what was read before the real failure
			}
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		corpus.texts = append(corpus.texts, text)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", number, err)
	}
	if len(corpus.texts) == 0 {
		return nil, errors.New("it holds no posts")
	}
	return corpus, nil
}

func parsePost(line []byte) (string, error) {
	if !utf8.Valid(line) {
		return "", errors.New("not UTF-8")
	}
	var post struct {
		Text string `json:"text"`
	}
	if err := json.Unmarshal(line, &post); err != nil {
		return "", fmt.Errorf(`not a JSON object with a "text" string: %w`, err)
	}
	if strings.TrimSpace(post.Text) == "" {
		return "", errors.New(`"text" is missing or blank`)
	}
	if n := utf8.RuneCountInString(post.Text); n > maxPostChars {
		return "", fmt.Errorf(`"text" has %d characters, and a post holds %d`, n, maxPostChars)
	}
	return post.Text, nil
}
