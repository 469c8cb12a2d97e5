# The journal

Each entry tells how one decision was made: the problem, the options with their numbers, and what failed. Its figures and tests are those of its day. [The manual](../docs/architecture.md) describes the product as it is.

An entry's design is still in use unless the index, and the entry's first line, say what replaced it. For the main ideas, read
[what-a-posting-holds](what-a-posting-holds.md), [routing](routing.md), [replica-sets](replica-sets.md), [admission](admission.md), [hot-terms](hot-terms.md) and [climbing-to-full-size](climbing-to-full-size.md).

## Searching

- [what-a-posting-holds](what-a-posting-holds.md): why a shard holds whole posts. *Partly replaced* by [unmarked-pages](unmarked-pages.md): marks for every tombstone.
- [reads-ahead](reads-ahead.md): how a search came to cross the reader's link only twice.
- [read-path](read-path.md): a read as a pure function, and what each hedge gains. *Partly replaced* by [reads-ahead](reads-ahead.md): forwarding.
- [hedging](hedging.md): the rarest term or all; fixed or learned delays. *Partly replaced* by [reads-ahead](reads-ahead.md): forwarding.
- [sieves](sieves.md): filtering a large shard.
- [terms](terms.md): what a word is in every script.
- [people](people.md): finding people by any of their names.
- [resting-live-searches](resting-live-searches.md): live searches that cost nothing without news.

Also: [tail-at-full-size](tail-at-full-size.md), [side-queries-starve-the-tree](side-queries-starve-the-tree.md), [unmarked-pages](unmarked-pages.md), [listing-across-shards](listing-across-shards.md), [many-authors](many-authors.md), [ties](ties.md), [labels](labels.md), [late-terms](late-terms.md), [fetch-by-id](fetch-by-id.md), [finding-more](finding-more.md), [shedding](shedding.md), [live-search](live-search.md).
Measurements of earlier code: [tail](tail.md), [cheaper-searches](cheaper-searches.md).

## Hot terms and load

- [hot-terms](hot-terms.md): hand-overs, lanes and relays, and three collapses on the way. *Partly replaced* by [notices](notices.md) and [signed-pages](signed-pages.md): how contacts learn of heat, and quorums of relays.
- [notices](notices.md): telling a term's contacts that it is hot.
- [signed-pages](signed-pages.md): pages that no relay need be believed for.
- [shard-size](shard-size.md): how large a shard and how busy a lane should be.
- [folding-lanes](folding-lanes.md): what becomes of lanes that fall silent.
- [scheduler](scheduler.md): one owner for the upload, and why queues lost.
- [overload](overload.md): the first ways of living within the budget. *Partly replaced* by [scheduler](scheduler.md): the buckets and their levels.

Also: [relays-in-one-round-trip](relays-in-one-round-trip.md).

## Publishing

- [admission](admission.md): counting a rate that no shard can see.
- [publishing](publishing.md): a publish in three round trips. *Partly replaced* by [admission](admission.md): the offer that went ahead.
- [publishing-as-steps](publishing-as-steps.md): a write as a pure sequence of steps.
- [pending-writes](pending-writes.md): why a write is refused at once or never.
- [purges-by-numbers](purges-by-numbers.md): ordering a purge and a post without clocks.
- [posts-at-full-size](posts-at-full-size.md): why posts were slow on 100,000 peers.

Also: [quicker-posts](quicker-posts.md), [app-keys](app-keys.md).
Measurements of earlier code: [post-cost](post-cost.md).

## Replicas and cuts

- [replica-sets](replica-sets.md): leases in place of consensus. *Partly replaced* by [voters](voters.md): sets whose only voters are their five replicas.
- [voters](voters.md): why nine members vote where five store.
- [majorities](majorities.md): why only a majority goes on.
- [cuts](cuts.md): no wrong answer through a sequence of cuts. *Partly replaced* by [majorities](majorities.md): the shares of 72% and 40%, and two sides that both save.
- [worst-baseline](worst-baseline.md): judging a census by the worst case. *Partly replaced* by [majorities](majorities.md): the shares of 72% and 40%.
- [standing](standing.md): the first census. *Partly replaced* by [cuts](cuts.md): all but the sampling.
- [old-disks](old-disks.md): telling three old disks from three restarts.
- [repair](repair.md): what repair sends, and in what order.
- [standbys](standbys.md): warm copies, or copies on demand.

Also: [moved-or-restored](moved-or-restored.md), [snapshots-nobody-can-notice](snapshots-nobody-can-notice.md), [second-network](second-network.md), [restoring](restoring.md), [census-cost](census-cost.md), [blackouts](blackouts.md), [nights](nights.md), [slow-disks](slow-disks.md), [rare-stalls](rare-stalls.md).

## Hostile peers

- [lying-contacts](lying-contacts.md): two lying contacts, and three hostile replicas. *Partly replaced* by [bug-two-lying-contacts](bug-two-lying-contacts.md) and [signed-pages](signed-pages.md): two contacts' word for a replica, and checks of disputed relays.
- [false-routes](false-routes.md): a post that was saved on five strangers.
- [serving](serving.md): replicas that will not serve.
- [seals](seals.md): why three replicas sign a hand-over.
- [hostile-voters](hostile-voters.md): why ranges among liars stopped saving, and the votes that count now.
- [mixes-of-liars](mixes-of-liars.md): what different liars achieve together.

Also: [false-accusers](false-accusers.md), [local-refutations](local-refutations.md).

## Routing, transport and disk

- [routing](routing.md): routing in one hop.
- [naps-from-sums](naps-from-sums.md): keeping large tables current cheaply.
- [transport](transport.md): datagrams with no handshake, and not QUIC.
- [pacing-by-the-link](pacing-by-the-link.md): sending no faster than a home link carries.
- [measuring-the-uplink](measuring-the-uplink.md): how a storing peer finds that its link is too thin, and leaves.
- [reachability](reachability.md): testing whether strangers get through.
- [storage](storage.md): which store, and the log in front of it.
- [summaries](summaries.md): how replicas compare sets.

Also: [links-that-change](links-that-change.md), [addresses-that-change](addresses-that-change.md), [homes-and-idle-phones](homes-and-idle-phones.md), [closed-networks](closed-networks.md), [wire-fields](wire-fields.md).
[what-could-go](what-could-go.md) is a search for code and mechanisms to delete.
Measurements of earlier code: [process](process.md), [cheaper-calls](cheaper-calls.md), [flat-profile](flat-profile.md).

## Apps and imports

- [gateways](gateways.md): serving browsers that cannot be peers.
- [imports](imports.md): what an import may publish. *Partly replaced* by [bug-import-unknown-fields](bug-import-unknown-fields.md): the rule for unknown fields.

Also: [exports](exports.md).

## The lab

- [what-the-fixes-cost](what-the-fixes-cost.md): storms against the fourth release.
- [climbing-to-full-size](climbing-to-full-size.md): each run on many machines, with its question and its answer.
- [earlier-figures](earlier-figures.md): runs that no longer describe the product. *Replaced* by [performance](../docs/performance.md).
- [lab-steps](lab-steps.md): a slowed clock that follows the load.
- [lab-clock](lab-clock.md): slowing Go's clock. *Partly replaced* by [lab-steps](lab-steps.md): the fixed factor and the timetable.
- [lab-cold](lab-cold.md): what a small run hides.
- [independent-matcher](independent-matcher.md): checking answers without the peer's code.

Also: [lab-links](lab-links.md), [lab-scale](lab-scale.md), [lab-full-size](lab-full-size.md), [lab-replay](lab-replay.md), [tests-that-replay](tests-that-replay.md), [known-bugs-that-can-fail](known-bugs-that-can-fail.md), [cut-schedules](cut-schedules.md).
Measurements of earlier code: [scale](scale.md), [bugs-found-by-the-lab](bugs-found-by-the-lab.md).

