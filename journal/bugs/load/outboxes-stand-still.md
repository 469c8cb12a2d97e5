# Outboxes stood still after cuts and a starved machine

**Open.** **Found by** one run of nine processes.

**How it showed.** After cuts and 20 s without processor time, their outboxes stood still for a minute with the upload unused. One member's profile edits were pending for four minutes after the heal.

**Cause.** Not traced.

**Tried.** [To repeat it in virtual time](backlog-outlasts-faults.md), where eight seeds saved everything within 5 s of the heal. So no test shows it.
