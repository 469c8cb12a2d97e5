# Writes stayed pending after an upgrade without `mark-latest`

**Open.** **Found by** a run on processes, at 4fead28f.

**How it showed.** A network of the first release was upgraded without `murmur mark-latest`. Posts and deletes stayed pending.

**Cause.** That release left no mark, so every folder [passes for a copy](../../decisions/moved-or-restored.md). Why that held up writes, and did not only flag answers, is not traced.

It has not been run again, nothing has been tried, and no test shows it.