## Bugs

Each `bug-` entry has a symptom, its cause and what was done. Most are fixed; [the known issues](../docs/known-issues/README.md) list what is still open. † marks an entry that a later design has replaced, wholly or in part.

<details><summary>Clocks</summary>

[clock-behind-redates-offline-writes](bug-clock-behind-redates-offline-writes.md)†, [clock-jump-ends-promise](bug-clock-jump-ends-promise.md), [clock-step-empties-answer](bug-clock-step-empties-answer.md),
[departed-clocks-outvote](bug-departed-clocks-outvote.md), [earlier-sleep-backdates-writes](bug-earlier-sleep-backdates-writes.md), [fast-clock-profile-beats-later](bug-fast-clock-profile-beats-later.md),
[lagging-cursor-skips](bug-lagging-cursor-skips.md), [lagging-reader-silent-gap](bug-lagging-reader-silent-gap.md), [lagging-writer-distrusts-replicas](bug-lagging-writer-distrusts-replicas.md),
[pair-takes-departed-clocks](bug-pair-takes-departed-clocks.md), [twins-confirm-a-wrong-clock](bug-twins-confirm-a-wrong-clock.md), [two-clocks-jump-alike](bug-two-clocks-jump-alike.md)

</details>

<details><summary>Commands and the API</summary>

[as-in-wrong-place](bug-as-in-wrong-place.md), [as-key-in-import](bug-as-key-in-import.md), [client-docs-and-hints](bug-client-docs-and-hints.md),
[closed-log-kills-peer](bug-closed-log-kills-peer.md), [ctrl-c-ignored-at-prompt](bug-ctrl-c-ignored-at-prompt.md), [empty-name-erases-default](bug-empty-name-erases-default.md),
[export-ignores-write-error](bug-export-ignores-write-error.md), [first-use-grinds-many-keys](bug-first-use-grinds-many-keys.md), [half-close-gets-503](bug-half-close-gets-503.md),
[interrupted-delete-all-goes-on](bug-interrupted-delete-all-goes-on.md), [operator-small-faults](bug-operator-small-faults.md), [stalled-own-peer-posts-to-demo](bug-stalled-own-peer-posts-to-demo.md),
[stopping-peer-called-absent](bug-stopping-peer-called-absent.md), [token-sent-to-stale-port](bug-token-sent-to-stale-port.md), [unread-log-hangs-searches](bug-unread-log-hangs-searches.md),
[up-again-differs](bug-up-again-differs.md), [up-fails-at-a-low-rate](bug-up-fails-at-a-low-rate.md), [up-forgets-its-peers](bug-up-forgets-its-peers.md),
[up-keeps-deleted-text](bug-up-keeps-deleted-text.md)

</details>

<details><summary>Cuts, restarts and joins</summary>

[borrower-among-the-dead](bug-borrower-among-the-dead.md), [brought-posts-show-before-flags](bug-brought-posts-show-before-flags.md), [client-only-keeps-shards](bug-client-only-keeps-shards.md),
[client-stranded-by-replacement](bug-client-stranded-by-replacement.md), [day-away-forgotten](bug-day-away-forgotten.md), [doubt-ends-while-switched-off](bug-doubt-ends-while-switched-off.md),
[early-birds-cut-off](bug-early-birds-cut-off.md), [even-split-hides-post](bug-even-split-hides-post.md)†, [fifth-copy-late](bug-fifth-copy-late.md),
[flags-after-restarts](bug-flags-after-restarts.md), [flags-wait-for-witnesses](bug-flags-wait-for-witnesses.md), [founding-flags](bug-founding-flags.md),
[full-copy-runs-as-original](bug-full-copy-runs-as-original.md), [late-holders-drop-only-copies](bug-late-holders-drop-only-copies.md), [late-returner-restarts-the-calm](bug-late-returner-restarts-the-calm.md),
[long-cut-loses-writes](bug-long-cut-loses-writes.md)†, [long-split-stays-flagged](bug-long-split-stays-flagged.md)†, [many-join-at-once](bug-many-join-at-once.md),
[mass-stop-flags-a-day](bug-mass-stop-flags-a-day.md), [nappers-keep-flags](bug-nappers-keep-flags.md), [overruled-peer-stays-cut-off](bug-overruled-peer-stays-cut-off.md),
[quick-sample-ends-a-split](bug-quick-sample-ends-a-split.md)†, [ration-outlasts-audit](bug-ration-outlasts-audit.md), [replace-one-by-one-flags](bug-replace-one-by-one-flags.md),
[replacing-older-machines](bug-replacing-older-machines.md), [returners-stay-cut-off](bug-returners-stay-cut-off.md), [roll-call-misses-newcomers](bug-roll-call-misses-newcomers.md),
[roll-call-misses-next-members](bug-roll-call-misses-next-members.md), [seed-dies-in-mid-join](bug-seed-dies-in-mid-join.md), [shutdown-in-turn-flags](bug-shutdown-in-turn-flags.md),
[sleepers-cost-a-split-its-votes](bug-sleepers-cost-a-split-its-votes.md), [small-network-keeps-dead-seats](bug-small-network-keeps-dead-seats.md), [small-side-with-newcomers](bug-small-side-with-newcomers.md),
[sparse-tables-two-sides](bug-sparse-tables-two-sides.md), [stale-namer-flags-everything](bug-stale-namer-flags-everything.md), [weekend-off-flags-a-day](bug-weekend-off-flags-a-day.md)†,
[weekend-sleep-starts-over](bug-weekend-sleep-starts-over.md)†

</details>

<details><summary>Disks and backups</summary>

[absentee-doubts-restored-disks](bug-absentee-doubts-restored-disks.md), [blank-snapshot-hides-post](bug-blank-snapshot-hides-post.md), [chown-makes-a-copy](bug-chown-makes-a-copy.md),
[clone-says-storing](bug-clone-says-storing.md), [copy-at-a-new-address](bug-copy-at-a-new-address.md), [copy-on-each-side](bug-copy-on-each-side.md),
[disk-kept-full](bug-disk-kept-full.md), [disks-that-fill-together-flag-reads](bug-disks-that-fill-together-flag-reads.md), [early-backups-answer-alone](bug-early-backups-answer-alone.md),
[failed-store-banned](bug-failed-store-banned.md), [frozen-disk-hangs-posts](bug-frozen-disk-hangs-posts.md), [full-at-sync-refused-post-appears](bug-full-at-sync-refused-post-appears.md),
[full-disk-blocks-leaving](bug-full-disk-blocks-leaving.md), [full-disk-no-start](bug-full-disk-no-start.md), [lost-last-commit-opens](bug-lost-last-commit-opens.md),
[max-disk-deletes-free-nothing](bug-max-disk-deletes-free-nothing.md), [max-disk-refuses-after-restart](bug-max-disk-refuses-after-restart.md), [moves-during-a-split-flag-a-day](bug-moves-during-a-split-flag-a-day.md),
[moves-then-restart-flag](bug-moves-then-restart-flag.md), [original-forgets-its-copy](bug-original-forgets-its-copy.md), [removed-store-still-saves](bug-removed-store-still-saves.md),
[restore-then-restart-flags](bug-restore-then-restart-flags.md), [restored-delete-was-cancelled](bug-restored-delete-was-cancelled.md), [restored-disk-counts-as-steady](bug-restored-disk-counts-as-steady.md),
[restored-peer-never-settles](bug-restored-peer-never-settles.md), [restored-receipt-says-saved](bug-restored-receipt-says-saved.md), [restored-together](bug-restored-together.md),
[short-runs-flag-a-day](bug-short-runs-flag-a-day.md), [slow-disk-banned](bug-slow-disk-banned.md), [snapshot-at-the-same-address](bug-snapshot-at-the-same-address.md),
[spare-copy-then-outage](bug-spare-copy-then-outage.md), [two-backups-hide-posts](bug-two-backups-hide-posts.md), [unmarked-backups-pass](bug-unmarked-backups-pass.md)†,
[windows-file-doubles](bug-windows-file-doubles.md)

