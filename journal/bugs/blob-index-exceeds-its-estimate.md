# The index of stored files could fill a coordinator's heap before its limit applied

**Found by** comparing every estimate that guards a limit with a measurement.

**Symptom.** [The limit of stored runs](finished-runs-fill-coordinator-heap.md) allows the index half of the heap, at 500 bytes per file. With three copies a
file took 1,125 bytes, so the heap would have been full first, on all coordinators and at each start. The size was measured; no heap was filled.

**Cause.** The 500 bytes had been measured with one worker. Each copy had its own `BlobRef`, three further objects and an entry in its holder's map.

**Fix.** A file has one entry and one `BlobRef`, and a copy is one object. The estimate counts files and copies.

| Copies | Bytes per file before | After | Estimate |
|--:|--:|--:|--:|
| 1 | 610 | 374 | 370 |
| 3 | 1,125 | 469 | 510 |
| 6, as for five minutes after all workers restart | 2,000 | 709 | 720 |

**Test.** `CatalogHeapTest` measures the live heap with 102,400 files.

**Cost.** A change of the live workers scans all files instead of only the changed workers' copies.
