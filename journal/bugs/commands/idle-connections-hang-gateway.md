# Idle connections made a gateway hang for new callers

**Found by** an independent, model-run test of the clients.

**How it showed.** Twelve visitors a second each searched once and kept their connection. Visitor 513 waited 17 s.

**Cause.** At 512 connections the listener stopped accepting, and an idle one stayed for a minute.

**Fix.** The gateway always accepts, and closes the connection that has been without a request longest. If all others are busy, that is the new one.

**Cost.** A visitor who comes back may have to connect again.

**Test.** `TestIdleConnectionsKeepNobodyWaiting`.
