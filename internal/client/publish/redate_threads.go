package publish

import (
	"slices"
	"strings"

	"github.com/murmur-search/murmur/internal/data/posting"
)

// No other peer knows the first id of a post that was signed anew. So a post whose labels name a pending one
// waits until that has its last id, and is then signed anew itself if need be.

// namedBy returns the post that a label names, if it names one.
func namedBy(label string) (name string, id posting.ID, ok bool) {
	name, value, _ := strings.Cut(label, ":")
	id, err := posting.ParseID(value)
	return name, id, err == nil
}

// CurrentLabel returns a label that names its post, if any, by the id that it has now.
func (p *Publisher) CurrentLabel(label string) string {
	if name, id, ok := namedBy(label); ok {
		return name + ":" + p.Current(id).String()
	}
	return label
}

func (p *Publisher) currentLabels(post *posting.Record) (labels []string) {
	for _, label := range post.Labels {
		if label = p.CurrentLabel(label); !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
	}
	return labels
}

func (p *Publisher) isMislabelled(t *task, post *posting.Record) bool {
	isStale := func(label string) bool { return p.CurrentLabel(label) != label }
	return slices.ContainsFunc(post.Labels, isStale) && p.canSignAnew(t, post)
}

// namesUnsettledPost reports whether a post names one that is yet to be signed anew, also by way of others.
func (p *Publisher) namesUnsettledPost(post *posting.Record) bool {
	return p.awaitsNamed(post, func(caution) bool { return true })
}

// awaitsHeldPost reports whether such a post waits for its member.
func (p *Publisher) awaitsHeldPost(post *posting.Record) bool {
	return p.awaitsNamed(post, func(c caution) bool { return c.hold() != "" })
}

func (p *Publisher) awaitsNamed(post *posting.Record, counts func(caution) bool) (awaits bool) {
	labels := slices.Clone(post.Labels)
	for i := 0; i < len(labels) && !awaits; i++ {
		_, id, ok := namedBy(labels[i])
		if !ok || slices.Contains(labels[:i], labels[i]) {
			continue
		}
		var t task
		var named *posting.Record
		_ = p.tasks(p.Current(id), func(its task, record *posting.Record) bool { // a failed store sends nothing
			t, named = its, record
			return record.Kind != posting.Post
		})
		if named != nil && p.canSignAnew(&t, named) {
			_, misdated := p.rightDate(&t, named)
			unsettled := misdated || t.Doubt != nil && !p.Clock.Confirmed() || p.isMislabelled(&t, named)
			awaits, labels = unsettled && counts(t.Caution), append(labels, named.Labels...)
		}
	}
	return awaits
}
