package main

import "testing"

func TestUpRunsAtARateThatIsTooLowForItsSamples(t *testing.T) {
	u := newUser(t, t.TempDir())
	u.startUp("--peers", "3", "--rate", "1/1h", "--dir", u.dir)
	u.run(0, "", "post", "my one post")
}
