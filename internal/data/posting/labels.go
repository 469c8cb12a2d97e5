package posting

import (
	"encoding/binary"
	"strings"
)

const labelSeparator = " "

// WithLabels returns a signer whose posts carry these labels, as they are written and in this order.
func (s Signer) WithLabels(labels []string) Signer {
	s.labels = labels
	return s
}

// Like returns a signer whose posts carry the payload and labels of another.
func (s Signer) Like(post *Record) Signer { return s.WithPayload(post.Payload).WithLabels(post.Labels) }

// withLabels turns a header of format 2 into that of format 3.
func withLabels(header []byte, labels []string) []byte {
	header[signatureSize] = header[signatureSize]&^formatBits | formatThree
	joined := strings.Join(labels, labelSeparator)
	return append(binary.BigEndian.AppendUint16(header, uint16(len(joined))), joined...)
}

// parseLabels reads what format 3 adds, and returns the body. The labels, one or more, are still to be checked.
func (r *Record) parseLabels(b []byte) (body []byte, ok bool) {
	joined, body, ok := cutField(b)
	r.Labels = strings.Split(joined, labelSeparator)
	return body, ok && r.Kind == Post
}

// cutField takes off a string that follows its length.
func cutField(b []byte) (field string, rest []byte, ok bool) {
	if len(b) < 2 || int(binary.BigEndian.Uint16(b)) > len(b)-2 {
		return "", nil, false
	}
	end := 2 + int(binary.BigEndian.Uint16(b))
	return string(b[2:end]), b[end:], true
}
