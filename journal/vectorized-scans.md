# Scans of timers and counts

The timer scan and the wake draws read every vertex, and took 17 and 32 of the 428 CPU ms of an `endemic` tick in release
0.2.0. Both copied native memory to an array, because C2 vectorized only loops over arrays. The goals were 10 and 20 ms;
`remote-edge-visits.md` has the result.

## What C2 vectorizes

JDK 25 on Zen 5, the best of 60 rounds, in ns for 1,024 words in the cache:

| Loop | ns |
|---|--:|
| Comparing timers through `Unsafe`, into an array or into native memory | 752, 671 |
| Copying them, then comparing the array | 80 + 111 |
| Comparing them through a `MemorySegment` | 93 |
| The same with the multiplication that gathers the bits | 160 |
| Comparing draws with counts in an array, or in a segment | 162, 168 |
| Hashing, with the high byte shifted into a word, or stored in a `byte[]` | 157, 153 |

So a loop over a segment is vectorized, and so is one that narrows a `long` to a byte. Each scan now reads its column through
a segment and stores one byte of results per word. Page checksums are summed through a segment too. The Vector API was not tried again.

## Other changes

None was timed by itself; the figures are shares of profiles.

- Joining the results by unaligned loads instead of narrowing them: 2.2% against 0.9%. Not kept.
- The draws omit the hash's last step, which does not change its high bits. Their share did not fall.
- Early work no longer checks the candidates of the vectorized draws exactly, since the tick does so anyway. That was 0.8% of
  `endemic` and 1.9% with imported ids; the tick checks about a sixth more candidates.

What remains is the hash of every id, at 3% of a tick, and the timer column's cache misses, at 2%, which the updates would
otherwise have.

## Very sparse ticks

With 0.1% of the people cycling through the disease, a tick takes 0.99 of the version before. Verification is still 22% of it,
and half of that is the cache misses of the scattered signal counts.
