/** The storage behind an archive's URL: a directory, or a prefix of an S3 bucket. */
package io.tickgraph.server.archive.store;
