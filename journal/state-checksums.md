# Verifying an executor's memory

A flipped state bit used to change results until the next full digest, and for ever if the value was overwritten first or
was outside the digest (derived timers, wake flags, active sets). The check must prove that no tick since the last one read
a corrupt value, for at most 3% of the main job, and at a cost that does not grow with untouched state.

## Options

| Option | Verdict |
|---|---|
| Recompute the digest per commit group | Two multiplications per mix for every field, also untouched or unallocated ones; covers fields only. Not built |
| Hash at the end of a tick and compare at the start of the next | Two scans per tick, and blind while a tick runs. Not built |
| A parity bit per value, checked by every read | Adds to the instruction count of an update, which is what limits it. Not built |
| **A sum of 64-bit words per page, to which each write adds `new - old`** (8498268) | Chosen |

`old` is read from memory, so a flipped value leaves its error in the checksum when it is overwritten. Detection can
therefore wait as long as the caller likes, and one scan covers any number of ticks. Reads set a flag per page of 512
vertices; only flagged pages are scanned. Bit sets are scanned whole, at one bit per vertex. A capture compares the sum of
what it wrote with the checksums as of its start, and omits its last block on a mismatch.

A corrupt value can make model code throw, so the executor verifies before it lets any exception out.

The group number that grouped counters cached per vertex would have needed a checksum too. I removed the cache instead.

## Cost

Microseconds of thread CPU time per shard and tick, with a verification after every fifth tick. All versions ran in one
JVM, each in its own class loader, and executed their ticks in turn on a loaded machine. One run each.

| Workload | Tick | Verification |
|---|--:|--:|
| `endemic`, 5bd9ed4 | 2,304 and 2,260 | |
| `endemic`, 8498268 (without the state of signals) | 2,364 and 2,355 | 22 and 23 |
| `endemic`, b96068a (with incremental counts) | 1,158 | 21 |
| `heavy`, 100 MB shards | 2,028 | 175 |
| About 100 infectious people per shard | 95 | 23 |

At 8498268 the writes cost another 3 to 4%, which I had expected to be 1%: the compiled code reloaded the column's arrays for
every write. `column-cache.md` moved that work into one loop per batch.

Verifying a rarely used column right after its read, while it is still cached, lowered `heavy`'s verification from 131 to
113 and raised its tick from 1,977 to 2,046. It is reverted (b63b19f).
