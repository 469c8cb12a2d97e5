# The other packages' tests starved the lab's real processes

- **Found by** two full test runs, in which `TestBasicsOnProcesses` reported answers of 2.05 to 2.15 s.
- **Cause.** The open bug that a machine with no processor time left answers late. With six copies of that run and other tests on six cores, one of twelve had an answer of 3.2 s, and the lab called two invalid. The late peer's stacks showed 224 goroutines waiting for a mutex, and the search among them at the transport's write.
- **A wrong guess.** A slow disk: with every sync of the log delayed by up to 1.2 s, four runs had no late answer.
- **Change.** `scripts/test`, which CI runs, tests `cmd/murmur-lab` before the other packages, not beside them. The test, its limits and the product are unchanged. A plain `go test ./...` on a busy machine can still fail there.
- **A failed attempt.** Running that package first and then all, in the hope that Go's cache would answer for it. It ran again, and failed with an answer of 2.05 s.
