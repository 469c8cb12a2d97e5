# Climbing to full size

Each run on several machines has its question here, written before it began. A size is tried only once the one below it has passed.

## 20,000 peers on four machines of 8 cores

**Questions.** Does the clock that follows the load stay valid across real machines, in every stage? Do reads that contacts start keep their gain where tables are sparse and words have relays? Which causes make posts slow at this size?

    murmur-lab run storm --peers 20000 --seed 9001 --slow auto --for 45s --posts posts.jsonl.gz --hosts ... \
        --set data=20 --set disks=memory --set warmup=30s --set settle=45s --set audit-posts=100 --set audit-searches=10

**Answers,** at 86c3a8f2. It was valid in every stage, slowed 4.0 times in the traffic, and took 8 minutes and under 5 core-hours. All promises were kept.
Searches took 151 / 368 ms and 42 kB, with 0.11% flagged and no silent gap. Posts took 678 ms at the median and 6.4 s at the p95, and 184 kB.

## 100,000 peers, with the hashtag at its absolute rate

**Questions.** The last such run, at 4aacf34, had a p99 of 1,250 ms and a third of its posts over 2 s, and its audit was starved. Are the promises kept in a valid run?
What fails first at 12,000 searches a second for one tag, which no smaller network can carry? Why did 43% of the late shards name no replica?
