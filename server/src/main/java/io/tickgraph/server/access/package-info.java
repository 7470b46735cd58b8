/** Who sends a request to the HTTP API, and whether that caller may. See docs/users.md. */
package io.tickgraph.server.access;