</details>

<details><summary>Hostile peers</summary>

[card-replaces-profile](bug-card-replaces-profile.md), [cheap-places-and-floods](bug-cheap-places-and-floods.md), [dear-posts-stall-replicas](bug-dear-posts-stall-replicas.md),
[decoys-take-a-gates-turns](bug-decoys-take-a-gates-turns.md), [false-votes-overtake-records](bug-false-votes-overtake-records.md), [null-allocates](bug-null-allocates.md),
[one-voice](bug-one-voice.md)†, [posts-without-admission](bug-posts-without-admission.md), [profile-shown-as-post](bug-profile-shown-as-post.md),
[reach-amplifies](bug-reach-amplifies.md), [remembered-routes-two-responders](bug-remembered-routes-two-responders.md), [resigned-keys-sign-admissions](bug-resigned-keys-sign-admissions.md),
[stolen-key-and-replays](bug-stolen-key-and-replays.md), [three-hostile-replicas](bug-three-hostile-replicas.md), [three-relays-hide-posts](bug-three-relays-hide-posts.md)†,
[two-droppers-and-a-crash](bug-two-droppers-and-a-crash.md), [two-inventors-and-a-fault](bug-two-inventors-and-a-fault.md)†, [two-lying-contacts](bug-two-lying-contacts.md)

</details>

<details><summary>Hot terms and load</summary>

[backlog-drains-four-at-a-time](bug-backlog-drains-four-at-a-time.md), [backlog-of-shared-identity-stalls](bug-backlog-of-shared-identity-stalls.md), [backlog-outlasts-faults](bug-backlog-outlasts-faults.md),
[burst-makes-word-dear](bug-burst-makes-word-dear.md)†, [busy-never-ends-on-slow-link](bug-busy-never-ends-on-slow-link.md), [busy-never-ends](bug-busy-never-ends.md),
[deaf-roots-agree](bug-deaf-roots-agree.md), [deleted-post-beside-unread-lane](bug-deleted-post-beside-unread-lane.md), [drained-handover-refused](bug-drained-handover-refused.md)†,
[hot-tag-collapses](bug-hot-tag-collapses.md), [idle-relay-asks-for-a-long-page](bug-idle-relay-asks-for-a-long-page.md), [late-under-strain](bug-late-under-strain.md),
[long-pending-posts-memory](bug-long-pending-posts-memory.md), [many-authors-answer-late](bug-many-authors-answer-late.md), [many-authors-memory](bug-many-authors-memory.md),
[mild-crowd-empties-long-pages](bug-mild-crowd-empties-long-pages.md), [paused-relay-trusts-own-page](bug-paused-relay-trusts-own-page.md), [people-by-one-letter](bug-people-by-one-letter.md),
[relays-flag-after-purge](bug-relays-flag-after-purge.md), [rename-duties-pile-up](bug-rename-duties-pile-up.md), [silent-lanes](bug-silent-lanes.md),
[whole-second-dates-make-256-lanes](bug-whole-second-dates-make-256-lanes.md)

</details>

<details><summary>Imports</summary>

[cancelled-take-back-forgets-posts](bug-cancelled-take-back-forgets-posts.md), [delete-import-takes-earlier-import](bug-delete-import-takes-earlier-import.md), [import-blank-column-shadows](bug-import-blank-column-shadows.md),
[import-cuts-plain-content](bug-import-cuts-plain-content.md), [import-drops-posts-of-a-day](bug-import-drops-posts-of-a-day.md)†, [import-drops-time-beside-date](bug-import-drops-time-beside-date.md),
[import-drops-warnings-and-links](bug-import-drops-warnings-and-links.md), [import-during-take-back-says-saved](bug-import-during-take-back-says-saved.md), [import-edit-doubles-in-minutes](bug-import-edit-doubles-in-minutes.md),
[import-edit-reverted](bug-import-edit-reverted.md), [import-flag-columns-misread](bug-import-flag-columns-misread.md), [import-former-time-swallows-post](bug-import-former-time-swallows-post.md),
[import-fractions-and-bare-warnings](bug-import-fractions-and-bare-warnings.md), [import-guesses-a-date-alone](bug-import-guesses-a-date-alone.md), [import-guesses-at-files](bug-import-guesses-at-files.md),
[import-ignores-nostr-vanish](bug-import-ignores-nostr-vanish.md), [import-markup-joins-words](bug-import-markup-joins-words.md), [import-misses-a-joined-header](bug-import-misses-a-joined-header.md),
[import-newer-archive-duplicates](bug-import-newer-archive-duplicates.md), [import-old-file-deletes-newer](bug-import-old-file-deletes-newer.md), [import-older-edit-beats-revert](bug-import-older-edit-beats-revert.md),
[import-order-of-names](bug-import-order-of-names.md), [import-other-authors](bug-import-other-authors.md), [import-overtakes-pending-delete](bug-import-overtakes-pending-delete.md),
[import-private-under-harmless-name](bug-import-private-under-harmless-name.md), [import-repeat-deletes-neighbour](bug-import-repeat-deletes-neighbour.md), [import-resume-drops-thread](bug-import-resume-drops-thread.md),
[import-resume-other-key](bug-import-resume-other-key.md), [import-right-zone-after-wrong](bug-import-right-zone-after-wrong.md), [import-starves-pending](bug-import-starves-pending.md),
[import-thread-takes-long-text](bug-import-thread-takes-long-text.md), [import-time-spelling-hides-private](bug-import-time-spelling-hides-private.md), [import-tweets-bypass-twitter-rules](bug-import-tweets-bypass-twitter-rules.md),
[import-unknown-fields](bug-import-unknown-fields.md), [import-without-ids-revives-deleted](bug-import-without-ids-revives-deleted.md)†, [imports-hint-lacks-identity](bug-imports-hint-lacks-identity.md),
[take-back-cancel-loses-shared](bug-take-back-cancel-loses-shared.md), [take-back-deletes-own-post](bug-take-back-deletes-own-post.md), [take-back-loses-edited-post](bug-take-back-loses-edited-post.md),
[unless-deleted-among-ties](bug-unless-deleted-among-ties.md), [upgrade-doubles-pending-imports](bug-upgrade-doubles-pending-imports.md), [upgrade-reimport-duplicates](bug-upgrade-reimport-duplicates.md)

</details>

<details><summary>Links and addresses</summary>

[all-unreachable-kills-network](bug-all-unreachable-kills-network.md), [answers-drown-a-thin-link](bug-answers-drown-a-thin-link.md)†, [clients-lost-when-all-move](bug-clients-lost-when-all-move.md),
[death-beside-a-move](bug-death-beside-a-move.md), [full-socket-blocks-searches](bug-full-socket-blocks-searches.md), [loopback-join-lifts-upload-limit](bug-loopback-join-lifts-upload-limit.md),
[nat-with-long-memory](bug-nat-with-long-memory.md), [public-reinstall-splits](bug-public-reinstall-splits.md), [quick-moves-cut-off-all](bug-quick-moves-cut-off-all.md),
[restart-passes-ceiling](bug-restart-passes-ceiling.md), [thin-link-floods](bug-thin-link-floods.md)†, [two-running-movers-of-three](bug-two-running-movers-of-three.md)

