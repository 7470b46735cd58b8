# A model that exits or fills the heap

The heap guard of the first sections is superseded by [child processes](#child-processes); its code is in commit 5bd9ed4.

A jar's model ran in the workers' JVMs. One that called `System.exit`, or appended to a static list in every update,
ended a worker. The takeover then moved its shard to the next worker, until no run had workers left.

## Options

| Option | Result |
|---|---|
| A process per run | Not built. Every batch would cross a process boundary, and runs could not share topology or compiled code |
| Fail a run after its shard has ended two workers | Not built. Two workers still die, and all runs on them look equally responsible |
| A security manager | Removed from the JDK |
| Rewrite the jar's classes as they load (`java.lang.classfile`) | Chosen |

Calls and method references to `exit` and `halt` become a call that throws an `Error`.

An `OutOfMemoryError` hits whichever thread allocates next, often the event loop. So a process that executes a jar keeps
a softly referenced reserve of a sixteenth of its heap, at most 128 MiB. The JVM clears it before any thread gets the error.
Each method and loop of the jar that may allocate tests that reference. Once it is cleared, each jar that executes is
measured. It is stopped if what its statics and program retain has grown by an eighth of the heap or a million objects
since `configure`, or if one call allocates another megabyte. A method that calls only the model API and `Math` gets no
test, and built-in models are not rewritten.

`reference` with the example jar on a million people took 4.7, 4.7 and 4.9 s before, and 5.0, 5.2 and 4.9 s after
(alternating, 16 cores; the builds also differ in other changes). About 13,000 classes of Kotlin, Guava, Apache Commons and
other libraries link after the rewrite as they do without it.

## What failed

| Attempt | Failure | Change |
|---|---|---|
| Report it as any other model exception | The run discards its uncommitted ticks and tries again with a new class loader. The heap then filled at ticks 45, 56, 68 and 76, so the fault never counted as recurring, and two of three workers were lost | This fault is permanent |
| Traverse up to a million objects | On a heap of 256 MiB the visited set exceeded the reserve | The bound follows from the reserve |
| Restore the reserve if an eighth of the heap is free | Arrays of 160 kB leave 8% of each G1 region unused, which counts as free. The guard never measured the model, and two workers died | Free space is proved by allocating a second, softly referenced reserve |

The first attempt also showed that a worker with a full heap could fail to halt: its uncaught-exception handler itself
ran out of memory. The likely cause is the first use of a string literal, which is now resolved beforehand.

## Child processes

The guard could not stop a loop, a reflective exit or a leak through a `ThreadLocal`. A looping model with 256 shards also
stopped every other run, since each of its shards held a compute thread for 10 s. So each worker now executes a run's jar in a
child JVM, behind the unchanged `ShardExecutor` interface. Built-in models stay in the worker.

| Question | Options | Choice |
|---|---|---|
| Transport | The child's pipes need a multiplexing thread on each side. Shared memory needs its own wake-ups and a way to notice a dead peer | A Unix socket per concurrent call. The child's thread takes the caller's priority and CPU |
| Graph file | Shared memory gets no huge pages under the default `shmem_enabled=never`, and a mapped file can change | The child copies it, and the worker frees its own copy |
| Threads | Replacing blocked threads of the shared pool is the old mechanism. Unlimited threads behind a semaphore would count waiting as execution time, which placement reads | A jar's run has its own lanes |
| CPU of a loop | A timeout would fail slow, correct models | A call that uses 5 s of CPU gets a nice value 10 higher. With elapsed time, the first rule, a cold JVM on a saturated machine could qualify; takeovers took 12 to 34 s there |
| A crash | Reporting it as a fault of its tick would mark committed ticks as suspect when a standby crashes, and a leak never recurs at one tick | The worker restarts the child, and counts crashes itself |

The alternatives were not built.

### Cost

The epidemic model, built in and as a jar, on 8 shards of 195,000 people, one worker with 2 threads, ticks 1,500 to 3,200, on new
processes, alternating. All digests were equal.

| Machine | | Built in, ms per tick | Jar, ms per tick |
|---|---|---|---|
| Load average 34 to 44 on 32 cores | Elapsed | 10.4, 13.3, 12.2 | 10.7, 12.1, 11.0 |
| | CPU | 21.0, 21.8, 22.3 | 23.6, 23.5, 22.0 |
| Load average 39 to 130; the faster engine of commit 78f15ca, ticks 2,500 to 4,700 | Elapsed | 7.3, 7.7, 9.6 | 9.8, 12.0, 14.6 |
| | CPU | 17.6, 16.5, 18.6 | 22.1, 18.4, 21.0 |

The second series misses the target of 10%: by the medians, a jar takes 19% more CPU and 55% more time. Each call wakes two
threads, which wait for a CPU on an overloaded machine, and these threads were not pinned.
On [32 machines](main-job.md#020-other-workloads) a tick takes 26% longer. The next step is to send a tick, its early work and its verification as one call.

Once a jar's `BlockProgram` received whole blocks and its package was inlined, the same workload was measured on two cores of an otherwise idle
machine, for ticks 1,500 to 4,500. Built in, a tick took 7.5, 6.8, 6.3, 6.6, 7.2 and 6.5 ms; as a `sampled` jar, 7.5, 7.5, 7.1, 7.6, 7.5 and 6.9 ms. The median
of the six ratios is 1.08, and their range 1.00 to 1.15. The calls were therefore not combined. It was not measured again on 32 machines.

### What failed

The first report of a full heap had no frame of the model. The engine's handler built a message, ran out of memory itself and
threw that second error. The wrapper of the jar's program now keeps the first.

Without the rewritten `System.exit`, a model that exits with status 0 would make `reference` look successful. A shutdown hook
prints the call's stack and changes the status to 1.

## Keeping the processes across a discard

A discard of the uncommitted ticks reopens the run on every worker, and that stopped all of its child processes. In the
[independent check](independent-check.md), one bit flip thus held up a jar's run for 20 s on overloaded cores: 4 s until the new processes
started, and 15 s until they had loaded the model. Flips came every few seconds, so the run spent much of its time starting JVMs.

The worker now hands the programs to the next generation. It stops them if the old generation's tasks have not ended after 10 s, since
they may never return, and before the second attempt after an unconfirmed fault, which should not depend on the first one's process.
