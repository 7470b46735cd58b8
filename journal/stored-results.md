# Results that outlive their model's code

## Problem

`results` and `export` configured the run's model to learn its columns, so every later restriction on models also applied to finished runs.
After the upgrade to 0.2.0, three finished runs of 0.1.0 jars had no results:

| The jar | In 0.2.0 |
|---|---|
| Logs the time in `configure` | The call is refused |
| Calls the constructor of `Column` | The record had gained a component, so the constructor was gone |
| Uses the default time zone | An export recomputed it under UTC, found a difference, and marked the stored ticks suspect |

The fixture of 0.1.0 had no jar, so no test could notice.

## Columns

| Option | Verdict |
|---|---|
| Each new refusal exempts stored runs | Kept only for the runs of 0.1.0 and 0.2.0. One forgotten exemption hides results |
| A header in each output part | Not built. `ticks.csv` and snapshots need the schema too, and logs hash the output bytes |
| **The submission stores the schema in the run's spec** | Chosen. Reading then needs neither the jar nor a built-in model |

The spec is in the commit log, so the schema is compressed, and omits the labels that the graph's manifest has.

Nothing can recover a schema that was never stored, except the model. For such a run it is configured as its release did: a 0.1.0 jar without
rewriting, and without the check for unread keys. A jar of those releases whose `configure` needs a file that no longer exists stays unreadable,
as it was then.

## Differences in a recomputation

| Option | Verdict |
|---|---|
| Add the time zone to the calls that mark a jar as not executable | Done, but incomplete: `Date.toString` reads it too |
| Never execute a 0.1.0 jar | Rejected: most give the same results, and their unfinished runs must resume |
| No difference marks the ticks of any earlier release | Rejected: a 0.2.0 jar runs under today's rules, so a difference does show a wrong result |
| **A difference in the ticks of a 0.1.0 jar fails the request or the run, and marks nothing** | Chosen |

The price: such a run is not marked either if its jar really is nondeterministic, or a worker's graph copy was damaged. The message names the
tick. The rule applies from format version 3 of the commit log, so that old entries replay as before; a mark that 0.2.0 has set stays, because
it cannot be told from one that 0.1.0 set.

## Comparing the API

japicmp compares `api` with each release's jar. Those are in the repository (138 KB), since a source archive has no Git history and the releases are
on no registry. Its first run found three more removed constructors. Those of `RandomWake` and `Sample` are restored. That of `ModelDefinition`, and
four methods added to `Vertex`, are excluded by name: no model can use the former or implement the latter. Source compatibility is checked too, because
japicmp counts a new abstract method of `Model` as binary compatible, although a stored jar would throw `AbstractMethodError`.
