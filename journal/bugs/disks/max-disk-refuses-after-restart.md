# A store that had been at its limit refused every write after a restart

Found by an independent, model-run test of earlier tests' leads.

**How it showed.** A client reached `--max-disk`, made room and was restarted. Every post then got 507, until it deleted something.

**Cause.** The pages in use were the file less bbolt's `FreeAlloc`, which is zero until a write transaction has closed. A refused update opens none.

**Fix.** The store counts the free and pending pages, which bbolt knows from the start. A store that is stuck in this way works as soon as it is opened.

**Test.** `TestAStoreThatHasMadeRoomStillHasItAfterARestart` in `internal/store`.
