# Journal

One file per design decision, with its options, measurements and wrong guesses, and one per [bug](bugs/README.md). [docs/](../docs)
describes the current product.

The development commits between release 0.3.0 and c33da9cd were combined into that one, so the history lacks these, which entries cite: 002071f8, 059eba5f, 13316aef,
26d02c4a, 4f7194f9, 6eb587a5, 784c8a83, 7b325ba1, a2bf4b70, beb5a559, bf89bf24 and d4110b47. Of them, 059eba5f is closest to c33da9cd.

## Measurements

- [Where the main job's time goes](where-the-time-goes.md)
- [The main job's tick on 32 machines](barrier-tail.md)
- [The first complete version](baseline.md)
- [Speed of a local cluster](local-cluster-speed.md)
- [Why the main job is not halved](main-job.md)
- [Release 0.1.0 on many machines](measurements-0.1.0-clusters.md)
- [Release 0.1.0 with heavy state and hubs](measurements-0.1.0-heavy.md)
- [Release 0.1.0 on one machine](measurements-0.1.0-one-machine.md)
- [What breaks first at 10,000 machines and 8 billion people](ten-thousand-machines.md)

## Graphs

- [Generating a graph on the workers](cluster-generation.md)
- [Cut edges at the sender or the receiver](cut-edges.md)
- [Layout of a graph shard file](graph-file-layout.md)
- [Generating one shard alone](graph-generation.md)
- [The import pipeline](import-pipeline.md)
- [Partitioning](partitioning.md)
- [Edges that come and go](edge-times.md)
- [Text ids](text-ids.md)

## Models and results

- [Defining the event method](event-method.md)
- [The event kernel](event-kernel.md)
- [Attempts under hazards that are not uniform](detailed-attempts.md)
- [Using the Vector API](vector-api.md)
- [The epidemic model, outputs and selections by column](epidemic-columns.md)
- [The work of an epidemic that does not depend on signals](updates-by-column.md)
- [Correcting the epidemic model of 0.2.0](epidemic-corrections-0.2.0.md)
- [Correcting the epidemic model](epidemic-corrections.md)
- [Signals of the epidemic model](epidemic-signals.md)
- [State and random draws of the epidemic model](epidemic-state.md)
- [State exports, graph exports and a sweep's merged tables](exports.md)
- [Random values in a fork with another seed](fork-seeds.md)
- [Lineages without a limit](long-lineages.md)
- [Starting replicas from a snapshot](snapshot-links.md)
- [One reader for the users' tables](input-tables.md)
- [The second execution of a jar](jar-replay.md)
- [Standbys by default](default-standbys.md)
- [One verification policy](verification-policy.md)
- [A jar that follows the rules and is still not deterministic](model-determinism.md)
- [A model that exits or fills the heap](model-isolation.md)
- [Several model classes in one JVM](model-specialization.md)
- [Regional triggers and any number of closures](regional-triggers.md)
- [One run per result directory](result-directories.md)
- [Verifying a results directory](verifying-result-directories.md)
- [Result files](result-files.md)
- [Streaming result tables](result-streaming.md)
- [Sampling transmissions at the sender](sampling.md)
- [Scenario loading](scenario-loading.md)
- [Selecting exactly N eligible vertices in each tick](selections.md)
- [Capacities and seeds by stratum](stratified-inputs.md)
- [Results that outlive their model's code](stored-results.md)
- [The sampler of `calibrate`](calibration.md)
- [Executing a sweep](sweep.md)
- [Saved states in a sweep](saved-states.md)
- [A sweep's members as tasks](sweep-tasks.md)
- [Individual factors, variants, immunity and demography](variants-and-demography.md)

## Engine

- [Updates in blocks](block-api.md)
- [Jars, inactive closures, dense and heavy after the block engine](engine-regressions.md)
- [The cost of an update](column-cache.md)
- [Deferred edge functions](deferred-edge-functions.md)
- [Rollouts and seeds that wake everyone](deferred-trigger-wakes.md)
- [Work before the release](early-work.md)
- [When an edge function's exception fails a run](edge-function-failures.md)
- [Batches and captures](engine-batches-and-captures.md)
- [The engine's hot path](engine-hot-path.md)
- [Halving the executor's cost](engine-memory-traffic.md)
- [Incremental signals](incremental-signals.md)
- [Pulling by column](pull-by-column.md)
- [Push or pull](push-or-pull.md)
- [`realistic` and `covid` on a cluster](realistic-on-a-cluster.md)
- [Reference engine](reference-engine.md)
- [Remote edge visits](remote-edge-visits.md)
- [The sending side of a tick](sender-phases.md)
- [Verifying an executor's memory](state-checksums.md)
- [One shard with ten times the load](uneven-shards.md)
- [The passes of a block update](update-passes.md)
- [Edge visits](edge-visits.md)
- [Scans of timers and counts](vectorized-scans.md)

## Processes and network

- [When logs and checkpoints are sent](background-traffic.md)
- [Pacing the traffic of runs that share a link](traffic-pacing.md)
- [Small runs yield to a large one](deprioritized-runs.md)
- [Client failover and safe retries](client-failover.md)
- [Start-up time of commands](command-startup.md)
- [Control traffic on 1,000 machines](control-traffic.md)
- [Two-hop routing of frames](frame-relay.md)
- [Garbage collection on workers](garbage-collection.md)
- [Start-up time and memory of the processes](process-footprint.md)
- [One codec for messages and stored commands](record-codec.md)
- [Compute threads run at nice 5](thread-priorities.md)
- [The check of a graph copy gates the commit, and a standby replaces it](graph-copy-check.md)
- [Standbys take idle time until they lag](standby-priority.md)
- [A pause costs a takeover: reserves](reserves.md)
- [The order and size of a worker's tasks](tick-tasks.md)
- [A tick's cost per shard and per pair of shards](sparse-ticks.md)
- [The transport runs on the node's event loop](transport.md)
- [The start of a run on new processes](warm-up.md)
- [The time until the first commit](first-commit.md)
- [A worker's cost outside the executors](worker-overhead.md)
- [Tokens per user](users.md)

## Testing

- [The tests that a rewrite of the engine and the model must pass](differential-tests.md)
- [Contradictions between the documents](contradictions.md)
- [Independent check](independent-check.md)
- [What the simulation checks, and what it found](simulation.md)
- [Testing from outside, with real processes](system-tests.md)
- [The duration of `bin/test`](ci-time.md)

## Protocol and storage

- [Admission, fair sharing and pre-emption](admission.md)
- [400 million people for 20,000 ticks](lab-run.md)
- [Which coordinator drives a run](coordinator-choice.md)
- [The cost of a run's coordinator](coordinator-cost.md)
- [Automatic snapshots](automatic-snapshots.md)
- [Shards of 3 GB without standbys](heavy-recovery.md)
- [Recovering heavy shards quickly](heavy-takeover.md)
- [Restarting a whole cluster](restart-time.md)
- [Restarting all workers while the coordinators stay up](mass-restart.md)
- [Backups on the coordinators](backups.md)
- [Archives](archives.md)
- [Deleting blobs with soft state only](blob-deletion.md)
- [Placing and transferring blobs](blob-transfer.md)
- [Blocked ticks and paused model processes](blocked-tasks.md)
- [The commit log on Ratis](commit-log.md)
- [Coordinators with outdated or empty disks](coordinator-membership.md)
- [Dense traffic](dense-traffic.md)
- [The time lost in a fault](time-lost.md)
- [Stragglers: detection, takeover and balancing](failure-detection.md)
- [False failures on overloaded cores](false-failures.md)
- [Changing the state machine's rules](fences-and-suspect-ticks.md)
- [What finished runs cost the coordinators](finished-runs.md)
- [Heavy state and hubs](heavy-state.md)
- [A commit log whose size does not depend on history](history-offloading.md)
- [References instead of scenarios and snapshots in the commit log](commit-log-references.md)
- [Logs and checkpoints as a cache](formats-as-cache.md)
- [Incremental checkpoints](incremental-checkpoints.md)
- [Where signals are logged](log-placement.md)
- [Lost blobs, scrubbing and eviction](lost-blobs.md)
- [The stall at a migration](migration-stall.md)
- [Rebuilding placement](planner.md)
- [Reading many tables from Python](python-table-reads.md)
- [Repairing heavy replicas](repair-throttle.md)
- [Which machines share a shard](replica-sets.md)
- [Few and punctual primaries](primary-machines.md)
- [Late machines at the start and after a pause](late-machines.md)
- [In-sync sets without the commit log](replica-verification.md)
- [Run-ahead](run-ahead.md)
- [Which machines concurrent runs get](run-placement.md)
- [Signals that exceed a worker's heap](signal-memory.md)
- [The replay of a takeover](takeover-time.md)
- [Verifying memory before a commit](verification-before-commit.md)
- [Dividing the worker](worker-structure.md)
