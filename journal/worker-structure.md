# Dividing the worker

## Problem

Twenty-two of the worker's 36 classes shared one mutable context, which held the placement, the committed tick, faults, disk,
blobs and budgets. Executors, runs, downloads and checkpoints had their lifecycles in flags. Five classes paced transfers. The
package had 36 lines of unit tests.

## Decisions

| Was | Is | Why |
|---|---|---|
| Mutable fields of the context | `CoordinatorSession`, visible to one package; the others get the read-only `CoordinatorView` | The compiler enforces the single writer |
| Faults and write errors in the context | In the shard and the directory that have them; a status collects them | No shared map |
| Five classes listed their open files when a run closed | `OpenResources` | A file that a task opened just before the close was in none of the lists |
| Five pacers | `TransferScheduler` with three priorities | Each rule had been a fraction of one budget, computed in its own way |
| A tree of log entries, and links between them | One sorted list | The links existed only to avoid searches of the tree |

Passing an immutable placement to each component at each change was considered instead of the view. Every component would then
keep a copy, and the order of those calls would decide what a callback sees.

## Size

The package was expected to shrink, and grew: from 5,211 lines to about 6,200, including the verification of
`verification-before-commit.md`. Narrow constructors and imports between five packages cost more lines than the merged
mechanisms saved.
