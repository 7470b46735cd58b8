# Several model classes in one JVM

A worker runs many models, so the call of `update` in a shared loop becomes megamorphic. The engine clones its update and
edge loops per run on graphs of a million vertices or more. 856357b uses the shared loops instead, and 8ded7e8 reverts it.

32 `regional` shards, ticks in turn in one JVM on a loaded machine, each side in its own class loader. "After others" first
ran 40 ticks each of `wcc`, a sparse `signal-audit` and `realistic`. CPU ms per tick:

| Scenario | Cloned | Shared | Cloned, after others | Shared, after others |
|---|--:|--:|--:|--:|
| `endemic` | 75.9, 74.4 | 75.1, 77.6 | 78.9, 80.6 | 81.3, 78.5 |
| `dense` | 923 | 983 | 991 | 948 |
| `realistic`, 16 shards | 187 | 193 | | |

Other models cost up to 8% on either side, probably through the branch profiles of the engine's own methods. The clones gain
1% on average, which is within the noise. One interface call is little beside an update of
600 instructions, and C2 often compiles `update` first and then finds it too large to inline into the clone. What keeps the
loop fast is that `Vertex` has one implementation, so the many calls from a model into the engine stay monomorphic.

The clones stay, on weak evidence: they were faster in 4 of 7 pairs, and they cost one compilation per run.