</details>

<details><summary>Live searches</summary>

[flagged-opening-floods-old-posts](bug-flagged-opening-floods-old-posts.md), [flagged-opening-forgets-deletes](bug-flagged-opening-forgets-deletes.md), [follow-keeps-old-name](bug-follow-keeps-old-name.md),
[live-hot-drops-late-post](bug-live-hot-drops-late-post.md), [live-keeps-old-names](bug-live-keeps-old-names.md), [live-or-misses-deletes](bug-live-or-misses-deletes.md),
[many-streams-default-upload](bug-many-streams-default-upload.md), [open-stream-remakes-default](bug-open-stream-remakes-default.md), [resumed-stream-skips-given](bug-resumed-stream-skips-given.md),
[timeline-stream-deletes-late](bug-timeline-stream-deletes-late.md), [timeline-stream-is-slow](bug-timeline-stream-is-slow.md), [timeline-stream-stalls-others](bug-timeline-stream-stalls-others.md),
[up-stream-ends-on-unavailable](bug-up-stream-ends-on-unavailable.md), [up-stream-floods-tied-posts](bug-up-stream-floods-tied-posts.md), [up-stream-forgets-deletes](bug-up-stream-forgets-deletes.md),
[up-stream-reopens-as-new](bug-up-stream-reopens-as-new.md)

</details>

<details><summary>Purges and leaving</summary>

[cancelled-purge-drops-pending](bug-cancelled-purge-drops-pending.md), [finished-purge-runs-again](bug-finished-purge-runs-again.md), [full-disk-pending-write-hangs-leave](bug-full-disk-pending-write-hangs-leave.md),
[leave-after-burst-leaves-posts](bug-leave-after-burst-leaves-posts.md), [leave-as-key-stops-halfway](bug-leave-as-key-stops-halfway.md), [leave-ignores-cancelled-removal](bug-leave-ignores-cancelled-removal.md),
[leave-misses-pending](bug-leave-misses-pending.md)†, [leave-trusts-a-wrong-clock](bug-leave-trusts-a-wrong-clock.md)†, [leave-under-running-import](bug-leave-under-running-import.md),
[old-purge-drops-new-post](bug-old-purge-drops-new-post.md)†, [poll-restarts-cancelled-purge](bug-poll-restarts-cancelled-purge.md), [post-passes-purge-in-cut](bug-post-passes-purge-in-cut.md)†,
[purge-by-a-fast-network-drops-posts](bug-purge-by-a-fast-network-drops-posts.md)†, [purge-misses-post-in-flight](bug-purge-misses-post-in-flight.md), [purge-name-bricks-peer](bug-purge-name-bricks-peer.md),
[purge-publishes-pending](bug-purge-publishes-pending.md), [purge-spares-post-dated-ahead](bug-purge-spares-post-dated-ahead.md), [purge-stalls-in-mixed-network](bug-purge-stalls-in-mixed-network.md)†,
[purge-swamps-replicas](bug-purge-swamps-replicas.md), [restore-forgets-export](bug-restore-forgets-export.md), [restored-post-outlives-leave](bug-restored-post-outlives-leave.md),
[restored-purge-runs-again](bug-restored-purge-runs-again.md), [rollback-runs-cancelled-purge](bug-rollback-runs-cancelled-purge.md), [slow-clock-leave-keeps-posts](bug-slow-clock-leave-keeps-posts.md)†,
[slow-link-purge-never-ends](bug-slow-link-purge-never-ends.md), [snapshot-resumes-cancelled-leave](bug-snapshot-resumes-cancelled-leave.md), [stopped-machine-post-outlives-leave](bug-stopped-machine-post-outlives-leave.md)†,
[suspended-post-passes-cutoff](bug-suspended-post-passes-cutoff.md)

</details>

<details><summary>Queries and answers</summary>

[author-in-group-widens](bug-author-in-group-widens.md), [bracketed-word-swallows-operator](bug-bracketed-word-swallows-operator.md), [content-before-card](bug-content-before-card.md),
[familiar-keys-slow-people](bug-familiar-keys-slow-people.md), [flagged-cursor-skips](bug-flagged-cursor-skips.md), [flagged-paging-stalls](bug-flagged-paging-stalls.md),
[flagged-walk-sticks-at-400](bug-flagged-walk-sticks-at-400.md), [follow-list-escaped-by-or](bug-follow-list-escaped-by-or.md), [from-me-refused-in-cut](bug-from-me-refused-in-cut.md),
[hashtag-middle-dot](bug-hashtag-middle-dot.md), [hashtag-with-decimal](bug-hashtag-with-decimal.md), [hashtags-stall-answers](bug-hashtags-stall-answers.md),
[known-key-not-ahead](bug-known-key-not-ahead.md), [muted-spammer-empties-pages](bug-muted-spammer-empties-pages.md), [old-peer-refuses-new-cursor](bug-old-peer-refuses-new-cursor.md),
[old-posts-lack-spellings](bug-old-posts-lack-spellings.md)†, [parentheses-without-operator](bug-parentheses-without-operator.md), [phrase-with-tag-misses-spellings](bug-phrase-with-tag-misses-spellings.md),
[repeated-from-parses-for-seconds](bug-repeated-from-parses-for-seconds.md), [sign-glued-to-operator](bug-sign-glued-to-operator.md), [sign-in-group-matches-all](bug-sign-in-group-matches-all.md),
[tie-in-exclusion-flags](bug-tie-in-exclusion-flags.md), [upgrade-cards-stall](bug-upgrade-cards-stall.md)

</details>

<details><summary>The lab and the tests</summary>

[checker-eased](bug-checker-eased.md), [lab-machine-leaves-too-soon](bug-lab-machine-leaves-too-soon.md), [limits-loosened-in-passing](bug-limits-loosened-in-passing.md),
[other-tests-starve-the-lab](bug-other-tests-starve-the-lab.md), [overload-test-flake](bug-overload-test-flake.md), [tests-lose-a-free-port](bug-tests-lose-a-free-port.md)

</details>

<details><summary>The page</summary>

[buttons-jump-under-a-click](bug-buttons-jump-under-a-click.md), [page-acts-as-wrong-identity](bug-page-acts-as-wrong-identity.md), [page-back-shows-old-profile](bug-page-back-shows-old-profile.md),
[page-cancels-say-too-little](bug-page-cancels-say-too-little.md), [page-count-misses-backdated-posts](bug-page-count-misses-backdated-posts.md), [page-drops-later-post-with-same-text](bug-page-drops-later-post-with-same-text.md),
[page-hides-post-after-cancelled-delete](bug-page-hides-post-after-cancelled-delete.md), [page-keeps-and-drops](bug-page-keeps-and-drops.md), [page-keeps-old-name](bug-page-keeps-old-name.md),
[page-keeps-post-deleted-while-away](bug-page-keeps-post-deleted-while-away.md), [page-own-post-has-no-delete](bug-page-own-post-has-no-delete.md), [page-remakes-removed-default](bug-page-remakes-removed-default.md),
[page-says-not-saved-when-saved](bug-page-says-not-saved-when-saved.md), [page-tie-delete-freezes-list](bug-page-tie-delete-freezes-list.md)

</details>

<details><summary>Writes and receipts</summary>

