package murmur_test

import (
	"strings"
	"testing"

	"github.com/murmur-search/murmur"
)

func TestAPeerExportsAnIdentitysPosts(t *testing.T) {
	t.Parallel()
	peer, stop := localNetwork()
	defer stop()
	publish(peer, murmur.Draft{Text: "mine <3"})
	var lines strings.Builder
	if posts := must(peer.Export(t.Context(), "", &lines)); posts != 1 || !strings.Contains(lines.String(), `"mine <3"`) {
		t.Errorf("%d posts: %s", posts, &lines)
	}
}
