/**
 * Writes runs to archives, and restores them. The leader decides what an archive holds and writes its manifest; the workers copy
 * the blobs. See docs/archives.md and journal/archives.md.
 */
package io.tickgraph.server.archive;
