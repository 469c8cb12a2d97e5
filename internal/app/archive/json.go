package archive

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"
)

func (r *reader) readJSONLines(f *textFile) error {
	lines := bufio.NewScanner(f)
	lines.Buffer(nil, 4*maxRecordBytes) // f stops first, with a better message
	line := 1
	for ; lines.Scan() && lines.Err() == nil; line++ {
		f.startRecord()
		raw := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte(byteOrderMark)))
		if len(raw) == 0 {
			continue
		}
		if err := r.emitJSON(f.name, line, raw, r.fromFields); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return f.failAt(line, err)
	}
	return nil
}

func (r *reader) readJSONArray(f *textFile) error {
	stream := newJSONStream(f)
	err := stream.elements(func(line int, raw []byte) error { return r.emitJSON(f.name, line, raw, r.fromFields) })
	if err != nil {
		return err
	}
	return stream.end()
}

// emitJSON emits what convert makes of the members of one JSON object.
func (r *reader) emitJSON(file string, line int, raw []byte, convert func([]cell) draft) error {
	if !utf8.Valid(raw) { // encoding/json would silently alter the text
		return r.emit(file, line, draft{leftOut: Unreadable, problem: errNotUTF8})
	}
	if raw[0] == '[' && json.Valid(raw) {
		if message := cellsOf(raw); len(message) > 1 && message[0].value == relayEvent && message[len(message)-1].nested {
			raw = []byte(message[len(message)-1].value)
		}
	}
	if err := json.Unmarshal(raw, &struct{}{}); err != nil {
		return r.emit(file, line, badJSON(err))
	}
	return r.emit(file, line, convert(cellsOf(raw)))
}

func badJSON(err error) draft {
	wrongType, ok := errors.AsType[*json.UnmarshalTypeError](err)
	if !ok {
		return unreadable("not valid JSON (each post is one object, on one line): %w", err)
	}
	return unreadable(`a post is an object such as {"text": ...}, and this is a JSON %s`, wrongType.Value)
}

// A jsonStream walks one large JSON document, and names the line in its errors.
type jsonStream struct {
	file    *textFile
	decoder *json.Decoder
	ahead   bytes.Buffer
}

func newJSONStream(f *textFile) *jsonStream {
	return &jsonStream{file: f, decoder: json.NewDecoder(f)}
}

// line returns the line that the decoder has reached. It has read further than that.
func (s *jsonStream) line() int {
	s.ahead.Reset()
	_, _ = s.ahead.ReadFrom(s.decoder.Buffered()) // from memory to memory
	return 1 + s.file.newlines - bytes.Count(s.ahead.Bytes(), []byte("\n"))
}

func (s *jsonStream) fail(cause error) error {
	line := s.line()
	if _, syntax := errors.AsType[*json.SyntaxError](cause); syntax {
		cause = fmt.Errorf("not valid JSON from here on: %w", cause)
	}
	return s.file.failAt(line, cause)
}

func (s *jsonStream) expect(want json.Delim) error {
	got, err := s.decoder.Token()
	if err == nil && got != want {
		err = fmt.Errorf("expected %q, found %v", want, got)
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

// value returns the next value and the line where it starts.
func (s *jsonStream) value() (line int, raw json.RawMessage, err error) {
	s.file.startRecord()
	if err := s.decoder.Decode(&raw); err != nil {
		return 0, nil, s.fail(err)
	}
	return s.line() - bytes.Count(raw, []byte("\n")), raw, nil
}

// elements calls each for every element of the array that comes next.
func (s *jsonStream) elements(each func(line int, raw []byte) error) error {
	if err := s.expect('['); err != nil {
		return err
	}
	for s.decoder.More() {
		line, raw, err := s.value()
		if err == nil {
			err = each(line, raw)
		}
		if err != nil {
			return err
		}
	}
	return s.expect(']')
}

// skip passes over the next value. A list may be far larger than a record.
func (s *jsonStream) skip() error {
	for depth := 0; ; {
		s.file.startRecord()
		token, err := s.decoder.Token()
		switch {
		case err != nil:
			return s.fail(err)
		case token == json.Delim('['), token == json.Delim('{'):
			depth++
		case token == json.Delim(']'), token == json.Delim('}'):
			depth--
		}
		if depth == 0 {
			return nil
		}
	}
}

// end fails if more than a semicolon follows the document, as when two files were joined.
func (s *jsonStream) end() error {
	line := s.line()
	rest, err := io.ReadAll(io.MultiReader(s.decoder.Buffered(), s.file)) // bounded by maxRecordBytes
	if len(bytes.Trim(rest, "; \t\n")) > 0 {
		err = errors.New("the file goes on after the end of its JSON")
	}
	if err != nil {
		return s.file.failAt(line, err)
	}
	return nil
}
