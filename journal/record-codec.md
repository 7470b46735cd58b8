# One codec for messages and stored commands

## Problem

Messages and commit-log commands are records that change often. Hand-written encoders would duplicate every
declaration. Stored commands must open in later versions, and most wire bytes are in a few large `byte[]` components.

## Decision

`RecordCodec` derives the encoding from the record declaration. Only this design was built; JSON was ruled out for
base64 and copies, schema compilers for a second set of types.

- A record starts with its component count, so appended components decode to defaults. More components than the reader
  knows is an error: an old coordinator that skipped them would apply a different command than its peers.
- Subtypes and enum constants are tagged with the CRC32C of their name. That costs 4 bytes instead of 1, and nobody
  maintains a table of numbers. A collision fails when the codec is created.
- Sets and maps are sorted, because the iteration order of `Set.of` differs between JVMs.
- Arrays of 512 bytes or more are referenced by the encoder and read straight from socket buffers by the decoder: one
  copy on each side without TLS.
- Components pass through method handles and are boxed. This was not timed by itself; the whole transport adds about
  7 microseconds per message to a C program ([transport.md](transport.md)), which bounds what generated code could gain
  for messages with few components.

Each length is checked against the remaining input before allocation. Memory is therefore linear in the input, but not
below it: a list of one-byte records still needs one object each.

## Explicit tags for stored types

Tags from names made every rename a format change that compiled and passed all unit tests. Stored types now carry
`@StoredTag`, with the values that 0.1.0 derived, and `RecordCodec.createForStorage` rejects a reachable subtype or
constant without one. An annotation with the former name was the alternative; it would have kept obsolete names in the
source. Messages still derive their tags, since they never outlive a process.
