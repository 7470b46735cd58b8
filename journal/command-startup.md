# Start-up time of commands

Scripts call `status` and `fork` in loops, and nearly all of their time is JVM start-up: about 2,000 classes outside the
JDK's shared archive, of which 630 are Jackson's and 170 picocli's.

`status RUN --json`, alternating runs on a machine with a load average of about 70 on 32 cores:

| Option | Wall time (s) | User CPU time (s) |
|---|---|---|
| Default JVM options; only the named subcommand is built | 2.75, 2.24, 1.90, 1.98 | 2.42, 2.19, 1.96, 2.19 |
| C1 only, serial collector | 1.90, 1.82, 1.62, 1.56 | 1.27, 1.45, 1.25, 1.21 |
| Also `-XX:+AutoCreateSharedArchive` | 3.51 (creates it), 1.36, 1.13, 1.20 | 2.76, 1.04, 0.89, 0.81 |

C1 alone, for `status` on less loaded cores: 1.18, 1.17 and 1.00 s (1.5 s of CPU) against 1.41, 1.42 and 1.01 s (2.5 s).

The launcher uses C1 alone for short commands. The archive was rejected: it cannot hold picocli, whose class files are
too old; with `--add-exports` and `--enable-native-access` the JVM logs errors at each start; and it needs a writable
cache that concurrent commands share. Commands that transfer blobs keep C2, which has the SHA-256 intrinsic.

## Deciding whether to build

Modification times alone cause a rebuild in a copied checkout, which fails on a machine without a Maven repository. The
launcher compares times first and, only if a source is newer, a checksum of the sources that it stored at its last build.
