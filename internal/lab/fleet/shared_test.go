package fleet

import "testing"

func TestMemoKeepsOnlyRecentResults(t *testing.T) {
	var m memo[int]
	sum := func(i int) [32]byte { return [32]byte{1: byte(i), 2: byte(i >> 8)} }
	const added = 2*resultsAPart + 1
	for i := range added {
		m.add(sum(i), i)
	}
	for i := range added {
		if got, known := m.get(sum(i)); known != (i >= resultsAPart) || known && got != i {
			t.Fatalf("result %d of %d is %d, known %v", i, added, got, known)
		}
	}
}
