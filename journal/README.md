# The journal

Each entry tells how one decision was made: the problem, the options with their numbers, and what failed. Its figures and tests are those of its day. [The manual](../docs/design/architecture.md) describes the product as it is.

[decisions/](decisions) has the designs in use, [replaced/](replaced) those that went, and [measurements/](measurements) the runs. An entry's design is still in use unless the index, and the entry's first line, say what replaced it. For the main ideas, read
[what-a-posting-holds](decisions/what-a-posting-holds.md), [routing](decisions/routing.md), [replica-sets](decisions/replica-sets.md), [admission](decisions/admission.md), [hot-terms](decisions/hot-terms.md) and [climbing-to-full-size](measurements/climbing-to-full-size.md).
Before choosing what to speed up, read [where-the-time-goes](measurements/where-the-time-goes.md), and make its table anew after each big change. [shortening-the-tail](measurements/shortening-the-tail.md) has what has been gained since its last.

## Searching

- [what-a-posting-holds](decisions/what-a-posting-holds.md): why a shard holds whole posts. *Partly replaced* by [unmarked-pages](decisions/unmarked-pages.md): marks for every tombstone.
- [reads-ahead](decisions/reads-ahead.md): how a search came to cross the reader's link only twice.
- [read-path](decisions/read-path.md): a read as a pure function, and what each hedge gains. *Partly replaced* by [reads-ahead](decisions/reads-ahead.md): forwarding.
- [hedging](decisions/hedging.md): the rarest term or all; fixed or learned delays. *Partly replaced* by [reads-ahead](decisions/reads-ahead.md): forwarding.
- [wide-rivals](decisions/wide-rivals.md): three rules for a second term with lanes, none kept.
- [fewer-rounds](decisions/fewer-rounds.md): the least rounds of a search for several terms, and what took more.
- [rare-words](decisions/rare-words.md): what the slowest reads of one shard wait for.
- [map-of-heavy-terms](decisions/map-of-heavy-terms.md): how a reader knows its rarest term, and its lanes.
- [sieves](decisions/sieves.md): filtering a large shard.
- [terms](decisions/terms.md): what a word is in every script.
- [spellings-without-new-terms](decisions/spellings-without-new-terms.md): other spellings, links and mentions, with nothing to migrate.
- [loose-search](decisions/loose-search.md): a word's other forms, with no change to the index.
- [typos](decisions/typos.md): corrections and completions from the other words' posts.
- [follows](decisions/follows.md): timelines, and telling a person from their copies.
- [people](decisions/people.md): finding people by any of their names.
- [unmarked-people](decisions/unmarked-people.md): pages of people that mark nothing.
- [slow-links-search](decisions/slow-links-search.md): searches among phones.
- [live-searches-by-arrival](decisions/live-searches-by-arrival.md): streams that follow logs of changes, and not dates.
- [resting-live-searches](decisions/resting-live-searches.md): live searches that cost nothing without news.

Also: [tail-at-full-size](measurements/tail-at-full-size.md), [people-ignored-their-letters](measurements/people-ignored-their-letters.md), [side-queries-starve-the-tree](decisions/side-queries-starve-the-tree.md), [unmarked-pages](decisions/unmarked-pages.md), [listing-across-shards](decisions/listing-across-shards.md), [many-authors](decisions/many-authors.md), [ties](decisions/ties.md), [labels](decisions/labels.md), [late-terms](decisions/late-terms.md), [fetch-by-id](decisions/fetch-by-id.md), [finding-more](decisions/finding-more.md), [shedding](decisions/shedding.md), [live-search](decisions/live-search.md).
Measurements of earlier code: [tail](measurements/tail.md), [cheaper-searches](measurements/cheaper-searches.md).

## Hot terms and load

