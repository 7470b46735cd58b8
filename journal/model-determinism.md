# A jar that follows the rules and is still not deterministic

A model that picked an outcome by iterating over a `Map.of` gave another digest in each JVM, because the JDK salts that
order at start-up. A plain `run` succeeded, since its audit replays in the same JVM. `Math.exp` and its relatives are
intrinsics that may differ between CPUs, and an enum's hash code is its identity hash code.

## Options

| Option | Result |
|---|---|
| Audit in a second JVM | Rejected at first, because it only detects. [Built later](jar-replay.md), beside the rewriting |
| Refuse a jar that contains such a call | Not built. Every sizeable library contains one |
| `-XX:hashCode=2` (every identity hash code is 1) and a patched salt | Not built. It would cover arrays and lambdas too, but makes identity-keyed tables quadratic, including the JDK's own, and `reference` loads jars in the command's JVM |
| Substitute `LinkedHashMap` for `HashMap` | Not built. It changes the correct results of models with string keys, and misses the tables of libraries |
| Rewrite calls as classes load, and refuse the rest when executed | Chosen |

## Identity hash codes

A constant per class is not enough: from 8 colliding keys, `HashMap` builds a tree that it orders by the JVM's identity hash
codes. So a jar's objects get a field with a sequence number. The sequence restarts in `configure`, in each static
initializer and in each vertex update, because those are what one thread executes alike in every process. Enums cache their
hash code in a field, which their constructor now sets from their name. The API's handles hash their name.

Arrays, lambdas and classes have no such field. Refusing them as keys would break the `Map<Class, ?>` caches of libraries, so
only iteration is refused. The check reads at most 8 keys, and can miss a rare key of that kind in a large table.

## Libraries

Every class of eight libraries was initialized with and without the rewriting: Guava 33.7, Kotlin 2.2, Commons Math, Lang and
Collections, Gson, Jackson Core and SLF4J. Of 5,537 classes, 12 failed only with it; loading took 1 to 3 ms per class.

| Cause | Decision |
|---|---|
| Guava reads `sun.arch.data.model` | Added to the fixed properties |
| A thread pool, the clock, `SecureRandom` or `java.class.path` in a static initializer | Still refused |
| Commons Math seeds a generator from the clock | Still refused. A fixed clock would silently give every seed the same samples |
| Commons Lang's `ClassUtils` inverts a `Map<Class, Class>` | Still refused, although its result is independent of the order. The check cannot know that |

## What failed

- Copies from `clone()` shared their original's number. Only `super.clone()` was rewritten, but a class that does not override
  it calls it virtually.
- The iteration check would have treated the entries of `entrySet()` as keys, and refused a `Map<String, double[]>`.