[cancelled-posts-keep-slots](bug-cancelled-posts-keep-slots.md), [delete-after-own-cancel-never-ends](bug-delete-after-own-cancel-never-ends.md), [delete-naps-after-split](bug-delete-naps-after-split.md),
[delete-of-cancelled](bug-delete-of-cancelled.md), [delivery-race](bug-delivery-race.md), [dropped-edit-says-saved](bug-dropped-edit-says-saved.md),
[identity-removed-under-write](bug-identity-removed-under-write.md), [live-post-called-deleted](bug-live-post-called-deleted.md), [overtaken-removal-says-saved](bug-overtaken-removal-says-saved.md),
[own-key-profile-loses-change](bug-own-key-profile-loses-change.md), [pending-shows-cancelled-edit](bug-pending-shows-cancelled-edit.md), [profile-saved-unwritten](bug-profile-saved-unwritten.md),
[receipt-outlives-delete](bug-receipt-outlives-delete.md), [receipt-says-deleted-early](bug-receipt-says-deleted-early.md), [removed-profile-stays-on-replicas](bug-removed-profile-stays-on-replicas.md),
[repeated-delete-saved-early](bug-repeated-delete-saved-early.md), [repeats-wait-in-turn](bug-repeats-wait-in-turn.md), [request-id-gaps](bug-request-id-gaps.md),
[second-cancel-publishes](bug-second-cancel-publishes.md), [stale-patch](bug-stale-patch.md), [upgrade-drops-pending-rename](bug-upgrade-drops-pending-rename.md)

</details>

## Further bugs

