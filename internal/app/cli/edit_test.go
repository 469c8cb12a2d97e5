package cli

import (
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/api"
)

func TestAnEditRemarksOnTheMentionsThatItChanges(t *testing.T) {
	before := []api.Post{{Text: "Lunch, @anne and @bo?"}}
	if remarks := remarksOnMentions(before, "Tea, @Bo and @anne?"); remarks != "" {
		t.Errorf("for the same names: %s", remarks)
	}
	remarks := remarksOnMentions(before, "Lunch, @annie and @bo?")
	if !strings.Contains(remarks, "@annie may not find") || !strings.Contains(remarks, "@anne may still find") ||
		strings.Contains(remarks, "@bo") {
		t.Errorf("for a corrected name: %s", remarks)
	}
}
