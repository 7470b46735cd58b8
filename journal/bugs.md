# Bugs

One file per bug. The [README](../README.md#known-issues) lists the open ones, and [leads](leads.md) what nobody has tried yet.

- [An abandoned resumption undid a later pause](bug-abandoned-resume-undoes-pause.md)
- [An abandoned upload registered a deleted graph again](bug-abandoned-upload-restores-deleted-graph.md)
- [`--adjacent-only` dropped edges of a small graph](bug-adjacent-only-loses-edges.md)
- [A backfilled run starved all but the first run that it overtook](bug-backfilled-run-starves-second-run.md)
- [With standbys, a difference that the barrier found allowed only two attempts](bug-barrier-difference-gets-two-attempts.md)
- [`--bind` with a real address was unreachable from its own Debian host](bug-bind-on-debian-host.md)
- [Processes listened on all interfaces on Debian](bug-binds-all-interfaces.md)
- [A flipped bit was taken for a torn write](bug-bit-flip-truncates-commit-log.md)
- [A block that skips additions of 0 failed a correct jar](bug-block-skips-zero-additions.md)
- [`cluster bootstrap` started a new history beside exchanged data directories](bug-bootstrap-ignores-foreign-log.md)
- [A pause during the first election left a new cluster without a leader](bug-bootstrap-never-elects-after-pause.md)
- [A failed `cluster bootstrap` could not be repeated](bug-bootstrap-not-repeatable.md)
- [The terms of a setup round ended the worker](bug-census-exhausts-worker-heap.md)
- [`check` compared the names of counters only in the final tick](bug-check-compares-counter-names-only-at-end.md)
- [`check` passed a run with unchecked counters or unreadable ticks](bug-check-ignores-counters-and-unreadable-ticks.md)
- [`check` passed a run whose ticks could not be read](bug-check-passes-unreadable-ticks.md)
- [`check` reported a violation in a correct fork](bug-check-reports-false-violation-in-fork.md)
- [A classifier failed between two active ticks](bug-classifier-called-while-inactive.md)
- [Clients waited too long, or not long enough](bug-client-timeouts.md)
- [Commented-out rows became edges](bug-comment-rows-imported-as-edges.md)
- [A leading row with the id `#` is skipped in a whitespace-separated file (open)](bug-comment-sign-as-leading-id.md)
- [A prose comment was taken for the header](bug-comment-words-as-header.md)
- [A part whose rows were all commented out was read as rows](bug-commented-part-read-as-rows.md)
- [A commented-out row became an edge unless its file had recognized names](bug-commented-row-imported-without-known-header.md)
- [A commented-out row of a series or of samples was used](bug-commented-row-in-scenario-table.md)
- [With text ids, a commented-out row was an edge](bug-commented-row-with-text-ids.md)
- [Two bootstraps replace each other's members](bug-concurrent-bootstraps-livelock.md)
- [Two graph exports wrote into one table](bug-concurrent-exports-corrupt.md)
- [Two exports wrote into one file](bug-concurrent-exports-share-file.md)
- [Concurrent uploads of a large manifest ended a coordinator](bug-concurrent-large-uploads-end-coordinator.md)
- [Two workers with one name replaced each other without end](bug-container-workers-share-name.md)
- [A Hudi table, or a part in two formats, repeated edges](bug-converted-parts-double-edges.md)
- [A copy of a local cluster answered the clients of its original](bug-copied-cluster-answers-for-original.md)
- [A copied sweep deleted the original's runs](bug-copied-sweep-deletes-original-runs.md)
- [Each attempt to open a corrupt log leaked 16 MiB](bug-corrupt-log-leaks-direct-memory.md)
- [A corrupt received snapshot replaced an intact log](bug-corrupt-received-snapshot-purges-log.md)
- [A crash during a snapshot's installation left a log that could not be opened](bug-crash-during-snapshot-install.md)
- [A crash while Ratis truncated a closed segment left a log that could not be opened](bug-crash-during-truncation.md)
- [A damaged start-up cache stopped a process for good](bug-damaged-startup-cache-stops-process.md)
- [The dashboard's filter missed a number as its card showed it](bug-dashboard-filter-misses-shown-number.md)
- [The dashboard's filter missed values below 0.001](bug-dashboard-filter-misses-small-values.md)
- [One unreadable run hid the settings of later runs from the dashboard's filter](bug-dashboard-filter-stops-at-unreadable-run.md)
- [The dashboard showed an earlier cluster's curves](bug-dashboard-shows-earlier-clusters-run.md)
- [An open dashboard showed an undone run under its reused id](bug-dashboard-shows-undone-run-after-restore.md)
- [A dashboard in a background tab showed the curves of an undone run](bug-dashboard-shows-undone-run.md)
- [The dashboard showed `not measured` for a verification event](bug-dashboard-verification-not-measured.md)
- [Python could not repeat a fork at a date after its parent's deletion](bug-date-fork-retry-needs-parent.md)
- [People were detected and isolated in the tick of their death](bug-dead-counted-as-detected.md)
- [A deferred update that adds 0 failed a correct jar](bug-deferred-update-adds-zero.md)
- [A replaced payload failed a correct jar](bug-deferred-update-replaces-broadcast.md)
- [`--delete-runs` could remove the graph of a starting sweep](bug-delete-runs-removes-graph-of-starting-sweep.md)
- [A deleted working directory made a cluster refuse every jar](bug-deleted-working-directory-refuses-jars.md)
- [A partition of a Delta Lake table was imported with its deleted rows](bug-delta-partition-accepted.md)
- [`demo` killed a worker and reported no takeover](bug-demo-reports-no-takeover.md)
- [A demoted run did not regain its priority when disk space was freed](bug-demoted-run-ignores-freed-disk.md)
- [Two dense runs were admitted together, and deadlocked within their disk reservations](bug-dense-runs-deadlock-within-disk-reservations.md)
- [A derived random stream drew the declared one's values](bug-derived-stream-key-ignored.md)
- [A run that could never start discarded a higher run's state without end](bug-disk-stalled-run-discards-higher-run.md)
- [A drain counted a replica that lacked committed ticks](bug-drain-counts-outdated-replica.md)
- [A drain that left two machines never returned](bug-drain-hangs-below-three-machines.md)
- [A pre-empted run held a drain](bug-drain-hangs-on-preempted-run.md)
- [The drain of a lost machine waited for a snapshot](bug-drain-of-lost-machine-never-ends.md)
- [A drain ended although the worker had the last copy of a blob](bug-drain-omits-unreadable-last-copy.md)
- [A drain returned while the worker had the only copies](bug-drain-returns-with-only-copies.md)
- [A drain within one of two machines never returned](bug-drain-small-cluster.md)
- [A drain waited for the memory of a paused run](bug-drain-waits-for-paused-run.md)
- [A drain did not say what it waited for](bug-drain-waits-without-reason.md)
- [Early updates kept a whole tick's rows on the heap](bug-early-updates-keep-a-tick.md)
- [The working directory's name changed the edges](bug-enclosing-directory-as-edge-column.md)
- [A directory above the input changed EpiHiper and SocioPatterns graphs](bug-enclosing-directory-changes-epihiper-and-sociopatterns.md)
- [Ended runs kept their executors on the heap, and ended the worker](bug-ended-runs-keep-heap-and-end-worker.md)
- [One EpiHiper activity became two layers, and `--skip-lines` was ignored](bug-epihiper-activity-in-two-layers.md)
- [The main effect of an EpiHiper sweep was the peak of the initial state](bug-epihiper-sweep-main-effect-is-peak-of-s.md)
- [Runs waited for each other's executors on the heap](bug-executors-deadlock-on-heap.md)
- [An export waited for a machine that had been drained](bug-export-after-shrink.md)
- [A position was taken for a column's name](bug-export-categorical-position.md)
- [An export gave a running run's memory to later runs](bug-export-gives-running-runs-memory-to-later-run.md)
- [On one machine, the export of an old run's fork hung although the fork fitted the heap](bug-export-of-old-runs-fork-hangs-on-heap.md)
- [An export on a machine that the run had excluded failed the run](bug-export-on-excluded-machine-fails-run.md)
- [`export` replaced a file of a result directory](bug-export-replaces-result-file.md)
- [An export of a large live run waited until that run ended](bug-export-waits-for-its-run.md)
- [The export of a person with the text id `id` could not be imported](bug-export-with-id-named-id-refused.md)
- [A valid field with line breaks could not be imported](bug-export-with-multiline-label-refused.md)
- [Entries whose fsync had failed were later counted as durable](bug-failed-fsync-then-power-loss.md)
- [The last ticks of an earlier release's run with a corrected rule cannot be checked for lost rows (open)](bug-failed-old-run-may-lack-last-rows.md)
- [Two failures ended the repair of a run for good](bug-failed-repair-is-never-repeated.md)
- [A failed sweep left tables of two studies](bug-failed-sweep-leaves-mixed-tables.md)
- [A faulty disk counted as a full one in another locale](bug-faulty-disk-in-other-locale.md)
- [A run never completed while a follower's replay was blocked](bug-final-audit-waits-for-blocked-follower.md)
- [Finished runs could fill a coordinator's heap](bug-finished-runs-fill-coordinator-heap.md)
- [Read errors on one worker failed a run](bug-flaky-reads-fail-run.md)
- [A fork's `activations` had wrong start and stop rows](bug-fork-activations-miss-start-and-stop.md)
- [The first row of a fork's new weekly table claimed a whole week](bug-fork-added-weekly-table-miscounts-ticks.md)
- [A fork at the tick of a stored fork differed from it](bug-fork-at-old-forks-tick-differs.md)
- [A fork's replacement of a campaign by a stronger one missed its recipients](bug-fork-booster-misses-recipients.md)
- [A fork changed a table's period or added dates](bug-fork-changes-table-columns.md)
- [A fork changed a derived column's shared rows](bug-fork-derived-level-to-events.md)
- [A fork redrew everyone's susceptibility](bug-fork-factor-order-redraws-susceptibility.md)
- [A fork's first checkpoints ignored the budget](bug-fork-import-exceeds-checkpoint-budget.md)
- [A fork isolated cases of 50 ticks earlier](bug-fork-isolates-stale-waiting-cases.md)
- [A moved and edited vaccination exceeded its count](bug-fork-moved-and-edited-vaccination-exceeds-count.md)
- [A seed that a fork moved acted twice](bug-fork-moves-earlier-seed.md)
- [A fork's new contact state acted one tick late](bug-fork-new-contact-state-late.md)
- [A new target was ignored beside a parallel transition](bug-fork-new-target-ignored-beside-parallel-transition.md)
- [An unchanged fork of a stored epidemic run differed from it](bug-fork-of-old-epidemic-run-differs.md)
- [An unchanged fork of a stored jar drew other values](bug-fork-of-old-jar-run-changes-draws.md)
- [A fork of a stored jar had negative counts](bug-fork-of-old-jar-run-miscounts-groups.md)
- [In a fork of a parent with unverified ticks, one worker still withdrew agreed ticks](bug-fork-of-unverified-parent-withdraws-agreed-ticks.md)
- [A fork dropped overrides within a referenced file](bug-fork-override-in-file-ignored.md)
- [A fork ignored pagerank's further iterations](bug-fork-pagerank-iterations-ignored.md)
- [A fork recounted the cases of shared ticks](bug-fork-recounts-cases-of-shared-ticks.md)
- [A fork read a gauge's changes as events](bug-fork-redefines-gauge-as-events.md)
- [A fork made recovered people susceptible without their immunity](bug-fork-reinfection-without-immunity.md)
- [A vaccination that took the index of an ended one exceeded its count](bug-fork-removed-campaign-shifts-next-exceeds-count.md)
- [A fork that only reordered the factors of `infectivity` was refused](bug-fork-reordered-infectivity-refused.md)
- [A fork that replaced first doses by second doses gave none](bug-fork-replaced-to-campaign-gives-no-doses.md)
- [A fork's request id ignored the parent](bug-fork-request-id-ignores-parent.md)
- [A repeated fork got 404 after its parent's deletion](bug-fork-retry-after-parent-deletion.md)
- [A vaccination whose index went to a later campaign exceeded its count](bug-fork-shifted-campaigns-exceed-count.md)
- [A fork ignored a new source of bfs or sssp](bug-fork-source-ignored.md)
- [A fork's `ticks_per_day` turned birthdays into deaths](bug-fork-ticks-per-day-kills-everyone.md)
- [A fork gave drawn transitions other targets](bug-fork-transition-index-changes-outcome.md)
- [A fork that changes the start of two started vaccinations is refused](bug-fork-two-edited-starts-refused.md)
- [A fork vaccinated more people than `count`](bug-fork-vaccination-exceeds-count.md)
- [A fork that added a jar was refused for its parent's default](bug-fork-with-jar-inherits-standby.md)
- [A run with few large shards was admitted, and then paused for disk](bug-fragmented-disk-admits-run.md)
- [A queued run's reason showed more unreserved memory than it needed](bug-fragmented-memory-reason.md)
- [A full disk stopped the commit log, and so every deletion](bug-full-disk-blocks-deletion.md)
- [A run lost its priority for good after a disk was full for 80 s](bug-full-disk-demotes-high-priority-run.md)
- [A gap after the last output part was not noticed](bug-gap-after-last-output-part.md)
- [Runs hung after the recovery from outdated coordinators](bug-given-up-commits-hang-runs.md)
- [Graph manifests did not count toward the commit log's limit](bug-graph-manifests-outside-state-limit.md)
- [The upload that repaired a graph was confirmed without copies](bug-graph-reupload-confirmed-without-copies.md)
- [A Graphalytics graph in parts lost its direction](bug-graphalytics-parts-lose-direction.md)
- [`--people` hid the vertices of `NAME.v`](bug-graphalytics-people-drops-vertices.md)
- [A group column's function was ignored](bug-group-column-function-ignored.md)
- [A group column could return an index without a label](bug-group-label-index-unchecked.md)
- [Runs of descending size ended a worker](bug-guaranteed-heap-parts-end-worker.md)
- [The error for an id with a leading `#` named a remedy that was refused too](bug-hash-id-advice-incomplete.md)
- [`--header` dropped the first edge below NumPy's header](bug-header-option-drops-edge-below-comment-header.md)
- [`--header` still dropped an edge below other comment headers](bug-header-option-drops-edge-below-unknown-names.md)
- [A header cell with a line break was refused](bug-header-with-line-break.md)
- [A people table without a header can be refused (a documented refusal)](bug-headerless-people-table-refused.md)
- [A run near the heap limit for executors did not resume after a worker's restart](bug-heap-limit-run-never-resumes-after-worker-restart.md)
- [On several workers, a run waited without end for the executors' heap of a paused run](bug-heap-refusal-on-several-workers-hangs-run.md)
- [A run that could never continue pre-empted all lower runs without end](bug-heap-stalled-run-preempts-others.md)
- [One hung disk stopped a run from storing its results](bug-hung-disk-blocks-export.md)
- [Some iterations over identity keys were not refused](bug-identity-table-iterated-unchecked.md)
- [Immunity through a seed into a susceptible state was refused](bug-immunity-through-seed-refused.md)
- [A graph with a manifest above 15 MiB imported, but could not be uploaded](bug-imported-graph-too-large-to-upload.md)
- [A tiny infectivity attribute that a susceptibility offset was rounded up](bug-infectivity-attribute-clamped-silently.md)
- [The lower tail of an infectivity attribute failed the run](bug-infectivity-attribute-tail-fails-run.md)
- [Extreme infectivities were clamped](bug-infectivity-clamped-silently.md)
- [`cluster init` renamed running non-voters](bug-init-renames-non-voters.md)
- [A kill during a graph's replacement left neither graph](bug-interrupted-replacement-destroys-graph.md)
- [The common pool changed a jar's results](bug-jar-common-pool-differs.md)
- [A jar's process accepted a damaged graph file](bug-jar-graph-transfer-unchecked.md)
- [A lookup table was refused as an iteration](bug-jar-lookup-table-refused.md)
- [Hashing an object loaded its optional dependencies](bug-jar-optional-dependency-hash.md)
- [A jar's output preceded the run id](bug-jar-print-corrupts-run-id.md)
- [A jar that copied an identity map with `putAll` completed](bug-jar-putall-of-identity-map-completes.md)
- [A jar that copied an identity map into a wrapper completed](bug-jar-putall-through-wrapper-completes.md)
- [Triggers were refused as the keys of a hash table](bug-jar-trigger-key-refused.md)
- [A partition cost a pending snapshot a copy](bug-k10-shared-blob-deleted-during-partition.md)
- [A start on a full disk, and a snapshot received during a member's own](bug-k13-full-disk-and-snapshot-race.md)
- [Two jars executed in turn, and the second "waited for CPU"](bug-k15-jars-wait-for-cpu.md)
- [Minutes without a commit after the loss of all worker disks on overloaded cores (open)](bug-k16-recovery-on-overloaded-cores.md)
- [Recoveries without a fault, and false states](bug-k17-needless-recoveries.md)
- [Two flipped bits cancelled in a state checksum](bug-k3-cancelling-flips.md)
- [A miscalculation was committed under the default `verify`](bug-k3-miscalculation-is-committed.md)
- [A run with a failure lost its unsealed rows](bug-k8-cancelled-run-loses-unsealed-rows.md)
- [A lost history was not restored for the forks of a deleted run, or if 0.1.0 wrote it](bug-k8-deleted-parents-history.md)
- [Some lost data is never recomputed (open)](bug-k8-lost-data-is-not-recomputed.md)
- [A lost snapshot cannot be recomputed after a rule is corrected (open)](bug-k8-snapshot-lost-before-rule-correction.md)
- [A coordinator voted without the histories that it could not fetch](bug-k9-voter-lacks-history.md)
- [A fault test waited for a pause that a snapshot made unnecessary](bug-kill-at-snapshot-tick-skips-pause.md)
- [`cluster start` could create a second commit log](bug-killed-first-start-creates-second-log.md)
- [After an upgrade, a coordinator that was killed while it copied the commit log refused every start](bug-killed-join-after-upgrade-refuses-restart.md)
- [A local run that was killed during its cleanup could not be repeated](bug-killed-local-run-cleanup-blocks-repetition.md)
- [A current coordinator deleted the only current log (open in part)](bug-known-k1-two-outdated-coordinators.md)
- [The old values of a checkpoint exceeded a worker's memory](bug-known-k11-checkpoint-copy-exceeds-memory.md)
- [Output rows ended the worker](bug-known-k12-output-rows-end-worker.md)
- [Commands executed a stranger's jar unasked](bug-known-k19-verify-executes-jar.md)
- [A flipped bit in a graph copy committed wrong ticks](bug-known-k2-graph-copy-flip.md)
- [Both executions agreed on a value in static state (open)](bug-known-k4-static-state-agrees.md)
- [A block that depends on other rows completed with wrong results](bug-known-k5-block-depends-on-other-rows.md)
- [A wrong deferral served wrong ticks](bug-known-k5-wrong-defer-declaration.md)
- [One mistyped id turned all ids into text](bug-known-k6-mistyped-id.md)
- [The pandas header `0,1` was read as an edge](bug-known-k6-pandas-header.md)
- [A misspelled key of a referenced file was ignored](bug-known-k6-referenced-key.md)
- [A resumed sweep reused damaged or foreign results](bug-known-k7-sweep-reuses-damaged-parquet.md)
- [A KONECT size line of two numbers disabled the truncation check](bug-konect-size-line-of-two-numbers.md)
- [Concurrent large JSON bodies had no budget on a coordinator](bug-large-bodies-have-no-budget.md)
- [Large ended runs blocked their owner's submissions](bug-large-finished-runs-block-submissions.md)
- [A jar's large result paused and resumed its run without end](bug-large-jar-reply-pauses-repeatedly.md)
- [A run with a large shard stayed paused although it fitted](bug-large-shard-fragmentation.md)
- [With `--header`, the header of a later part became an edge](bug-later-part-header-imported-as-edge.md)
- [Short pauses of the leader postponed repairs without limit](bug-leader-pauses-postpone-output-repair.md)
- [No run started while the leader was cut off from the workers](bug-leader-without-workers-starts-nothing.md)
- [A leading row with an id such as `#a` was dropped if a comment followed](bug-leading-hash-id-above-comment-is-dropped.md)
- [The chart's legend showed another tick after a resize](bug-legend-tick-after-resize.md)
- [A life table's last row ignored its `n`](bug-life-table-last-row-ignores-n.md)
- [`verify = "all"` hung or was ignored without a cluster](bug-local-run-verify-all-hangs.md)
- [Rows with a localized spreadsheet error were dropped as comments](bug-localized-error-row-dropped.md)
- [Rounded codes were still accepted above 2^53 or beside a leading zero](bug-long-rounded-codes-accepted.md)
- [One unreadable page of finished runs stopped all repairs](bug-lost-catalog-page.md)
- [A lost page of finished runs still blocked `run`](bug-lost-page-blocks-run-command.md)
- [A lost page of finished runs blocked submissions](bug-lost-page-blocks-submissions.md)
- [`/metrics` reported no quorum while a page of finished runs was unreadable](bug-lost-page-hides-metrics.md)
- [One half-open connection hung a command for good](bug-lost-response-hangs-client.md)
- [A result directory did not record that its tables may lack rows](bug-lost-rows-warning-not-recorded.md)
- [A malformed chunked body got status 503](bug-malformed-chunk-gets-503.md)
- [Many fields times many shards ended the worker](bug-many-fields-end-worker.md)
- [Two runs of thousands of shards stalled their worker and coordinator](bug-many-shards-exhaust-heap.md)
- [A miscalculated setup round was committed, and counted as verified](bug-miscalculated-setup-term-is-committed.md)
- [Miscalculated state outside the digest was committed as verified](bug-miscalculated-timer-is-committed-as-verified.md)
- [One machine that kept miscalculating failed a run that the others could finish](bug-miscalculating-worker-fails-run.md)
- [Without a standby, a miscalculated tick is committed (open)](bug-miscalculation-without-a-standby.md)
- [A missing part went unnoticed in a directory or a pattern](bug-missing-part-in-directory-accepted.md)
- [A model exception paused its run while one of three workers was down](bug-model-exception-pauses-run-with-dead-worker.md)
- [A model exception paused a run with `verify = "all"` that needed every machine](bug-model-exception-pauses-verify-all-run.md)
- [`--set model.name` was ignored for a jar with `class`](bug-model-name-override-ignored.md)
- [A series within a referenced file was ignored](bug-nested-series-file-ignored.md)
- [A run on a nearly full disk hung after a failover or a pre-emption](bug-new-epoch-waits-for-log-headroom.md)
- [One code became the labels `1` and `1.0`](bug-numeric-label-split-across-parts.md)
- [An earlier release's graph export was refused](bug-old-graph-export-refused.md)
- [A stored run's unsent payloads failed its fork's recovery](bug-old-payloads-fail-fork-recovery.md)
- [Without a standby, the recomputed rows of an earlier release's run were not compared](bug-old-runs-recomputed-rows-are-not-compared.md)
- [Older runs pre-empted another owner's run that was ahead of them](bug-older-runs-preempt-fair-share-backfill.md)
- [A run paused for good when its only machine was replaced](bug-one-machine-replaced.md)
- [A run that preceded the only worker's heartbeat never started](bug-one-machine-submit-before-worker.md)
- [One miscalculation in a recomputation withdrew the right ticks of a jar](bug-one-recomputation-withdraws-replayed-ticks.md)
- [A coordinator that could not reach the commit log kept its runs](bug-one-way-partition-freezes-run.md)
- [The recovery from outdated coordinators halted on a worker's witness](bug-outdated-procedure-halts-on-worker-witness.md)
- [Processes executed the previous build from the start-up cache](bug-outdated-startup-cache-used.md)
- [Results replaced a user's file](bug-output-overwrites-input-file.md)
- [Output rows of consecutive ticks ended a worker with a small heap](bug-output-rows-of-several-ticks-end-worker.md)
- [Overlapping repairs deleted output rows](bug-overlapping-output-repairs-drop-rows.md)
- [A run that no worker could hold turned off the standbys of all other runs](bug-oversized-paused-run-disables-other-runs-standbys.md)
- [The first run of the queue could not pre-empt a run that had overtaken it](bug-overtaken-run-starves.md)
- [The header `sender,recipient,0` became an edge](bug-pandas-count-header-as-edge.md)
- [A bit flip in one worker's parameters failed the run and withdrew verified ticks](bug-parameter-flip-withdraws-verified-ticks.md)
- [Parquet durations arrived in their storage unit](bug-parquet-duration-raw-units.md)
- [Sources in a pandas index reversed all edges](bug-parquet-index-reverses-edges.md)
- [The manifest listed a column that the Parquet file lacked](bug-parquet-names-differ-from-manifest.md)
- [A pandas range index of ids was missed](bug-parquet-range-index-misread.md)
- [Unnamed index levels reversed all edges](bug-parquet-unnamed-multiindex-reverses-edges.md)
- [A part that ended after its comments was accepted](bug-part-truncated-to-comments-accepted.md)
- [A worker that reached no other worker stopped forks](bug-partition-blocks-forks.md)
- [`--partition-by` split a value needlessly](bug-partition-by-splits-needlessly.md)
- [A part with reordered columns had its edges reversed](bug-parts-column-order-reverses-edges.md)
- [A run that only an idle cluster admitted waited behind any paused run](bug-paused-run-blocks-queue.md)
- [Waiting runs of low priority paused an executing run of high priority](bug-paused-runs-take-heap-of-executing-run.md)
- [A run was paused on disks with 1.9 times its estimate](bug-paused-with-twice-the-estimated-disk.md)
- [An ignored column of people was not reported](bug-people-first-column-dropped-silently.md)
- [Parts of a people table became edge files](bug-people-parts-imported-as-edges.md)
- [A weekly table had an extra row while its run was unfinished](bug-period-table-has-extra-row-during-run.md)
- [Pre-emptions and unrelated faults failed a correct run](bug-preemptions-count-as-corrupt-attempts.md)
- [The Python client deadlocked on a command's stdout](bug-python-deadlocks-on-stdout.md)
- [The handle of an undone run returned the tables of another run](bug-python-handle-reads-and-deletes-other-run.md)
- [Python raised `OSError` for an override above 128 KiB](bug-python-long-override-raises-oserror.md)
- [Python did not report rows that an earlier release may have lost](bug-python-omits-lost-rows-warning.md)
- [Python raised the base exception in an outage](bug-python-outage-wrong-exception.md)
- [A `request_id` of type `UUID` or `int` was reported as a reused run id](bug-python-request-id-reported-as-reused.md)
- [After a restoration, a Python `Run` read, forked and deleted the other run with its id](bug-python-run-acts-on-reused-id.md)
- [`read_table` silently omitted committed ticks](bug-python-table-silently-truncated.md)
- [`read_ticks` lacked the counters that a fork adds](bug-python-ticks-lack-fork-counters.md)
- [Python truncated a label at NUL](bug-python-truncates-label-at-nul.md)
- [One rack held every copy of a graph file](bug-rack-holds-all-graph-copies.md)
- [A run on a busy cluster had all replicas in one rack](bug-rack-run-placed-in-one-rack.md)
- [One read-only disk stopped forks and exports](bug-read-only-disk-blocks-forks.md)
- [`read_table` returned ticks that became suspect during its wait](bug-read-table-misses-suspect-ticks.md)
- [`read_table` timed out on a healthy long run](bug-read-table-times-out-on-long-run.md)
- [A recomputation stored rows that it had miscalculated](bug-recomputation-stores-miscalculated-rows.md)
- [An ended run with a record above 64 MiB stays in the commit log (open)](bug-record-above-64-mib-stays-in-log.md)
- [A shard whose signals a worker refused did not pause its run with that limit](bug-refused-signals-pause-repeatedly.md)
- [A threshold by group ended every coordinator](bug-regional-threshold-kills-coordinators.md)
- [An oversized commit was retried forever](bug-regional-threshold-never-commits.md)
- [A renamed sweep lost its runs to a copy with its former name](bug-renamed-sweep-loses-runs-to-copy.md)
- [A new host name paused every run of a cluster of one machine](bug-renamed-worker-pauses-all-runs.md)
- [The snapshot from which a repair starts marked a sampled jar's ticks](bug-repair-snapshot-marks-sampled-jar.md)
- [The HTTP API dropped the first of two equal keys](bug-repeated-json-key-accepted.md)
- [Repeated outages postponed a takeover without limit](bug-repeated-outages-postpone-takeover.md)
- [A repeated vaccine was given in every tick](bug-repeated-vaccine-doses-every-tick.md)
- [A replaced coordinator's machine took its replacement's name in the heartbeats](bug-replaced-coordinator-sends-heartbeats.md)
- [A replaced coordinator's old machine took the vote again](bug-replaced-coordinator-takes-vote.md)
- [A requested snapshot of the final tick was dropped](bug-requested-final-snapshot-evicted.md)
- [A requested snapshot was aborted without a fault](bug-requested-snapshot-aborted-without-fault.md)
- [A lost snapshot of `snapshot_ticks` was not restored](bug-requested-snapshot-stays-lost.md)
- [After a restart, a run committed on one machine of three](bug-restart-commits-on-one-machine.md)
- [A restarted coordinator exhausted the leader's heap](bug-restart-with-large-log-ends-leader.md)
- [Leaders that kept restarting postponed repairs](bug-restarting-leaders-postpone-repairs.md)
- [A repeated request id returned an earlier release's results](bug-resubmission-returns-uncorrected-run.md)
- [The stored rows of a cancelled run on full disks could not be read](bug-results-hang-after-cancel.md)
- [`results` needed heap for the rows of a whole tick](bug-results-need-heap-for-a-tick.md)
- [The results of an old run waited for a recomputation that could not start](bug-results-of-old-run-wait-for-recomputation.md)
- [The first `results` after an upgrade replaced an old jar's rows](bug-results-replace-rows-of-old-jar-run.md)
- [`results --to` of a failed run waited for rows that it did not need](bug-results-to-waits-for-recomputation.md)
- [Reading the results of an old jar's run withdrew its ticks](bug-results-withdraw-old-jar-run.md)
- [`verify = "replay"` continued a sampled run](bug-resume-keeps-sampled-verify.md)
- [A local run resumed with an earlier release's results](bug-resumed-local-run-is-uncorrected.md)
- [A paused run lost its priority after a worker's outage](bug-resumed-run-loses-priority.md)
- [A resumed sweep took another run for its fork after a restoration](bug-resumed-sweep-stores-other-run-after-restore.md)
- [An outdated log grew past the sequence that a worker had seen](bug-rollback-guard-counts-own-proposals.md)
- [Codes that a spreadsheet had rounded became an integer attribute](bug-rounded-codes-in-people-table.md)
- [Ids rounded to six digits merged people](bug-rounded-ids-merged.md)
- [The engine's row buffers kept a whole tick's rows on the heap](bug-row-buffers-keep-a-tick.md)
- [The lost rows before a suspect tick were never recomputed](bug-rows-before-suspect-tick-stay-lost.md)
- [Output rows below their limit ended the worker or stalled the run](bug-rows-below-limit-end-worker.md)
- [`rt` of an unfinished run looked final](bug-rt-of-unfinished-run-looks-final.md)
- [`run` replaced the results of a concurrent command](bug-run-ignores-locked-output.md)
- [`run --output` gave up in an outage after the run](bug-run-output-exits-in-outage.md)
- [A run's event said that it was pre-empted for itself](bug-run-preempted-for-its-own-id.md)
- [A sample `12_3` became 123](bug-sample-label-read-as-number.md)
- [Samples refused two documented date forms](bug-samples-refuse-documented-dates.md)
- [A schedule's weekdays had to be lower case](bug-schedule-weekday-letter-case.md)
- [A second execution blamed the model for a damaged graph copy](bug-second-execution-blames-model-for-graph-copy.md)
- [Seeded recovered people had no immunity](bug-seed-immunity-without-path.md)
- [A seed of an exposed person was no case in `rt`](bug-seed-missing-from-rt.md)
- [A later seed changed earlier ticks](bug-seed-position-changes-earlier-ticks.md)
- [Send queues kept spilled outboxes on the heap](bug-send-queues-outside-heap-budget.md)
- [The log of setup rounds grew quadratically with the seeds](bug-setup-log-of-count-seeds-ends-worker.md)
- [Stopping a worker counted as a crash of the jar](bug-shutdown-counts-as-jar-crash.md)
- [The disk estimate of `results` omitted the file that sorts a large tick](bug-size-estimate-omits-sort-file.md)
- [`--skip-lines` dropped the first rows of later parts](bug-skip-lines-drops-rows-of-later-parts.md)
- [A slow worker with only standbys set the rate of commits](bug-slow-standby-sets-commit-rate.md)
- [A Slurm job ended if a coordinator failed before `bootstrap`, or if one `status` failed](bug-slurm-job-ends-before-bootstrap.md)
- [The Slurm job did not start on nodes whose name is a loopback address](bug-slurm-job-fails-on-debian-hosts.md)
- [SNAP parts that each declare the total were refused](bug-snap-parts-with-total-count-refused.md)
- [A faulty disk made the leader evict snapshots](bug-snapshots-evicted-beside-faulty-disk.md)
- [Several snapshots in one update could exceed the size of a command](bug-snapshots-exceed-command-size.md)
- [The time of SocioPatterns rows was read as an id](bug-sociopatterns-time-as-id.md)
- [A row whose text id started with `# ` or `% ` was skipped as a comment](bug-spaced-hash-id-skipped-as-comment.md)
- [One burst of spilled bytes limited a run's log for good](bug-spill-reserve-never-falls.md)
- [Spill files and checkpoints of one run's rows filled a small disk](bug-spilled-rows-block-their-own-seal.md)
- [Runs that cannot be recomputed deadlocked on the disk space of their spilled rows](bug-spilled-rows-deadlock-runs-on-disk.md)
- [Split parts with names as ids could not be imported](bug-split-parts-with-names.md)
- [A delayed deletion removed a graph that was registered later](bug-stale-delete-removes-registered-graph.md)
- [Default standbys stalled a run that completes without them](bug-standbys-fill-disk-with-spill-files.md)
- [`cluster start` exited with 0 when its coordinators refused an upgrade](bug-start-hides-refused-upgrade.md)
- [`cluster start` through another path broke a running cluster](bug-start-through-other-path-breaks-cluster.md)
- [A state file of another run remained beside new results](bug-state-file-of-other-run-remains.md)
- [A coordinator could fetch the state again and again](bug-state-transfer-repeats.md)
- [Commands exited with 0 without their output](bug-stdout-write-error-exits-zero.md)
- [A stopped non-voter kept history in the commit log](bug-stopped-non-voter-pauses-run.md)
- [A stored run of a jar failed after the upgrade](bug-stored-jar-meets-new-call-rules.md)
- [A run waited without a reason for a primary on a hung disk](bug-stranded-primary.md)
- [A copy of a part doubled its edges](bug-stray-part-doubles-edges.md)
- [Stray quotes still joined rows that had spaces](bug-stray-quotes-drop-rows-with-spaces.md)
- [Stray quotes still joined rows with a trailing separator or text ids](bug-stray-quotes-drop-rows-with-trailing-separator.md)
- [Two stray quotes dropped the rows between them](bug-stray-quotes-join-rows.md)
- [Stray quotes still joined rows in the header, beside `""`, and with `--escaped-formulas`](bug-stray-quotes-still-drop-rows.md)
- [Differences were from the wrong point of the baseline's grid](bug-sweep-baseline-with-grid.md)
- [A sweep could not resume after a fork's parent was deleted](bug-sweep-blocked-after-parent-deletion.md)
- [A sweep's charts invented and omitted ticks](bug-sweep-chart-pads-with-zero.md)
- [`--delete-runs` deleted a graph that a user had stored with `run`](bug-sweep-deletes-graph-of-later-run.md)
- [After a restoration, `--delete-runs` could delete a user's upload](bug-sweep-deletes-upload-after-restoration.md)
- [`--delete-runs` deleted a user's graph](bug-sweep-deletes-users-graph.md)
- [A sweep that set `model.class` and `model.name` discarded the class](bug-sweep-drops-model-class.md)
- [A sweep's file override discarded a grid value](bug-sweep-file-discards-grid-key.md)
- [A sweep forked on the wrong date](bug-sweep-fork-date-uses-base-calendar.md)
- [A file-system snapshot of a sweep could delete the original's runs](bug-sweep-id-shared-by-snapshot.md)
- [A scenario replaced the value in a sweep's label](bug-sweep-label-replaced-by-scenario.md)
- [A merged table had two columns of one name](bug-sweep-merged-table-repeats-column.md)
- [A sweep on a graph with many labels exhausted a coordinator's heap](bug-sweep-on-many-labels-kills-coordinator.md)
- [A sweep reported another run's results under a row's label](bug-sweep-reuses-other-runs-directory.md)
- [A repeated sweep stopped at a damaged manifest](bug-sweep-stops-at-damaged-manifest.md)
- [A sweep that outlasted a restoration stored the results of another run](bug-sweep-stores-other-runs-results-after-restoration.md)
- [A sweep took a full disk for an outage](bug-sweep-waits-on-full-disk.md)
- [A table that one fork removed and the next added again had a gap](bug-table-added-again-has-gap.md)
- [A threshold sweep refused a fork that is valid only in the middle of a run](bug-threshold-fork-valid-only-in-between.md)
- [A threshold sweep refused a valid fork](bug-threshold-sweep-refuses-valid-fork.md)
- [A machine that caused model exceptions or wrong signal totals failed a valid run](bug-throwing-worker-fails-run.md)
- [A certain infection with a tiny multiplier infected nobody](bug-tiny-strength-infects-nobody.md)
- [A write that lacked only its last byte could keep a member from starting](bug-torn-checksum-byte-stops-member.md)
- [Trimming left all copies in one rack](bug-trimming-leaves-one-rack.md)
- [A truncated part among several SNAP files was accepted](bug-truncated-part-accepted.md)
- [A run paused for disk although two copies of each shard fitted](bug-two-copies-would-fit.md)
- [Long decimals and corrupt pages of Parquet files were misread](bug-u1-parquet-misread.md)
- [A replaced vaccine inherited another's dose records](bug-U2.md)
- [A replicate without events peaked in tick 0](bug-U3.md)
- [Thousands of `count` seeds ended a worker](bug-u4-count-seeds-end-worker.md)
- [The dashboard and the events reported faults that had not happened](bug-u5-false-states.md)
- [The dashboard listed other runs, and showed the values of other ticks](bug-u6-wrong-values.md)
- [A stalled fsync ended a coordinator](bug-u7-stalled-disk-ends-coordinator.md)
- [An undone drain left runs with one replica](bug-undone-drain-leaves-one-replica.md)
- [An uneven takeover hung a run that fitted into the survivors' heaps](bug-uneven-takeover-hangs-run-that-fits-heaps.md)
- [One unreadable file made a disk faulty for good](bug-unreadable-blob-is-a-permanent-fault.md)
- [One unreadable disk stopped every new run](bug-unreadable-disk-blocks-runs.md)
- [Intact blob files were deleted because they could not be opened](bug-unreadable-last-copies-deleted.md)
- [Runs deadlocked on the heap for their unsealed rows](bug-unsealed-rows-deadlock-runs.md)
- [Unused metadata of pandas made a file unreadable](bug-unused-pandas-metadata-refuses-parquet.md)
- [The advice of a refused upgrade failed for a pre-empted jar](bug-upgrade-advice-for-preempted-jar.md)
- [The upgrade check missed most reasons for which a jar's run cannot continue](bug-upgrade-check-misses-jar-rules.md)
- [The upgrade's check missed two kinds of snapshot that only the earlier release can recompute](bug-upgrade-check-misses-needed-snapshots.md)
- [A coordinator without a page upgraded while the others refused](bug-upgrade-check-skips-missing-page.md)
- [An upgrade dropped the unsealed rows of a run with a corrected rule](bug-upgrade-drops-unsealed-rows.md)
- [An upgrade dropped the rows of a jar's run although one coordinator refused it](bug-upgrade-of-old-jar-run-drops-rows.md)
- [A JVM that could not start made a valid jar invalid](bug-validator-start-blames-model.md)
- [A `verification` event was repeated or missing after a failover](bug-verification-event-after-failover.md)
- [A run with `verify = "all"` that fitted was paused for good](bug-verify-all-standby-placement.md)
- [`verify` rejects an earlier download of a fork's new weekly table (intended)](bug-verify-fails-earlier-fork-with-added-table.md)
- [`verify` rejected an earlier state file with a percent sign](bug-verify-fails-old-results-with-percent-ids.md)
- [`verify` passed a directory that had lost a state file](bug-verify-passes-without-state-file.md)
- [A wait followed another run after a restoration](bug-wait-follows-reused-run-id.md)
- [A wake scale saw the result of an early update](bug-wake-scale-after-early-update.md)
- [`--weight-scale` was ignored without a weight column](bug-weight-scale-ignored.md)
