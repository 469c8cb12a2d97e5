# Climbing to full size

Each run on several machines has its question here, written before it began. A size is tried only once the one below it has passed.

## 20,000 peers on four machines of 8 cores

**Questions.** Does the clock that follows the load stay valid across real machines, in every stage? Do reads that contacts start keep their gain where tables are sparse and words have relays? Which causes make posts slow at this size?
