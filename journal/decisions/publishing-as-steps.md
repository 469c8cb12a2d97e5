# Publishing as steps, and one queue

## The problem

One `job` did posts, deletes, profiles, cards and others' writes. Its state was the place that its goroutine had
reached in seven nested functions, so only whole networks could test it: the package's own tests covered 6%. Rounds
waited in a line for places, a line for the crowd, two lines for retries and a line for upload, each with a
goroutine. Four bugs came of that.

| Bug | Cause | Cure |
|---|---|---|
| Changes of a pending profile were answered 2 s apart, some after 10 s | Each held the identity's turn for its whole wait, and the turn went to any waiter | The turn goes in order, and is given up once the write is kept |
| So were repeats of a post over the rate | Each began its own 2 s once it had the turn | A request has one patience, from when it came |
| Eight long pending posts had 1,307 goroutines | A waiting delivery was a goroutine | It is an entry in the queue |
| An import had every new post refused | It took each period's slots at once | It leaves a tenth |

## Options

1. **One event loop for all of a peer's writes,** with every reply as an event. Rounds are already driven by a pure
   canvass on their own goroutines, so this would have wrapped each in messages. Not built.
2. **Three small pure parts,** each with a driver that blocks. Chosen.
   - A `course` takes the report of a step and names the next. Each kind of write is a list of steps.
   - A `ballot` takes the rulings of one round, and says to wait, ask again or conclude.
   - A `schedule` takes turns and their endings, and says which may begin.

For the import, giving the spare tenth back in a period's last seconds would have cost it nothing. But new posts
would then be refused in those seconds. So imports are a tenth slower where the rate is their limit.

The queue keeps a sorted list for each window. One list for all would be searched past a whole blocked backlog at
every event.

## A wrong guess

We expected fewer lines. The package grew from 5,540 to 5,900: what had been a place in a function now has a name, a
type and a comment. Nearly all of the rest is rules that a test demands.
