package posting

import "strings"

const labelSeparator = " "

// WithLabels returns a signer whose posts carry these labels, as they are written and in this order.
func (s Signer) WithLabels(labels []string) Signer {
	s.labels = labels
	return s
}

// Like returns a signer whose posts carry the payload and labels of another.
func (s Signer) Like(post *Record) Signer { return s.WithPayload(post.Payload).WithLabels(post.Labels) }

// NamedIn returns the post that a label such as reply:ID names.
func NamedIn(label string) (name string, id ID, found bool) {
	name, value, _ := strings.Cut(label, ":")
	id, err := ParseID(value)
	return name, id, err == nil
}
