# After Back, the page showed its old list until the first answer came

**Found by** a model's reading of an earlier fix for Back.

**How it showed.** A post that was deleted while the member was elsewhere showed again for as long as the search took.

**Cause.** The old list was drawn at once, to keep the member's place.

**Fix.** After 10 s away, which is when a delete is due, it is laid out but hidden until an answer or a failure has mended it.

**Cost.** Back then shows nothing for one search's time.

**Test.** `TestBackAfterAWhileShowsNothingUntilItIsConfirmed`, in Chromium.
