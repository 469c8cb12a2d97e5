# A receipt outlived a delete on another device

**Found by** an independent, model-run test of the write path.

**How it showed.** After a delete on a laptop, the phone answered `saved` to the receipt and to the same post again, and kept the text even after a purge.

**Cause.** A receipt changed only when a tombstone's job ended on the same peer.

**Fix.** Before a saved receipt answers a repeat, or is shown, the author's shard is asked, and a tombstone there erases the text [once the delete is saved](receipt-says-deleted-early.md). A purge goes through the peer's receipts too.

**Cost.** One read for each. Offline, the same post again gets a 503 if the secret may be elsewhere; a receipt, and a repeated `request_id`, give what the peer last knew. The text stays on the phone, and counts in its import, until one of those asks.

**Test.** `TestAReceiptLearnsOfADeleteOnAnotherDevice`.
