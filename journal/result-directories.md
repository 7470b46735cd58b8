# One run per result directory

## Problem

Each result file was replaced atomically, but not the set. A second run without a transition list left the first run's
`transitions.csv` and `rt.csv` beside its own manifest. Three related faults turned up:

- A fork's manifest had only its last scenario, so two different epidemics recorded the same inputs.
- `reference`, `verify` and a local sweep verified a mapped graph once, then computed on whatever the file became.
- The Python client guessed types from CSV text, and merged the labels `100` and `1E2`.

## Options for leftover files

| Option | Verdict |
|---|---|
| Refuse a directory that is not empty | No. Repeating `results` during a run, and `--output .`, are ordinary uses |
| Delete every CSV and Parquet file | No. It deletes the user's data |
| Move leftovers to a subdirectory | No. Transition lists are gigabytes, and nobody would remove them |
| **Delete what the previous manifest lists; refuse what only resembles a result** | Chosen |

State files are not listed, because `reference --export-tick` and `run` must write the same manifest. They are recognised
by name and lead to a refusal, as do the tables beside a manifest of 0.1.0, which has no list.

Files are staged until all are complete. Removing the old set first would have been shorter, but sorting a table takes
minutes, and an interruption would leave tables that no manifest lists. The staged manifest is the commit record: the next
command finishes an interrupted publication before it starts its own.

## Options for a changing graph

| Option | Verdict |
|---|---|
| Hash the mapping again before publishing | Misses a change that is undone, and the engine's unchecked reads may crash first |
| `MAP_PRIVATE` | Pages that were not written still follow the file |
| **Read into private memory, verify that, and check a CRC32C before publishing** | Chosen. The copy cannot be evicted, but a run reads all of it anyway |

Commands that only look up ids keep the mapping.

## Options for types in Python

Parquet has types and exact labels, but needs pyarrow and a conversion per read. The manifest lists each file's columns
instead, and `export --print-columns` gives those of a state file.

## Native libraries

With a `noexec` temporary directory, DuckDB failed after the simulation and Netty fell back to sockets without a TCP
timeout. Probing for a usable directory would be a fallback with its own failures. The build now unpacks the Linux
libraries into `lib/`, and the transport has no second implementation.
