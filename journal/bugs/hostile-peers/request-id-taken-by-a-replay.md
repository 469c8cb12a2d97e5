# A stranger could use up an app's request ids

**Found by** a tester, by reading `submit`.

**How it showed.** An app numbers its requests. A stranger takes its first post from a search, and sends that to the gateway with the next ids. The app's next post then gets the first one's receipt and is never made, or gets a 409.

**Cause.** The request id came beside the signed record, and the peer tied it to whatever post that was.

**Fix.** `prepare` gives one more message, with the post's id and the request id, and the app signs it like the others. A request id without that signature gets a 400, before it takes any room.

| Not chosen | Why |
|---|---|
| A MAC of both from `prepare`, under the peer's secret | Anybody can call `prepare`, and the same dated draft gives the same record. The test has that replay too. |
| No new id for a post that has a receipt | One that was made elsewhere has none, and a gateway forgets receipts. |
| The id in the post's salt | The same dated draft would make two posts under two ids. |

**Cost.** One more signature for such a post. An app that refuses messages which it does not know must learn this one.

**Elsewhere.** `base` and `mute_list_change` are unsigned too. Both only make the one write that carries them fail, and neither is stored against a later write.

**Test.** `TestAStrangerCannotUseUpAnAppsRequestIDs`.
