# Pending parts of a list of mutes, at the upgrade

## The problem

Earlier releases told of a list's withdrawal by a note, which nothing reads now. So the upgrade holds their pending
parts. But they also unmuted a key by a copy of the rest of its part and a delete of the part, and sent the delete only
after the copy. That rule had gone with the design. With eight copies held, the deletes went out, and 120 of 120 keys
left the list.

## Options

| Option | Verdict |
|---|---|
| Hold the deletes too | A member could confirm a delete before its copy. A pending withdrawal, which is only deletes, would leave its keys public until somebody looked. |
| **An inherited delete of a part waits while an inherited part of its author is in the outbox** | Chosen. In the same run on processes no key left. It stops waiting once the list is withdrawn. |

## What it costs

The unmuted key stays listed until the copy is confirmed or cancelled. After a cancel the delete goes, as it did in those
releases, and the list must be published again.
