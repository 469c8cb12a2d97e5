# On a slow link, a healthy peer still went on answering 503

Found by an independent, model-run test of the fixes to searches.

**How it showed.** With a round trip of 200 ms, after one short stall, an app that made 30 reads at once every 1.5 s had 14 of each 30 refused for as long as it went on.

**Cause.** The turnstile took any read of over 350 ms for one that had queued. On that link every read takes so long.

**Fix.** A read that ends in time keeps it wary only if enough are asked for to make a crowd, which is 80 a second. Fewer could not have made a calm peer wary. The refusals now end 3 s after the stall.

**Not chosen.** Comparing with the quickest recent read, since reads differ too much in their number of round trips.

**Limit.** The turnstile still cannot tell a slow link from an overload if reads take over a second, or if bursts come at over about 80 a second.

**Test.** `TestBurstsOnASlowLinkDoNotKeepAPeerWary`.
