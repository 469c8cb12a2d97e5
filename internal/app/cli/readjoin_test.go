package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/murmur-search/murmur/internal/net/invitation"
)

func TestJoinTellsAMessageFromAList(t *testing.T) {
	invite := invitation.Invitation{Addresses: []string{"home.example:7707"}}.Encode()
	for _, before := range []string{"10:30, Ana wrote: ", "10:30,", "chat.example:80, Ana wrote: ", "Hi,"} {
		message := before + invite
		for _, value := range []string{"-", message} {
			got, err := readJoin(t.Context(), []string{value}, strings.NewReader(message))
			if !slices.Equal(got, []string{message}) {
				t.Errorf("%s gives %q, %v", message, got, err)
			}
		}
	}
	for _, list := range [][]string{
		{invite, "other.example:7707"}, {"[::1]:7707", invite}, {"10.0.0.1:7707", invite, "nas:1"}, {"a:1", "b"},
	} {
		if got, err := readJoin(t.Context(), []string{strings.Join(list, ",")}, nil); !slices.Equal(got, list) {
			t.Errorf("%q gives %q, %v", list, got, err)
		}
	}
}
