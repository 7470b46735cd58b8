# A model that exits or fills the heap

A jar's model runs in the workers' JVMs. One that called `System.exit`, or appended to a static list in every update,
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

An infinite loop is still not stopped. The same tests could end it after a cancellation, but only if every loop had one.
