# The import pipeline

## Problem

750 million CSV rows must import within 10 minutes on 16 cores and 16 GB, where the JVM's default heap is 4 GB. Every
invalid row needs its line number, and no file may be misread silently.

## Design

One thread per file decompresses and finds record boundaries; all threads parse. A striped hash table maps ids to dense
indexes during parsing, so a spilled edge has 8 bytes instead of 16. The indexes are then replaced by ranks in id order,
which removes every dependence on row order and scheduling. Later stages are bucket sorts over temporary files.

Options that were rejected without a measurement:

| Option | Reason |
|---|---|
| DuckDB for text too | Half of the formats are separated by runs of whitespace or give lines a meaning by position, so a second reader was needed anyway. DuckDB reads Parquet, and FastCSV every row with a quote |
| A parser on bytes, without a `String` per field | One row type serves all formats, and the target is within reach without it |
| Scattering edges into one memory-mapped adjacency file | Random writes to dirty pages degrade once the file nears the page cache's size |

## Measurements

`regional` graphs with shuffled ids, exported by `ShuffledEdgeList` in the test sources, with `-Xmx4g`. Consecutive
sources are in different regions, but the rows of one source are adjacent.

| Input | Cores | Read, partition, write (s) | Wall (s) | CPU (s) |
|---|---|---|---|---|
| 75M rows, one gzip file, 256 shards | 16 reserved | 10.9, 9.4, 4.3 (worst run) | 25.7, 25.4, 21.8 | 196-241 |
| 750M rows, one gzip file of 5.5 GB | 16 shared, load average 57-102 | 286, 493, 171 | 954 | 2,391 |
| 15M rows, plain | 16 reserved | 2.5, 3.2, 2.6 | 9.3 | 103 |
| The same with weights, layers and a people table | 16 reserved | 3.2, 3.4, 2.8 | 10.3 | 120 |
| The same edges as Parquet | 16 reserved | 6.0, 4.2, 3.3 | 14.4 | 173 |

The full-size run missed 10 minutes: it received 2.5 cores on average. Its CPU time is ten times that of the 75M run,
which suggests about 260 s on 16 free cores; that is an extrapolation. Its peaks were 4.5 GB of anonymous memory, 6.3 GB
of mapped files and 17 GB of disk, with no full garbage collection. The page cache was not limited to 16 GB.

```sh
bin/tickgraph graph generate --people 50000000 --profile regional --output generated
java -cp 'graph/target/test-classes:cli/target/lib/*' io.tickgraph.graph.importer.ShuffledEdgeList generated \
  | pigz -1 > edges.csv.gz
TICKGRAPH_JAVA_OPTIONS=-Xmx4g bin/tickgraph graph import edges.csv.gz --output imported
```

## Silent misreads that review and testing found

- The JDK's `GZIPInputStream` treats a damaged header of a later member as the end of the file, so a truncated
  concatenation of gzip files lost rows. Commons Compress reports it.
- FastCSV accepts a quote that is still open at the end of its input. The boundary scanner refuses it.
- `#` starts a comment, but also `#N/A` in an id column and `#2` in a leading text column. Both are now data.
- `3.000` was id 3, although a German spreadsheet means 3000. It is refused.
- The weight `1.200` was 1.2. Refusing it only in semicolon files would miss a spreadsheet's tab-separated export, and
  refusing it always would refuse most files with three decimals. One value such as `0.5` in the column now decides.
- Converting all Parquet values to text lost their types: the label `250.10` became a number, bytes became `\xC3\xA9`,
  and the `DECIMAL` id 3 became the ambiguous `3.000`. Each column now keeps its type beside the text.
- The partition columns of a dataset exist only in directory names, and were lost. The same holds for CSV parts. A Delta
  Lake table looks like such a dataset but keeps deleted rows in its files, so it is refused.
- KONECT states direction and bipartiteness in a comment. A SNAP file with fewer rows than its comment declares got only
  a note.

Three columns without a header could be `source target weight` or `time i j`. Guessing from a decimal point in the third
column fails for fractional timestamps, so the importer asks for an option.

32,000 mutated text files (`ImportFuzzTest` with `-Dfuzz.iterations=4000`) each gave a valid graph or an input error.
