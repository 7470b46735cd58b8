# The sending side of a tick

Broadcast calls, wake flags, boundary entries, encoding and local edge visits took 142 of the 428 CPU ms of an `endemic`
tick in 0.2.0. The goal was 76, with the same bytes. **It is missed: these phases now take 0.86 to 1.00 of the release's
time.** What did shrink is the part that waits for the inbox.

## Design

- A model that works by column calls for every updated vertex. `CallList` compares a block with the current set without a
  branch and lists only the changes, for wake flags and broadcasts alike. If blocks overlap, a bitmap of the listed
  vertices keeps the later call, and a sort restores the order.
- A selection of calls is a 32-bit truth table on their flags, so one loop serves starts, stops and removals.
- Early updates keep encoded sections instead of boundary entries. The tick uses them unless a later update changes a
  broadcast. After such a change the next preparation is skipped, so a model that always changes late loads its entries
  once.
- Each boundary entry is copied with a tag that has its sender's weight and the index of its payload.

## Result

70517241 against 8c1ccae: 12.5 million people in 64 shards, CPU ms per tick in these phases, from profiles. The machine
was loaded and one build varied by 50% between runs, so both JVMs ran at the same time on the same three cores. The digests
are equal.

| Workload | Release | New | Of that, after the inbox: release; new |
|---|---|---|---|
| `endemic` | 47.8, 38.2, 31.0 | 41.2, 33.0, 31.0 | 8.8, 7.2, 6.3; 4.3, 3.4, 2.8 |
| `realistic`, with its wake levels | 95.4 | 87.2 | 18.7; 9.4 |
| `dense` | 1,347 | 1,339 | 322; 313 |
| `hub` | 45.2, 40.0 | 39.4, 42.6 | 17.0, 15.7; 16.1, 16.1 |

The new figures include about twice as many calls. The whole tick of `dense` took 0.98 and 1.02 of the release's, and that
of `hub` **1.18, 1.01 and 1.08**, with the other changes of that time. Its calls and its encoding are no slower; I did not
find the cause.

## Each change by itself

One pair of runs per figure, in ms of a tick of 70 to 110 ms. Differences below 0.5 are noise.

| Commit | Change | Phase | Before | After |
|---|---|---|--:|--:|
| 40c7b9d | Filtered calls and prepared sections (shares of separate profiles) | Finishing and encoding | 7.0% | 3.3% |
| The same | | Preparing | 8.1% | 10.3% |
| a91a619 | A filter that resolves its calls, without bounds checks | Calls | 3.2 | 2.4 |
| The same | Tags, one bounds check per batch, unchecked stores of gaps | Preparing | 10.8 | 10.6 |
| ee1dc17 | One load per two cache lines of a row | Locating rows | 6.0 | 4.9 |

## Roofline

Per changing sender, a tick visits about 33 local edges and 2.2 boundary entries, and issues about four loads that miss.

- **Increments.** The same instructions in C (load, mask, add the base, load a byte, add, store, or) take 0.9 to 1.5 ns on
  this machine, as in Java. The 0.5 to 0.7 ns of earlier probes need `add byte [memory]`, which C2 did not emit, and no
  overflow check. So 33 million increments at 50 million people cost at least 30 ms, and the engine takes 40 to 50.
- **Misses.** A prefetching load costs 6 to 8 ns whether it spans one line or two. The vertex records, twice, the boundary
  entries and the rows take about 8% of the release's tick, or 35 ms.

These two already nearly fill the budget of 76 ms.

## Rejected

| Option | Result |
|---|---|
| Rows as a flat list of chunks of 8 targets, with packed remainders (2639d97) | The loop takes 1.05 instead of 1.45 ns per edge, but the list costs 0.34. Local delivery in the engine: 0.95, 0.92, 1.00, 0.96 and 1.00 |
| Copying the rows to a flat array first | 0.8 to 1.1 ns per edge for the copy, and 1.0 for the loop |
| Adding with a 32-bit read-modify-write at the byte's address | 0.95 instead of 1.14 ns, but an overflow silently changes the next count |
| Counts in a `byte[]`, for its addressing mode | 1.12 instead of 0.92 ns |
| Batches of 64, 96 or 128 rows | No gain; a batch's last misses overlap with nothing |
| Prefetching the set's words before filtering a block | 2.4 and 2.9 ms against 2.4 and 2.8 |

Estimated, not built:

- **One visit per sender**, which adds into a second count array that is merged after the tick's reads. It saves about 3.7%
  of the release's tick, and clearing and merging 195 KB per shard costs about 1.8%. It serves only types without weights.
- **Keeping the located rows** from the first visit saves 2.2%, and carrying them through the lists costs about 1%.
- **Pending bit sets** instead of lists: a scan of the set costs 1% per listing, as much as the filter.

## Wrong guesses

- That the loop per row was slow because of its mispredicted exit. My first microbenchmark showed a gain of 40% from
  chunks, because it did not prefetch the padding of the counts, which only the old loop's surplus additions touch.
- That fewer instructions per target are always faster. With each target loaded just before its addition, the loop took
  twice as long in some JVMs, and never with the loads first. I suspect the memory dependence predictor.
- That copying and scanning the calls was a large part. It was about 3% of the tick, and the filter for the additional
  calls took much of that back.
