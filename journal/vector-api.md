# Using the Vector API

## Problem

C2 vectorizes only short loops without gathers or compression, so the kernel had [dozens of passes](event-kernel.md) per change. The Vector API has both operations, but it is an incubator
module, and its loops allocate every vector until C2 has compiled them. A loop that compresses integers took 296 ns per element in the interpreter, 31 to 39 with C1, and 0.13 with C2 (0.55 with AVX2).

## Loading the module

| Option | Verdict |
|---|---|
| `--add-modules jdk.incubator.vector` | Every command would print a warning. An incubator module also disables the archived module graph, on which the start-up cache relies. Not timed |
| A module layer of our own | The module needs packages that `java.base` exports only to its boot loader's copy. Not tried |
| **`jdk.internal.module.Modules.loadModule` when it is first needed** | Chosen. 45 ms in a background thread, with one more `--add-exports`. If that fails, the scalar loops remain |

## When to switch

| Option | Verdict |
|---|---|
| Vector loops only | Small runs, tests and every new worker would pay the interpreted phase, and a processor without AVX2 would never leave it |
| For every large graph, from its first tick | By the figures above, ticks of several hundred ms on each new worker, for seconds. Not timed |
| A few real ticks as trials | They would hold up the barrier |
| **A background thread runs each loop on random data until it allocates nothing** | Chosen. It takes 5 s of CPU once, after a JVM's first billion vertex-ticks. With 100 million, three workers on four loaded cores spent half of their time on it early in a run of 2 million people |

The test of allocation needs no list of processors: a loop that C2 cannot compile to instructions never passes it, and the JVM stays scalar. Each vector loop has a scalar form with the same results, except those of
the packed words, whose scalar form is the path over the columns. `VectorApiTest` repeats the differential tests with them.

A worker also starts the warm-up when it receives a large graph, since a worker that first executes after a takeover would otherwise be scalar, and take 2.2 times as long, for the first ten seconds.
With the loops for detailed attempts and for blocks it takes 8 s. A version that polled every 20 ms took over a minute, because short loops need thousands of calls to reach C2's threshold.

A slice of a `MemorySegment` allocated 40 bytes in compiled code, so the first warm-up never ended. The loops now address one segment that covers all memory.
