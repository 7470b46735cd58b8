# The cost of an update

At 5bd9ed4, updates with their prefetches, timers and digest took about 31% of an `endemic` tick: some 8,500 updates per
shard at 600 instructions each.

## Method

All versions ran in one JVM, each in its own class loader, and executed their ticks in turn on one thread: 16 `regional`
shards of 195,000 people, 100 or 200 ticks after 300. The machine was loaded. Two copies of one version differ by up to 2%.
Digests and output bytes were compared with 5bd9ed4 in every run. Ratios are of the whole tick, to the row's baseline.

## Roofline

An update needs one line of the state column and one of the timer column. At this density both are cheaper to stream: with
16-bit timers that is 9,000 lines, or 45 us at 5 ns. A hand-written update has about 60 instructions and half a mispredicted
branch, or 8 ns, which adds 70 us; digest terms add 12 us. That is 130 us per shard. The engine went from about 620 to about
400 us at a load where the release's tick takes 2,000 us. The rest is the model's generality: about 300 instructions per
update in a flat profile, a third of them dependent loads of per-state tables.

## Each change by itself

| Change | Commit | Ratio |
|---|---|--:|
| Columns at the smallest width, branch-free writes, scalar comparison of packed timers | 24c4583 | 1.03 |
| A write-back cache of columns per batch of 256 vertices, with early updates, without forced inlining | 18dd709 | 0.99 |
| Forced inlining of the model into the cloned loop, on top of the cache | 18dd709 | 0.92 (`realistic` 0.98) |
| Prefetch through floating-point registers | b96068a | 0.99 |
| No timer bounds for regions that are scanned whole | b17b5b6 | 0.96 |
| Flat progression tables and exact entries in the dwell guide | abc26a8, reverted | 1.00 |
| A page's checksum in a register during write-back | Not committed | 1.01 |
| No calls or short loops in the exact wake draws | 6f54e72 | 0.98 |
| Hand-unrolled combination of 16-bit timer matches | Not committed | 1.00 |
| Batches of 136 or 512 vertices instead of 256 | Not committed | 1.02, 1.00 |
| Write-back of changed values only, when a vaccination wakes everyone | 732f0e8 | 0.96 |

The cache and the inlining need each other. With direct access and forced inlining, updates fell from 23% to 18% of the
profile, and the disassembly showed 58 instructions for `setLong` and 95 for `setTimer`, mostly reloads of the column's
fields. Through the cache they have about 18 and 25, and the inlined loop was 12% of the profile, but loading and writing
back add 7%.

C2 compiles a model's methods before the loop, and then refuses to inline them because their code is large. Raising
`InlineSmallCode` inlined `update` but not its callee. The engine now adds a compiler directive at run time, which names the
model's package and so also serves jars. Forced inlining still stops at C2's node limit, as it does for `realistic`. A
directive that kept the phases of a tick apart did not lower C2's time (5.5 s without, 6.0 s with), and is not used.

A tick in which a vaccination wakes everyone and changes almost nothing was 1.35 times slower than at 5bd9ed4. Loading
and writing back the cache are 12% of it, and the model's vaccination code, which has gained features, grew from 21% to 38%.
 Finding the changed values with `Arrays.mismatch` and loading consecutive vertices
without their indexes gave 0.99, and were not kept at first. Most such updates are now skipped (`deferred-trigger-wakes.md`).

## Output

Rows are now buffered as words and encoded once, with a branch-free varint; a shard's tick of `realistic`
allocates 145 KB instead of 594. Looking up a vertex's counter group once per update instead of once per addition
lowered that loop from 3.0% to 1.6% of `realistic`.

## Ids that are not consecutive

Wake draws were vectorized only for consecutive ids. On 32 imported shards with random 63-bit ids, relative to 5bd9ed4:

| Change | Commit | Ratio |
|---|---|--:|
| Scalar draws for each waking recipient | b39d765 | 0.98 |
| Vectorized draws for everyone | b96068a | 0.90 |
| Their high bytes computed 8 ticks ahead, and ids prefetched for the exact draw | e2cb384 | 0.77 |

Reading every id is 24,000 lines per shard and tick; the cached bytes make it 9,000, for 8 bytes per person.

## Wrong guesses

- That dwell draws and logarithms mattered. The dwell was already a table lookup, at 2% of a tick.
- That a branch-free write through the aligned word would be short. The arithmetic was; finding its operands was not.
- That comparing four timers per word in scalar code would beat copying them for a vectorized loop. It took as long.

## Workloads that had become slower

Each change against the version before it, in one run unless several are listed. `hub` has 1.5 million people in 64 shards,
`dense` 4 shards and the others 8. The sparse workload has 0.1% of the people cycling through the disease.

| Change | Kept | Ratio |
|---|---|--:|
| A masked tail instead of a loop in a gathered row (6e88dfc) | Yes | `hub` 0.95, `dense` 0.98 |
| Consecutive elements of any column, payloads included, read without indexes or prefetch | Yes | `hub` 0.96, `dense` 0.98 |
| A branch-free partition of a hub's fan-in | Not committed | `hub` 1.00 |
| Sparse wake draws list the recorded targets instead of testing 64 counts per word (1cc40a7) | Yes | Sparse 0.82, 0.92, 0.93 |
| A prefetch of those targets' counts | Yes | Sparse 1.01, 0.96 |
| Rebuilding the targets when half are stale, instead of three quarters | Not committed | Sparse 0.99 |

Relative to 5bd9ed4, `hub` is now at 0.94, 0.93 and 0.94, `dense` at 0.97, 1.00 and 0.97, and the sparse workload at 0.95,
0.98 and 0.96. A verification after every fifth tick adds 0.02 to 0.03 to `hub`, and 0.27 to 0.29 to the sparse workload,
which therefore remains slower in total. Bit sets, pages of columns and signal counts have about a third of that each.

## `realistic`

The profile is flat: 24% for pulling signals, 24% for adding and removing wake levels, and 30% for updates.

| Change | Kept | Ratio |
|---|---|--:|
| Keys of wake levels unpacked four at a time into 16-bit lanes | Yes | 0.99; that function fell from 6.6% to 5.1% |
| A wake scale for a stratified susceptibility too, so that fewer candidates pull | Yes | 0.97, 0.96, measured together with the consecutive reads |
| The scale evaluated once, as a minimum sum of units, and candidates sorted by merging | Yes | 0.96 |
| Forced inlining into the cloned edge loop | Not committed | 0.99, also for weighted `endemic` |

Together they take it to 0.64, 0.64 and 0.65 of 5bd9ed4, against a target of 0.30. I had expected 4% from the keys, and more
from the inlining, since the edge function was compiled apart from its loop.