- [hot-terms](decisions/hot-terms.md): hand-overs, lanes and relays, and three collapses on the way. *Partly replaced* by [notices](decisions/notices.md) and [signed-pages](decisions/signed-pages.md): how contacts learn of heat, and quorums of relays.
- [notices](decisions/notices.md): telling a term's contacts that it is hot.
- [signed-pages](decisions/signed-pages.md): pages that no relay need be believed for.
- [hot-pages-without-votes](decisions/hot-pages-without-votes.md): a hot page while three holders are away, and in a flare's first seconds.
- [onset-of-a-flare](decisions/onset-of-a-flare.md): a flare's first page leaves before its crowd has filled the holders' links.
- [reads-of-many-lanes](decisions/reads-of-many-lanes.md): what a page of 64 lanes costs, and how a cold tree of relays makes one in time.
- [shard-size](decisions/shard-size.md): how large a shard and how busy a lane should be.
- [lanes-that-last](decisions/lanes-that-last.md): a width for each epoch, at places that anyone can compute. *Partly replaced* by [posts-of-busy-words](decisions/posts-of-busy-words.md): more lanes under shortage.
- [reading-beside-lanes](decisions/reading-beside-lanes.md): which reads a search of a term with lanes can spare.
- [folding-lanes](replaced/folding-lanes.md): what becomes of lanes that fall silent. *Replaced* by [lanes-that-last](decisions/lanes-that-last.md).
- [scheduler](decisions/scheduler.md): one owner for the upload, and why queues lost.
- [busy-holders](decisions/busy-holders.md): the work that a busy or waking holder leaves to others.
- [congestion](decisions/congestion.md): one measure of shortage, and a pace for writers.
- [shedding-together](decisions/shedding-together.md): recovering from a deep queue.
- [swamped-sets](decisions/swamped-sets.md): whom a word's holders serve when they cannot serve all, and with how few bytes.
- [overload](decisions/overload.md): the first ways of living within the budget. *Partly replaced* by [scheduler](decisions/scheduler.md): the buckets and their levels.

Also: [relays-in-one-round-trip](decisions/relays-in-one-round-trip.md).

## Publishing

- [admission](decisions/admission.md): counting a rate that no shard can see.
- [publishing](decisions/publishing.md): a publish in three round trips. *Partly replaced* by [admission](decisions/admission.md): the offer that went ahead.
- [publishing-as-steps](decisions/publishing-as-steps.md): a write as a pure sequence of steps.
- [carriers](decisions/carriers.md): a member writes for a peer that is short of upload. Two round trips for all were [built and removed](replaced/intents.md).
- [ids-never-change](decisions/ids-never-change.md): why a post with a wrong date is held, and not signed anew.
- [editing-a-post](decisions/editing-a-post.md): a later version under the same id, and how its old words lose it.
- [finished-tombstones](decisions/finished-tombstones.md): evidence that a delete is saved.
- [profiles-by-fields](decisions/profiles-by-fields.md): profiles that merge without clocks.
- [sets-of-keys](decisions/sets-of-keys.md): lists of mutes as observed-remove sets.
- [pending-writes](decisions/pending-writes.md): why a write is refused at once or never.
- [strays](decisions/strays.md): deleting what an author's shard has lost, by asking every range.
- [purges-by-epochs](decisions/purges-by-epochs.md): purges that any holder can apply.
- [posts-that-fit-a-burst](decisions/posts-that-fit-a-burst.md): what the median post still waited for.
- [posts-of-busy-words](decisions/posts-of-busy-words.md): a backlog that fed on withheld acknowledgements, and fewer lanes.
- [limits](measurements/limits.md): where load, long lists and odd traffic break the network.
- [posts-at-full-size](measurements/posts-at-full-size.md): why posts were slow on 100,000 peers.

Also: [pending-parts-at-upgrade](decisions/pending-parts-at-upgrade.md), [many-records-on-poor-links](decisions/many-records-on-poor-links.md), [quicker-posts](decisions/quicker-posts.md), [app-keys](decisions/app-keys.md).
Measurements of earlier code: [post-cost](measurements/post-cost.md).

