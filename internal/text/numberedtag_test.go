package text

import (
	"errors"
	"testing"

	"github.com/murmur-search/murmur/internal/knownbug"
)

func TestAHashtagEndsAtADotBetweenDigits(t *testing.T) {
	const post = "all about #web3.0"
	q, err := ParseQuery("#web3")
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, func() error {
		if !q.Match(post) || !reaches(q, Terms(post)) {
			return errors.New("#web3 does not find #web3.0")
		}
		return nil
	})
}
