/**
 * The coordinator's side of a run's {@link io.tickgraph.scenario.VerificationPolicy}: where each shard is executed a
 * second time, how long a commit waits for that, and the response to a fault. See journal/verification-policy.md.
 */
package io.tickgraph.protocol.run.verification;