## Replicas and cuts

- [replica-sets](decisions/replica-sets.md): leases in place of consensus. *Partly replaced* by [voters](decisions/voters.md): sets whose only voters are their five replicas.
- [voters](decisions/voters.md): why nine members vote where five store.
- [majorities](decisions/majorities.md): why only a majority goes on.
- [cuts](decisions/cuts.md): no wrong answer through a sequence of cuts. *Partly replaced* by [majorities](decisions/majorities.md): the shares of 72% and 40%, and two sides that both save.
- [worst-baseline](decisions/worst-baseline.md): judging a census by the worst case. *Partly replaced* by [majorities](decisions/majorities.md): the shares of 72% and 40%.
- [standing](decisions/standing.md): the first census. *Partly replaced* by [cuts](decisions/cuts.md): all but the sampling.
- [dated-gaps](decisions/dated-gaps.md): a lasting mark, with a date, for a range that may lack posts.
- [fences](decisions/fences.md): going on after a mass loss. [Electors](decisions/electors.md) and [rosters](decisions/rosters.md) were weighed for that.
- [copying-from-returners](decisions/copying-from-returners.md): how a side that went on alone is merged.
- [old-disks](decisions/old-disks.md): telling three old disks from three restarts.
- [repair](decisions/repair.md): what repair sends, and in what order.
- [standbys](decisions/standbys.md): warm copies, or copies on demand.

Also: [what-cannot-be-fixed](decisions/what-cannot-be-fixed.md), [mark-by-inode](decisions/mark-by-inode.md), [failing-a-stop](decisions/failing-a-stop.md), [quorum-of-two-machines](decisions/quorum-of-two-machines.md), [moved-or-restored](decisions/moved-or-restored.md), [snapshots-nobody-can-notice](decisions/snapshots-nobody-can-notice.md), [second-network](decisions/second-network.md), [restoring](decisions/restoring.md), [census-cost](decisions/census-cost.md), [blackouts](decisions/blackouts.md), [nights](decisions/nights.md), [slow-disks](decisions/slow-disks.md), [rare-stalls](decisions/rare-stalls.md).

## Hostile peers

- [lying-contacts](decisions/lying-contacts.md): two lying contacts, and three hostile replicas. *Partly replaced* by [bug-two-lying-contacts](bugs/hostile-peers/two-lying-contacts.md) and [signed-pages](decisions/signed-pages.md): two contacts' word for a replica, and checks of disputed relays.
- [hearing-holders](decisions/hearing-holders.md): how long a read waits for an honest holder, and what that costs.
- [four-votes](decisions/four-votes.md): the same for hot pages.
- [false-routes](decisions/false-routes.md): a post that was saved on five strangers.
- [serving](decisions/serving.md): replicas that will not serve.
- [seals](decisions/seals.md): why three replicas sign a hand-over.
- [countersignatures](decisions/countersignatures.md): how a reader tells an inventor from an honest holder beside four liars.
- [hostile-voters](decisions/hostile-voters.md): why ranges among liars stopped saving, and the votes that count now.
- [mixes-of-liars](decisions/mixes-of-liars.md): what different liars achieve together.

Also: [no-read-backs](decisions/no-read-backs.md), [false-accusers](decisions/false-accusers.md), [local-refutations](decisions/local-refutations.md).

## Routing, transport and disk

- [routing](decisions/routing.md): routing in one hop.
- [naps-from-sums](decisions/naps-from-sums.md): keeping large tables current cheaply.
- [transport](decisions/transport.md): datagrams with no handshake, and not QUIC.
- [kept-secrets](decisions/kept-secrets.md): fewer key agreements.
- [pacing-by-the-link](decisions/pacing-by-the-link.md): sending no faster than a home link carries.
- [measuring-the-uplink](decisions/measuring-the-uplink.md): how a storing peer finds that its link is too thin, and leaves.
- [reachability](decisions/reachability.md): testing whether strangers get through.
- [storage](decisions/storage.md): which store, and the log in front of it.
- [migration-barrier](decisions/migration-barrier.md): flagging words until old posts have their newer terms.
- [summaries](decisions/summaries.md): how replicas compare sets.

