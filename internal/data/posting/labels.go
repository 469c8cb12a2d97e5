package posting

const labelSeparator = " "

// WithLabels returns a signer whose posts carry these labels, as they are written and in this order.
func (s Signer) WithLabels(labels []string) Signer {
	s.labels = labels
	return s
}

// Like returns a signer whose posts carry the payload and labels of another.
func (s Signer) Like(post *Record) Signer { return s.WithPayload(post.Payload).WithLabels(post.Labels) }
