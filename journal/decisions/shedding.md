# A peer that is asked for too many searches

The refusals below have become [flagged answers](../bugs/load/busy-peer-refuses-searches.md).

## The problem

Five peers on loopback, each with 800 kbit/s, can answer about 160 searches a second through one of them. Asked for 1,000, that one gave 42 whole answers a second
and grew to 446 MB. It took on every search, and nearly all ran out of time together.

## The options

The decision sees only when searches begin and end, so that it holds whatever is short, and however the upload is scheduled. There is no queue: waiting
would come out of a search's own 2 s. Whole answers a second, at 450 to 1,000 offered, on a machine that was busy with other work:

| Option | Whole answers | Span |
|---|--:|--:|
| Take everything | 42 | 20 s |
| Bound those under way by Little's law, with a floor of 4, 8 or 16. Not committed. | 58 to 77 | 20 s |
| That, and admit only a little more than the rate that ends in time (2d44d54) | 69 to 81 | 20 s |
| The same run for longer | 117 to 136 | 40 to 60 s |
| That, and always offer 70% of the best recent rate. Not committed. | 86 to 93 | 20 s |
| **That, and always offer the best recent rate** | 128 to 140 | 30 s |

The wrong guess was that a bound on concurrency is enough. On a quick link even four searches at once are thousands a second, which empties the
replicas' budgets, and refusals and retries then take half of them. The rate alone has no brake when nothing ends, so both are kept.

Short runs are worse because of their start. The first two seconds of overload spend the peer's upload ceiling for ten, and it then answers nothing
for five to seven. The rate that ends in time is then zero, and probing took twelve seconds more to regain it. Remembering the best rate removed those twelve.

## Telling overload from a cut

In a cut every search runs out of time too. At first 16 slow searches together counted as overload, and the cut schedules, which ask one peer for 40 a second,
got refusals where they are promised a partial answer. Waits and completions cannot tell the two apart without first refusing some, so the number does: over 100 under way.

That leaves two faults. A peer that is asked for over 80 searches a second during a cut refuses some. And a peer that can answer fewer than 80 a second is not
protected between its capacity and that rate. The time that its own requests wait for upload would tell, and [now does](shedding-together.md#shedding-searches).