- [bug-abandoned-turn-kills-peer](bug-abandoned-turn-kills-peer.md)
- [bug-advertise-without-hairpin](bug-advertise-without-hairpin.md)
- [bug-all-relays-busy](bug-all-relays-busy.md)
- [bug-any-page-reads-closed-gateway](bug-any-page-reads-closed-gateway.md)
- [bug-api-flag-waits-for-a-stalled-peer](bug-api-flag-waits-for-a-stalled-peer.md)
- [bug-app-delete-refused-by-slow-clock](bug-app-delete-refused-by-slow-clock.md)
- [bug-apps-crossing-edits-lose-one](bug-apps-crossing-edits-lose-one.md)
- [bug-apps-withdrawal-misses-pending-parts](bug-apps-withdrawal-misses-pending-parts.md)
- [bug-backlog-saves-nothing-for-minutes](bug-backlog-saves-nothing-for-minutes.md)
- [bug-borrower-wastes-loans](bug-borrower-wastes-loans.md)
- [bug-bring-amplifies](bug-bring-amplifies.md)
- [bug-busy-peer-refuses-searches](bug-busy-peer-refuses-searches.md)
- [bug-busy-set-collapses-after-two-losses](bug-busy-set-collapses-after-two-losses.md)
- [bug-cancel-in-backup-leaves-post-public](bug-cancel-in-backup-leaves-post-public.md)
- [bug-cancelled-delete-is-made](bug-cancelled-delete-is-made.md)
- [bug-cancelled-key-profile-is-made](bug-cancelled-key-profile-is-made.md)
- [bug-cancelled-purge-keeps-post-out](bug-cancelled-purge-keeps-post-out.md)
- [bug-caught-token-lasts](bug-caught-token-lasts.md)
- [bug-checker-excuses-gaps](bug-checker-excuses-gaps.md)
- [bug-client-restores-nothing](bug-client-restores-nothing.md)
- [bug-clients-hang-on-silent-link](bug-clients-hang-on-silent-link.md)
- [bug-clock-put-right-misorders-edit](bug-clock-put-right-misorders-edit.md)
- [bug-closed-founder-blames-own-members](bug-closed-founder-blames-own-members.md)
- [bug-closed-founder-never-says-so](bug-closed-founder-never-says-so.md)
- [bug-closed-gateway-answers-strangers](bug-closed-gateway-answers-strangers.md)
- [bug-closed-lanes-swamp-the-home](bug-closed-lanes-swamp-the-home.md)
- [bug-confirmed-edit-revives-undone-field](bug-confirmed-edit-revives-undone-field.md)
- [bug-confirmed-part-lost-at-next-publishing](bug-confirmed-part-lost-at-next-publishing.md)
- [bug-confirmed-rename-is-dropped](bug-confirmed-rename-is-dropped.md)
- [bug-copies-and-losses-look-alike](bug-copies-and-losses-look-alike.md)
- [bug-copies-relist-unmuted-keys](bug-copies-relist-unmuted-keys.md)
- [bug-corrected-clock-revives-profile](bug-corrected-clock-revives-profile.md)
- [bug-crossing-edits-lose-one](bug-crossing-edits-lose-one.md)
- [bug-crossing-publishing-relists-keys](bug-crossing-publishing-relists-keys.md)
- [bug-cut-ends-a-wait-with-last-copies](bug-cut-ends-a-wait-with-last-copies.md)
- [bug-cutoff-overtakes-spared-post](bug-cutoff-overtakes-spared-post.md)
- [bug-cutoffs-have-no-bound](bug-cutoffs-have-no-bound.md)
- [bug-day-away-restores-unflagged](bug-day-away-restores-unflagged.md)
- [bug-dead-streams-lock-out-caller](bug-dead-streams-lock-out-caller.md)
- [bug-delete-misses-redated-post](bug-delete-misses-redated-post.md)
- [bug-delete-misses-rival-lane](bug-delete-misses-rival-lane.md)
- [bug-delete-of-first-id-waits-for-its-date](bug-delete-of-first-id-waits-for-its-date.md)
- [bug-deleted-post-under-late-term](bug-deleted-post-under-late-term.md)
- [bug-deletes-grow-store-past-max-disk](bug-deletes-grow-store-past-max-disk.md)
- [bug-departures-cost-a-majority](bug-departures-cost-a-majority.md)
- [bug-dispute-unflagged-while-copied](bug-dispute-unflagged-while-copied.md)
- [bug-edit-held-by-an-unsaved-one](bug-edit-held-by-an-unsaved-one.md)
- [bug-empty-answer-beside-references](bug-empty-answer-beside-references.md)
- [bug-everybody-answers-and-nobody-saves](bug-everybody-answers-and-nobody-saves.md)
- [bug-excluded-name-shown-in-a-stall](bug-excluded-name-shown-in-a-stall.md)
- [bug-export-holds-deleted-posts](bug-export-holds-deleted-posts.md)
- [bug-export-of-long-posts-fails](bug-export-of-long-posts-fails.md)
- [bug-export-prints-terminal-controls](bug-export-prints-terminal-controls.md)
- [bug-export-restored-under-new-key](bug-export-restored-under-new-key.md)
- [bug-export-with-1970-post-not-imported](bug-export-with-1970-post-not-imported.md)
- [bug-false-home-erases-profile](bug-false-home-erases-profile.md)
- [bug-false-home-stops-a-lane](bug-false-home-stops-a-lane.md)
- [bug-far-device-refuses-every-edit](bug-far-device-refuses-every-edit.md)
- [bug-far-restorers-are-not-heeded](bug-far-restorers-are-not-heeded.md)
- [bug-fast-clock-parks-rechecks](bug-fast-clock-parks-rechecks.md)
- [bug-feeds-of-other-sizes-starve-one](bug-feeds-of-other-sizes-starve-one.md)
- [bug-feeds-starve-in-silence](bug-feeds-starve-in-silence.md)
- [bug-flagged-answers-show-replaced-records](bug-flagged-answers-show-replaced-records.md)
- [bug-flagged-people-end-at-400](bug-flagged-people-end-at-400.md)
- [bug-fold-panics-among-many-hot-words](bug-fold-panics-among-many-hot-words.md)
- [bug-follows-lose-results](bug-follows-lose-results.md)
- [bug-fourth-contact-flags-hot-tags](bug-fourth-contact-flags-hot-tags.md)
- [bug-fourth-page-slows-long-lists](bug-fourth-page-slows-long-lists.md)
- [bug-full-members-flag-searches](bug-full-members-flag-searches.md)
- [bug-full-peer-never-stops](bug-full-peer-never-stops.md)
- [bug-full-replica-stops-deletes](bug-full-replica-stops-deletes.md)
- [bug-full-then-frozen-disk-hangs-status](bug-full-then-frozen-disk-hangs-status.md)
- [bug-gate-admits-nothing-after-many-faults](bug-gate-admits-nothing-after-many-faults.md)
- [bug-gateway-answers-writes-late](bug-gateway-answers-writes-late.md)
- [bug-gateway-caller-starves-searches](bug-gateway-caller-starves-searches.md)
- [bug-gateway-caller-starves-writes](bug-gateway-caller-starves-writes.md)
- [bug-gateway-disk-fills-for-good](bug-gateway-disk-fills-for-good.md)
- [bug-gateway-refuses-accepted-post](bug-gateway-refuses-accepted-post.md)
- [bug-gateway-walls-in-its-founder](bug-gateway-walls-in-its-founder.md)
- [bug-guarded-post-answered-after-ten-seconds](bug-guarded-post-answered-after-ten-seconds.md)
- [bug-guarded-post-hangs-in-a-stall](bug-guarded-post-hangs-in-a-stall.md)
- [bug-half-resign-and-flags-stay](bug-half-resign-and-flags-stay.md)
- [bug-hashtag-span-finds-nothing](bug-hashtag-span-finds-nothing.md)
- [bug-heavy-loss-passes-for-a-thin-link](bug-heavy-loss-passes-for-a-thin-link.md)
- [bug-held-edit-undoes-later-one](bug-held-edit-undoes-later-one.md)
- [bug-held-part-relists-withdrawn-keys](bug-held-part-relists-withdrawn-keys.md)
- [bug-held-posts-lock-caller-out](bug-held-posts-lock-caller-out.md)
- [bug-hex-name-exports-nothing](bug-hex-name-exports-nothing.md)
- [bug-horizon-hides-a-post](bug-horizon-hides-a-post.md)
- [bug-hostile-gateway-drops-writes](bug-hostile-gateway-drops-writes.md)
- [bug-idle-connections-hang-gateway](bug-idle-connections-hang-gateway.md)
- [bug-import-advice-publishes-private-instagram](bug-import-advice-publishes-private-instagram.md)
- [bug-import-doubles-edited-meta-posts](bug-import-doubles-edited-meta-posts.md)
- [bug-import-doubles-unmarked-edits](bug-import-doubles-unmarked-edits.md)
- [bug-import-drops-quotes-and-attached-text](bug-import-drops-quotes-and-attached-text.md)
- [bug-import-ignores-bluesky-signed-in-label](bug-import-ignores-bluesky-signed-in-label.md)
- [bug-import-in-minutes-revives-deleted](bug-import-in-minutes-revives-deleted.md)
- [bug-import-loses-restarted-peer](bug-import-loses-restarted-peer.md)
- [bug-import-passes-over-instagram-files](bug-import-passes-over-instagram-files.md)
- [bug-import-publishes-row-marked-private](bug-import-publishes-row-marked-private.md)
- [bug-invitation-after-a-time-refused](bug-invitation-after-a-time-refused.md)
- [bug-invitation-fails-on-one-old-peer](bug-invitation-fails-on-one-old-peer.md)
- [bug-invitations-never-expire](bug-invitations-never-expire.md)
- [bug-ipv6-places-are-cheap](bug-ipv6-places-are-cheap.md)
- [bug-joined-header-publishes-blank-row](bug-joined-header-publishes-blank-row.md)
- [bug-key-purge-never-starts-on-a-slow-link](bug-key-purge-never-starts-on-a-slow-link.md)
- [bug-key-purge-spares-last-post](bug-key-purge-spares-last-post.md)
- [bug-lan-device-fills-memory](bug-lan-device-fills-memory.md)
- [bug-lane-remembers-lost-handover](bug-lane-remembers-lost-handover.md)
- [bug-late-replies-backdate-posts](bug-late-replies-backdate-posts.md)
- [bug-late-reply-takes-the-focus](bug-late-reply-takes-the-focus.md)
- [bug-late-terms-leave-with-their-holders](bug-late-terms-leave-with-their-holders.md)
- [bug-late-terms-unflagged](bug-late-terms-unflagged.md)
- [bug-latest-edit-held-after-restart](bug-latest-edit-held-after-restart.md)
- [bug-list-emptied-while-new-part-is-held](bug-list-emptied-while-new-part-is-held.md)
- [bug-live-hot-misses-late-post](bug-live-hot-misses-late-post.md)
- [bug-live-search-never-catches-up-on-a-thin-link](bug-live-search-never-catches-up-on-a-thin-link.md)
- [bug-live-search-stalls-behind-nginx](bug-live-search-stalls-behind-nginx.md)
- [bug-live-to-me-keeps-old-key](bug-live-to-me-keeps-old-key.md)
- [bug-lone-handover-dropped](bug-lone-handover-dropped.md)
- [bug-lone-peer-never-stops](bug-lone-peer-never-stops.md)
- [bug-long-chain-stops-writes](bug-long-chain-stops-writes.md)
- [bug-long-list-unhides-kept-keys](bug-long-list-unhides-kept-keys.md)
- [bug-long-s-passes-for-as](bug-long-s-passes-for-as.md)
- [bug-lookup-of-holders-deafens-a-read](bug-lookup-of-holders-deafens-a-read.md)
- [bug-lost-delete-is-not-sent-again](bug-lost-delete-is-not-sent-again.md)
- [bug-lost-post-flagged-for-a-day](bug-lost-post-flagged-for-a-day.md)
- [bug-lost-post-is-not-published-again](bug-lost-post-is-not-published-again.md)
- [bug-lost-reply-says-wrong-token](bug-lost-reply-says-wrong-token.md)
- [bug-made-up-member-draws-pages](bug-made-up-member-draws-pages.md)
- [bug-made-up-vote-evicts-honest-members](bug-made-up-vote-evicts-honest-members.md)
- [bug-mapped-homes-never-restart](bug-mapped-homes-never-restart.md)
- [bug-mapped-port-outlives-its-router](bug-mapped-port-outlives-its-router.md)
- [bug-max-disk-never-says-full](bug-max-disk-never-says-full.md)
- [bug-missed-pings-escape-a-ban](bug-missed-pings-escape-a-ban.md)
- [bug-module-blames-honest-gateway](bug-module-blames-honest-gateway.md)
- [bug-module-drops-from-name](bug-module-drops-from-name.md)
- [bug-module-drops-people-by-zero-width-space](bug-module-drops-people-by-zero-width-space.md)
- [bug-module-drops-true-posts-of-usernames](bug-module-drops-true-posts-of-usernames.md)
- [bug-module-signs-backdated-profile](bug-module-signs-backdated-profile.md)
- [bug-module-takes-parts-of-words](bug-module-takes-parts-of-words.md)
- [bug-module-takes-usernames-on-trust](bug-module-takes-usernames-on-trust.md)
- [bug-most-voters-lost-stop-writes](bug-most-voters-lost-stop-writes.md)
- [bug-mute-list-wiped-by-new-device](bug-mute-list-wiped-by-new-device.md)
- [bug-muted-spam-empties-trending](bug-muted-spam-empties-trending.md)
- [bug-named-stranger-fills-page](bug-named-stranger-fills-page.md)
- [bug-nat64-unused-beside-link-local-ipv4](bug-nat64-unused-beside-link-local-ipv4.md)
- [bug-natpmp-lifetime-ignored](bug-natpmp-lifetime-ignored.md)
- [bug-new-standbys-flag-two-stalls](bug-new-standbys-flag-two-stalls.md)
- [bug-newest-deletes-other-services-post](bug-newest-deletes-other-services-post.md)
- [bug-next-edit-drops-sent-edit](bug-next-edit-drops-sent-edit.md)
- [bug-nginx-example-hides-the-host](bug-nginx-example-hides-the-host.md)
- [bug-no-look-after-a-day](bug-no-look-after-a-day.md)
- [bug-null-as-purges-default](bug-null-as-purges-default.md)
- [bug-offline-edit-loses-to-earlier-edit](bug-offline-edit-loses-to-earlier-edit.md)
- [bug-old-cutoffs-stop-purges](bug-old-cutoffs-stop-purges.md)
- [bug-old-permit-keeps-posts-out](bug-old-permit-keeps-posts-out.md)
- [bug-old-unmute-delists-key](bug-old-unmute-delists-key.md)
- [bug-one-death-then-four](bug-one-death-then-four.md)
- [bug-one-liar-shows-a-siblings-old-name](bug-one-liar-shows-a-siblings-old-name.md)
- [bug-one-liars-debt-flags-a-day](bug-one-liars-debt-flags-a-day.md)
- [bug-one-member-bans-honest-peers](bug-one-member-bans-honest-peers.md)
- [bug-one-peer-feigns-a-thin-link](bug-one-peer-feigns-a-thin-link.md)
- [bug-one-post-breaks-module-searches](bug-one-post-breaks-module-searches.md)
- [bug-one-reader-bans-honest-replica](bug-one-reader-bans-honest-replica.md)
- [bug-one-replica-excuses-delete](bug-one-replica-excuses-delete.md)
- [bug-online-post-held-after-a-short-stall](bug-online-post-held-after-a-short-stall.md)
- [bug-online-post-held-for-an-old-purge](bug-online-post-held-for-an-old-purge.md)
- [bug-overtaken-edit-is-lost](bug-overtaken-edit-is-lost.md)
- [bug-page-back-shows-old-list](bug-page-back-shows-old-list.md)
- [bug-page-keeps-stale-lists](bug-page-keeps-stale-lists.md)
- [bug-page-key-purge-spares-last-post](bug-page-key-purge-spares-last-post.md)
- [bug-page-misreports-sends](bug-page-misreports-sends.md)
- [bug-page-mixes-drafts](bug-page-mixes-drafts.md)
- [bug-page-publishes-unseen-mutes](bug-page-publishes-unseen-mutes.md)
- [bug-page-removes-namesake](bug-page-removes-namesake.md)
- [bug-page-resends-cancelled-edit](bug-page-resends-cancelled-edit.md)
- [bug-page-saves-profile-without-held-fields](bug-page-saves-profile-without-held-fields.md)
- [bug-page-try-again-drops-first-page](bug-page-try-again-drops-first-page.md)
- [bug-paging-in-a-rolling-upgrade](bug-paging-in-a-rolling-upgrade.md)
- [bug-paging-spends-the-upload](bug-paging-spends-the-upload.md)
- [bug-pending-change-empties-list](bug-pending-change-empties-list.md)
- [bug-pending-rename-hides-person](bug-pending-rename-hides-person.md)
- [bug-pending-withdrawal-crosses-later-publishing](bug-pending-withdrawal-crosses-later-publishing.md)
- [bug-people-paging-sticks-on-long-bios](bug-people-paging-sticks-on-long-bios.md)
- [bug-person-edited-between-pages](bug-person-edited-between-pages.md)
- [bug-polled-purges-flood-a-thin-link](bug-polled-purges-flood-a-thin-link.md)
- [bug-port-stays-unmapped-after-an-outage](bug-port-stays-unmapped-after-an-outage.md)
- [bug-post-on-absent-replica-outlives-purge](bug-post-on-absent-replica-outlives-purge.md)
- [bug-private-mute-published-while-waiting](bug-private-mute-published-while-waiting.md)
- [bug-profile-edit-never-saved-on-a-slow-link](bug-profile-edit-never-saved-on-a-slow-link.md)
- [bug-profile-twins](bug-profile-twins.md)
- [bug-profile-waits-after-retirement](bug-profile-waits-after-retirement.md)
- [bug-profiles-in-card-shard-stop-author](bug-profiles-in-card-shard-stop-author.md)
- [bug-proxy-merges-gateway-callers](bug-proxy-merges-gateway-callers.md)
- [bug-purge-misses-unrestored-post](bug-purge-misses-unrestored-post.md)
- [bug-purge-never-ends-on-a-thin-link](bug-purge-never-ends-on-a-thin-link.md)
- [bug-purge-on-lone-side-holds-nothing](bug-purge-on-lone-side-holds-nothing.md)
- [bug-purge-until-year-one-deletes-all](bug-purge-until-year-one-deletes-all.md)
- [bug-quiet-peer-keeps-deleted-text](bug-quiet-peer-keeps-deleted-text.md)
- [bug-recheck-mends-into-lost-lane](bug-recheck-mends-into-lost-lane.md)
- [bug-rechecks-miss-shards](bug-rechecks-miss-shards.md)
- [bug-redated-post-loses-its-thread](bug-redated-post-loses-its-thread.md)
- [bug-reformed-set-never-saves](bug-reformed-set-never-saves.md)
- [bug-refounded-network-answers-whole](bug-refounded-network-answers-whole.md)
- [bug-relay-fills-page](bug-relay-fills-page.md)
- [bug-relayed-stream-misses-older-deletes](bug-relayed-stream-misses-older-deletes.md)
- [bug-relayed-stream-stuck-on-thin-link](bug-relayed-stream-stuck-on-thin-link.md)
- [bug-remap-stalls-reads](bug-remap-stalls-reads.md)
- [bug-renamed-default-loses-mutes](bug-renamed-default-loses-mutes.md)
- [bug-repair-skips-folded-range](bug-repair-skips-folded-range.md)
- [bug-repaired-post-misses-its-recall](bug-repaired-post-misses-its-recall.md)
- [bug-repeat-misses-redated-post](bug-repeat-misses-redated-post.md)
- [bug-repeated-delete-saved-in-doubt](bug-repeated-delete-saved-in-doubt.md)
- [bug-replacing-machines-loses-large-range](bug-replacing-machines-loses-large-range.md)
- [bug-replay-after-quick-restart](bug-replay-after-quick-restart.md)
- [bug-replays-depend-on-the-checkout](bug-replays-depend-on-the-checkout.md)
- [bug-reply-to-first-id-unfound](bug-reply-to-first-id-unfound.md)
- [bug-reply-waits-for-held-post](bug-reply-waits-for-held-post.md)
- [bug-restart-forgets-bans](bug-restart-forgets-bans.md)
- [bug-restarted-edit-wipes-saved-edit](bug-restarted-edit-wipes-saved-edit.md)
- [bug-restarted-holders-stop-in-a-cut](bug-restarted-holders-stop-in-a-cut.md)
- [bug-restarted-peers-join-before-copying](bug-restarted-peers-join-before-copying.md)
- [bug-restarted-restorers-leave-flags](bug-restarted-restorers-leave-flags.md)
- [bug-restarts-after-retire-stop-slowly](bug-restarts-after-retire-stop-slowly.md)
- [bug-restore-in-place-unnoticed](bug-restore-in-place-unnoticed.md)
- [bug-restore-leaves-cards](bug-restore-leaves-cards.md)
- [bug-restore-leaves-deletes](bug-restore-leaves-deletes.md)
- [bug-restore-picks-stale-profile](bug-restore-picks-stale-profile.md)
- [bug-restored-cutoff-loses-kept-posts](bug-restored-cutoff-loses-kept-posts.md)
- [bug-restored-peer-cuts-off-all-three](bug-restored-peer-cuts-off-all-three.md)
- [bug-restored-peer-is-banned](bug-restored-peer-is-banned.md)
- [bug-restorer-stops-with-its-posts](bug-restorer-stops-with-its-posts.md)
- [bug-restorers-flag-outlasts-its-day](bug-restorers-flag-outlasts-its-day.md)
- [bug-restorers-silence-ends-the-flag](bug-restorers-silence-ends-the-flag.md)
- [bug-restorers-turned-clients-drop-flags](bug-restorers-turned-clients-drop-flags.md)
- [bug-restoring-flag-has-holes](bug-restoring-flag-has-holes.md)
- [bug-restoring-is-unflagged](bug-restoring-is-unflagged.md)
- [bug-retire-loses-surviving-post](bug-retire-loses-surviving-post.md)
- [bug-retire-never-carries-in-large-network](bug-retire-never-carries-in-large-network.md)
- [bug-retired-majority-posts-vanish](bug-retired-majority-posts-vanish.md)
- [bug-retired-pair-saved-with-newcomers](bug-retired-pair-saved-with-newcomers.md)
- [bug-retired-voters-leave-no-set](bug-retired-voters-leave-no-set.md)
- [bug-retired-witnesses-of-a-crowd](bug-retired-witnesses-of-a-crowd.md)
- [bug-returner-among-two-never-stops](bug-returner-among-two-never-stops.md)
- [bug-router-restarts-cut-network-off](bug-router-restarts-cut-network-off.md)
- [bug-saved-version-goes-back](bug-saved-version-goes-back.md)
- [bug-second-peer-of-a-home-catches-up](bug-second-peer-of-a-home-catches-up.md)
- [bug-seen-rename-hides-person](bug-seen-rename-hides-person.md)
- [bug-shared-authors-counted-again](bug-shared-authors-counted-again.md)
- [bug-short-references-hide-ties](bug-short-references-hide-ties.md)
- [bug-slow-clock-takes-an-expired-invitation](bug-slow-clock-takes-an-expired-invitation.md)
- [bug-slow-disk-answers-posts-late](bug-slow-disk-answers-posts-late.md)
- [bug-slow-disks-set-off-appeals](bug-slow-disks-set-off-appeals.md)
- [bug-slow-link-cannot-withdraw-or-leave](bug-slow-link-cannot-withdraw-or-leave.md)
- [bug-small-mtu-hides-words](bug-small-mtu-hides-words.md)
- [bug-small-refusal-hides-a-full-disk](bug-small-refusal-hides-a-full-disk.md)
- [bug-snapshot-as-fifth-vote](bug-snapshot-as-fifth-vote.md)
- [bug-snapshot-resumes-cancelled-purge](bug-snapshot-resumes-cancelled-purge.md)
- [bug-spaced-deaths-stop-a-range](bug-spaced-deaths-stop-a-range.md)
- [bug-stale-roll-call-hides-post](bug-stale-roll-call-hides-post.md)
- [bug-stale-votes](bug-stale-votes.md)
- [bug-stand-ins-lose-restoring-flag](bug-stand-ins-lose-restoring-flag.md)
- [bug-starved-stream-is-silent](bug-starved-stream-is-silent.md)
- [bug-stopping-most-cuts-off-the-rest](bug-stopping-most-cuts-off-the-rest.md)
- [bug-strangers-visits-starve-searches](bug-strangers-visits-starve-searches.md)
- [bug-stream-drops-late-posts-that-it-reads](bug-stream-drops-late-posts-that-it-reads.md)
- [bug-stream-keeps-first-id](bug-stream-keeps-first-id.md)
- [bug-stream-misses-deletes-of-hidden-authors](bug-stream-misses-deletes-of-hidden-authors.md)
- [bug-swamped-member-calls-itself-unreachable](bug-swamped-member-calls-itself-unreachable.md)
- [bug-thin-link-measured-wrongly](bug-thin-link-measured-wrongly.md)
- [bug-thin-member-floods-and-keeps-its-posts](bug-thin-member-floods-and-keeps-its-posts.md)
- [bug-three-crossing-edits-lose-one](bug-three-crossing-edits-lose-one.md)
- [bug-three-holders-hold-back-news](bug-three-holders-hold-back-news.md)
- [bug-three-liars-empty-a-neighbourhood](bug-three-liars-empty-a-neighbourhood.md)
- [bug-three-liars-feign-a-fold-or-outline](bug-three-liars-feign-a-fold-or-outline.md)
- [bug-three-liars-give-a-whole-answer](bug-three-liars-give-a-whole-answer.md)
- [bug-three-peers-on-one-machine](bug-three-peers-on-one-machine.md)
- [bug-three-returners-flag-a-day](bug-three-returners-flag-a-day.md)
- [bug-throng-stores-late](bug-throng-stores-late.md)
- [bug-to-me-without-identity](bug-to-me-without-identity.md)
- [bug-tombstone-hides-post-in-fold](bug-tombstone-hides-post-in-fold.md)
- [bug-tombstone-travels-without-its-duty](bug-tombstone-travels-without-its-duty.md)
- [bug-tombstones-stop-a-purge-on-a-thin-link](bug-tombstones-stop-a-purge-on-a-thin-link.md)
- [bug-twin-keys-ban-honest-replicas](bug-twin-keys-ban-honest-replicas.md)
- [bug-two-crowds-two-sides](bug-two-crowds-two-sides.md)
- [bug-two-dissenters-and-a-loss](bug-two-dissenters-and-a-loss.md)
- [bug-two-replicas-lose-leases-in-a-storm](bug-two-replicas-lose-leases-in-a-storm.md)
- [bug-two-restorers-flag-nothing](bug-two-restorers-flag-nothing.md)
- [bug-two-ups-share-a-token](bug-two-ups-share-a-token.md)
- [bug-unanswered-edit-wipes-saved-edit](bug-unanswered-edit-wipes-saved-edit.md)
- [bug-undone-edit-is-held](bug-undone-edit-is-held.md)
- [bug-undone-edit-is-published](bug-undone-edit-is-published.md)
- [bug-undrained-rename-shows-old-name](bug-undrained-rename-shows-old-name.md)
- [bug-unknown-delete-pending-after-a-stall](bug-unknown-delete-pending-after-a-stall.md)
- [bug-unmute-undone-by-followed-list](bug-unmute-undone-by-followed-list.md)
- [bug-upgraded-purge-takes-later-posts](bug-upgraded-purge-takes-later-posts.md)
- [bug-upkeep-calls-starve-upkeep-answers](bug-upkeep-calls-starve-upkeep-answers.md)
- [bug-upnp-gives-up-on-lawful-routers](bug-upnp-gives-up-on-lawful-routers.md)
- [bug-upnp-renews-old-lan-address](bug-upnp-renews-old-lan-address.md)
- [bug-withdrawal-misses-pending-parts](bug-withdrawal-misses-pending-parts.md)
- [bug-withdrawn-mutes-stay-public](bug-withdrawn-mutes-stay-public.md)
- [bug-woken-edit-undoes-later-saved-edit](bug-woken-edit-undoes-later-saved-edit.md)
- [bug-write-waits-out-a-freeze](bug-write-waits-out-a-freeze.md)
- [bug-writes-are-done-and-then-refused](bug-writes-are-done-and-then-refused.md)
- [bug-young-twenty-cut-off](bug-young-twenty-cut-off.md)
- [leads](leads.md)
- [many-records-on-poor-links](many-records-on-poor-links.md)
- [tests-put-back](tests-put-back.md)
