# Text ids

## Problem

Version 0.1.0 refused ids such as `P001`, hashes and negative numbers, and merged `007` with `7`. Engines, random values
and digests need a 63-bit number that depends on neither row order nor sharding. Outputs need the text back, also on a
client that has only a run id. 400 million hashes of 64 characters are 26 GB of text.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| The number | 63 bits of SHA-256, which R, Python and SQL can compute | The rank of the text: one added person would change everyone's random values. A faster hash: users would have to reimplement it |
| Finding collisions | 64 more bits of the digest per vertex, compared at each occurrence | A map of texts, which does not fit the heap. Spilling every occurrence: 30 times the text on disk at mean degree 30 |
| Resolving them | Read the input again with a table of reassigned numbers, which the manifest keeps | Repairing spilled edges, which no longer tell the two ids apart. At 400 million ids, 0.9% of imports need the second pass |
| Integer or text | Start with integers, and start again at the first id that does not fit | Deciding from a sample, which depends on row order |
| Storage | Id files by range of numbers, which the cluster stores as further blobs | A section of each shard file: workers would hold the texts in memory, and a client would download the whole graph |
| Order of outputs | By text, sorted by DuckDB on disk | By number, which looks random |
| Ids in a worker's error | The coordinator replaces them when it reports the status | Loading id files on workers |

The tests use a real collision, `385d838fc9853154` and `69d44029211f77eb`, from a search with distinguished points.

## What text ids put at risk

Requiring integers had been the importer's main check. Without it, each of these would become a vertex or lose an edge
with exit status 0, so each has a rule:

- `NA`, `Total`, `#REF!`, `1,200` and a row of units are refused unless `--ids text` is set. `inf` was missing from the
  first list.
- A first row of words was always a header. It is now compared with the rows below, and refused if that does not
  decide. Even the known header `node1,node2` can be an edge.
- Concatenated files repeat their header.
- Delimiter detection preferred any split that produced a number, so it split `Person 1,Person 2` at the spaces.
- pandas writes `2.0` in one column and `2` in another. Treating them as two spellings would split a person, so
  floating-point notation is converted to an integer first.
- A spreadsheet removes the zeros from `007` in the people table but not in the edges. That is refused.

A typing error among integer ids, such as `12O4`, cannot be told from a text id. It makes all ids text, and the report
names its line.

## Measurements

4 million ids and 16 million CSV rows, with `-Xmx1g -XX:ActiveProcessorCount=3`, on a shared machine with a load average
of 20 to 37. The four cases ran alternately, three times.

| Ids | Wall (s) | Reading, last run (s) | Graph, of which id files (MiB) |
|---|---|--:|--:|
| 9 digits, version 0.1.0 | 33.3, 29.5, 28.8 | | |
| 9 digits | 26.1, 30.9, 30.1 | 4.7 | 190, 0 |
| `P` and 9 digits | 30.9, 34.4, 32.1 | 7.7 | 305, 80 |
| 32 hexadecimal digits | 37.6, 37.1, 35.2 | 9.9 | 388, 162 |

With `-Xmx400m`, one run each took 27 s for integers and 52 s for the hexadecimal ids, at a load average of 45.

`reference` with one tick and one state export, at the same load, took 10.8, 9.6 and 7.6 s in 0.1.0, 9.0, 9.8 and 8.2 s
with integers, and 24.1, 27.4 and 22.5 s with the hexadecimal ids, which are looked up and sorted. `graph export` to CSV
took 4.8 s and 33.8 s (one run each); it does a binary search for every endpoint. 400 million ids were not run.
