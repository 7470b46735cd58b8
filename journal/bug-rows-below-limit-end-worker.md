# Rows below the limit end a worker with a small heap (open)

**Found by** the independent test of the fixes of the engine and the queue, by a model.

With 38 MB of rows per tick and `-Xmx256m`, the worker ended in three of four attempts; with 512 MiB it did not. This is
[the same bug](bug-output-rows-of-several-ticks-end-worker.md) as another test found, and has its test.