Also: [links-that-change](decisions/links-that-change.md), [addresses-that-change](decisions/addresses-that-change.md), [homes-and-idle-phones](decisions/homes-and-idle-phones.md), [closed-networks](decisions/closed-networks.md), [wire-fields](decisions/wire-fields.md).
[what-could-go](measurements/what-could-go.md) is a search for code and mechanisms to delete.
Measurements of earlier code: [process](measurements/process.md), [cheaper-calls](measurements/cheaper-calls.md), [flat-profile](measurements/flat-profile.md).

## Apps and imports

- [gateways](decisions/gateways.md): serving browsers that cannot be peers.
- [local-api-run-key](decisions/local-api-run-key.md): a local API that gives nothing to whoever takes its port.
- [what-a-gateway-keeps](decisions/what-a-gateway-keeps.md): less trust in a gateway, and less state in it.
- [the-page-for-members](decisions/the-page-for-members.md): saved identities, threads, and an outage in one line.
- [recovery-key](decisions/recovery-key.md): moving an identity after a theft. *Not built.*
- [imports](decisions/imports.md): what an import may publish. *Partly replaced* by [bug-import-unknown-fields](bugs/imports/import-unknown-fields.md): the rule for unknown fields.

Also: [exports](decisions/exports.md).

## The lab

- [what-the-fixes-cost](measurements/what-the-fixes-cost.md): storms against the fourth release.
- [against-the-sixth-release](measurements/against-the-sixth-release.md): the same for the fixes since the sixth.
- [climbing-to-full-size](measurements/climbing-to-full-size.md): each run on many machines, with its question and its answer.
- [earlier-figures](replaced/earlier-figures.md): runs that no longer describe the product. *Replaced* by [performance](../docs/verify/performance.md).
- [lab-tail](decisions/lab-tail.md): the slowest searches of a full network, on one machine.
- [causes-of-the-tail](measurements/causes-of-the-tail.md): what those wait for.
- [words-and-people](measurements/words-and-people.md): the same for middling words and for people, with later code.
- [lab-steps](decisions/lab-steps.md): a slowed clock that follows the load.
- [lab-clock](decisions/lab-clock.md): slowing Go's clock. *Partly replaced* by [lab-steps](decisions/lab-steps.md): the fixed factor and the timetable.
- [lab-cold](decisions/lab-cold.md): what a small run hides.
- [lab-devices-and-keys](decisions/lab-devices-and-keys.md): authors who keep their devices, and flooders who work for keys.
- [lab-edits-and-follows](decisions/lab-edits-and-follows.md): checking edits, follows and loose searches in any run.
- [independent-matcher](decisions/independent-matcher.md): checking answers without the peer's code.

Also: [against-the-fifth-release](measurements/against-the-fifth-release.md), [what-the-cures-cost](measurements/what-the-cures-cost.md), [leads](measurements/leads.md), [tests-put-back](measurements/tests-put-back.md), [lab-links](decisions/lab-links.md), [lab-scale](decisions/lab-scale.md), [lab-full-size](decisions/lab-full-size.md), [lab-replay](decisions/lab-replay.md), [tests-that-replay](decisions/tests-that-replay.md), [known-bugs-that-can-fail](decisions/known-bugs-that-can-fail.md), [cut-schedules](decisions/cut-schedules.md).
Measurements of earlier code: [scale](measurements/scale.md), [bugs-found-by-the-lab](measurements/bugs-found-by-the-lab.md).

## Bugs

[bugs/](bugs) has one entry for each bug, in a folder for each area. An entry has the symptom, its cause and what was done.
Most are fixed; [the known issues](../docs/known-issues/README.md) list what is still open.
