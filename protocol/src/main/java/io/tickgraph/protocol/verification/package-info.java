/** What a fault in the execution of a tick means. Workers, run coordinators and the state machine share these pure rules. */
package io.tickgraph.protocol.verification;
