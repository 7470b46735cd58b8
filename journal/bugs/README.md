# Bugs

One file per bug. The [README](../../README.md#known-issues) lists the open ones, and [leads](../leads.md) what nobody has tried yet.

- [An abandoned resumption undid a later pause](abandoned-resume-undoes-pause.md)
- [An abandoned upload registered a deleted graph again](abandoned-upload-restores-deleted-graph.md)
- [`--adjacent-only` dropped edges of a small graph](adjacent-only-loses-edges.md)
- [A backfilled run starved all but the first run that it overtook](backfilled-run-starves-second-run.md)
- [With standbys, a difference that the barrier found allowed only two attempts](barrier-difference-gets-two-attempts.md)
- [`--bind` with a real address was unreachable from its own Debian host](bind-on-debian-host.md)
- [Processes listened on all interfaces on Debian](binds-all-interfaces.md)
- [A flipped bit was taken for a torn write](bit-flip-truncates-commit-log.md)
- [The index of stored files could fill a coordinator's heap before its limit applied](blob-index-exceeds-its-estimate.md)
- [A block that skips additions of 0 failed a correct jar](block-skips-zero-additions.md)
- [`cluster bootstrap` started a new history beside exchanged data directories](bootstrap-ignores-foreign-log.md)
- [A pause during the first election left a new cluster without a leader](bootstrap-never-elects-after-pause.md)
- [A failed `cluster bootstrap` could not be repeated](bootstrap-not-repeatable.md)
- [The terms of a setup round ended the worker](census-exhausts-worker-heap.md)
- [`probability = 1` was not certain for a tiny susceptibility](certain-infection-with-tiny-susceptibility.md)
- [`check` compared the names of counters only in the final tick](check-compares-counter-names-only-at-end.md)
- [`check` passed a run with unchecked counters or unreadable ticks](check-ignores-counters-and-unreadable-ticks.md)
- [`check` passed a run whose ticks could not be read](check-passes-unreadable-ticks.md)
- [`check` reported a violation in a correct fork](check-reports-false-violation-in-fork.md)
- [A classifier failed between two active ticks](classifier-called-while-inactive.md)
- [Clients waited too long, or not long enough](client-timeouts.md)
- [Commented-out rows became edges](comment-rows-imported-as-edges.md)
- [A leading row with the id `#` was skipped in a whitespace-separated file](comment-sign-as-leading-id.md)
- [A prose comment was taken for the header](comment-words-as-header.md)
- [The commented-out rows of an EpiHiper part became edges](commented-epihiper-part-imported.md)
- [A part whose rows were all commented out was read as rows](commented-part-read-as-rows.md)
- [A commented-out row became an edge unless its file had recognized names](commented-row-imported-without-known-header.md)
- [A commented-out row of a series or of samples was used](commented-row-in-scenario-table.md)
- [With text ids, a commented-out row was an edge](commented-row-with-text-ids.md)
- [Two bootstraps replace each other's members](concurrent-bootstraps-livelock.md)
- [Two graph exports wrote into one table](concurrent-exports-corrupt.md)
- [Two exports wrote into one file](concurrent-exports-share-file.md)
- [Concurrent uploads of a large manifest ended a coordinator](concurrent-large-uploads-end-coordinator.md)
- [Two workers with one name replaced each other without end](container-workers-share-name.md)
- [A Hudi table, or a part in two formats, repeated edges](converted-parts-double-edges.md)
- [A copy of a local cluster answered the clients of its original](copied-cluster-answers-for-original.md)
- [A copied sweep deleted the original's runs](copied-sweep-deletes-original-runs.md)
- [Each attempt to open a corrupt log leaked 16 MiB](corrupt-log-leaks-direct-memory.md)
- [A corrupt received snapshot replaced an intact log](corrupt-received-snapshot-purges-log.md)
- [Count tables omitted leading rows of zeros](count-tables-omit-zero-rows.md)
- [A crash during a snapshot's installation left a log that could not be opened](crash-during-snapshot-install.md)
- [A crash while Ratis truncated a closed segment left a log that could not be opened](crash-during-truncation.md)
- [A damaged start-up cache stopped a process for good](damaged-startup-cache-stops-process.md)
- [The dashboard's filter missed a number as its card showed it](dashboard-filter-misses-shown-number.md)
- [The dashboard's filter missed values below 0.001](dashboard-filter-misses-small-values.md)
- [One unreadable run hid the settings of later runs from the dashboard's filter](dashboard-filter-stops-at-unreadable-run.md)
- [The dashboard showed an earlier cluster's curves](dashboard-shows-earlier-clusters-run.md)
- [An open dashboard showed an undone run under its reused id](dashboard-shows-undone-run-after-restore.md)
- [A dashboard in a background tab showed the curves of an undone run](dashboard-shows-undone-run.md)
- [The dashboard showed `not measured` for a verification event](dashboard-verification-not-measured.md)
- [Python could not repeat a fork at a date after its parent's deletion](date-fork-retry-needs-parent.md)
- [People were detected and isolated in the tick of their death](dead-counted-as-detected.md)
- [A deferral had no end event after a recomputation](deferral-lacks-end-event.md)
- [A deferred update that adds 0 failed a correct jar](deferred-update-adds-zero.md)
- [A replaced payload failed a correct jar](deferred-update-replaces-broadcast.md)
- [`--delete-runs` could remove the graph of a starting sweep](delete-runs-removes-graph-of-starting-sweep.md)
- [A deleted working directory made a cluster refuse every jar](deleted-working-directory-refuses-jars.md)
- [A partition of a Delta Lake table was imported with its deleted rows](delta-partition-accepted.md)
- [`demo` killed a worker and reported no takeover](demo-reports-no-takeover.md)
- [A demoted run did not regain its priority when disk space was freed](demoted-run-ignores-freed-disk.md)
- [Two dense runs were admitted together, and deadlocked within their disk reservations](dense-runs-deadlock-within-disk-reservations.md)
- [A derived random stream drew the declared one's values](derived-stream-key-ignored.md)
- [A run that could never start discarded a higher run's state without end](disk-stalled-run-discards-higher-run.md)
- [A drain counted a replica that lacked committed ticks](drain-counts-outdated-replica.md)
- [A drain that left two machines never returned](drain-hangs-below-three-machines.md)
- [`drain` waited for shards of a pre-empted run that no worker had](drain-hangs-on-preempted-fork.md)
- [A pre-empted run held a drain](drain-hangs-on-preempted-run.md)
- [`drain` did not return although idle workers had room for the shard](drain-ignores-idle-workers.md)
- [The drain of a lost machine waited for a snapshot](drain-of-lost-machine-never-ends.md)
- [A drain ended although the worker had the last copy of a blob](drain-omits-unreadable-last-copy.md)
- [A drain returned while the worker had the only copies](drain-returns-with-only-copies.md)
- [A drain within one of two machines never returned](drain-small-cluster.md)
- [`drain` waited for minutes while a heavy run executed](drain-stalls-on-busy-run.md)
- [A drain stopped the commits of heavy shards for up to 40 s](drain-stops-heavy-commits.md)
- [A drain waited for the memory of a paused run](drain-waits-for-paused-run.md)
- [A drain did not say what it waited for](drain-waits-without-reason.md)
- [Early updates kept a whole tick's rows on the heap](early-updates-keep-a-tick.md)
- [The working directory's name changed the edges](enclosing-directory-as-edge-column.md)
- [A directory above the input changed EpiHiper and SocioPatterns graphs](enclosing-directory-changes-epihiper-and-sociopatterns.md)
- [Ended runs kept their executors on the heap, and ended the worker](ended-runs-keep-heap-and-end-worker.md)
- [One EpiHiper activity became two layers, and `--skip-lines` was ignored](epihiper-activity-in-two-layers.md)
- [The main effect of an EpiHiper sweep was the peak of the initial state](epihiper-sweep-main-effect-is-peak-of-s.md)
- [A drain never ended, because a standby yielded one plan too late](evacuation-refused-before-standby-yields.md)
- [Runs waited for each other's executors on the heap](executors-deadlock-on-heap.md)
- [An export waited for a machine that had been drained](export-after-shrink.md)
- [A position was taken for a column's name](export-categorical-position.md)
- [An export gave a running run's memory to later runs](export-gives-running-runs-memory-to-later-run.md)
- [On one machine, the export of an old run's fork hung although the fork fitted the heap](export-of-old-runs-fork-hangs-on-heap.md)
- [An export on a machine that the run had excluded failed the run](export-on-excluded-machine-fails-run.md)
- [`export` replaced a file of a result directory](export-replaces-result-file.md)
- [An export of a large live run waited until that run ended](export-waits-for-its-run.md)
- [The export of a person with the text id `id` could not be imported](export-with-id-named-id-refused.md)
- [A valid field with line breaks could not be imported](export-with-multiline-label-refused.md)
- [Entries whose fsync had failed were later counted as durable](failed-fsync-then-power-loss.md)
- [The last ticks of an earlier release's run with a corrected rule cannot be checked for lost rows (open)](failed-old-run-may-lack-last-rows.md)
- [Two failures ended the repair of a run for good](failed-repair-is-never-repeated.md)
- [A failed sweep left tables of two studies](failed-sweep-leaves-mixed-tables.md)
- [A faulty disk counted as a full one in another locale](faulty-disk-in-other-locale.md)
- [The filter found nothing for "run 14"](filter-misses-card-text.md)
- [A run never completed while a follower's replay was blocked](final-audit-waits-for-blocked-follower.md)
- [Finished runs could fill a coordinator's heap](finished-runs-fill-coordinator-heap.md)
- [Read errors on one worker failed a run](flaky-reads-fail-run.md)
- [A fork's `activations` had wrong start and stop rows](fork-activations-miss-start-and-stop.md)
- [The first row of a fork's new weekly table claimed a whole week](fork-added-weekly-table-miscounts-ticks.md)
- [A fork at the tick of a stored fork differed from it](fork-at-old-forks-tick-differs.md)
- [A fork's replacement of a campaign by a stronger one missed its recipients](fork-booster-misses-recipients.md)
- [A fork changed a table's period or added dates](fork-changes-table-columns.md)
- [A fork changed a derived column's shared rows](fork-derived-level-to-events.md)
- [A fork redrew everyone's susceptibility](fork-factor-order-redraws-susceptibility.md)
- [A fork's first checkpoints ignored the budget](fork-import-exceeds-checkpoint-budget.md)
- [A fork isolated cases of 50 ticks earlier](fork-isolates-stale-waiting-cases.md)
- [A moved and edited vaccination exceeded its count](fork-moved-and-edited-vaccination-exceeds-count.md)
- [A seed that a fork moved acted twice](fork-moves-earlier-seed.md)
- [A fork's new contact state acted one tick late](fork-new-contact-state-late.md)
- [A new target was ignored beside a parallel transition](fork-new-target-ignored-beside-parallel-transition.md)
- [An unchanged fork of a stored epidemic run differed from it](fork-of-old-epidemic-run-differs.md)
- [An unchanged fork of a stored jar drew other values](fork-of-old-jar-run-changes-draws.md)
- [A fork of a stored jar had negative counts](fork-of-old-jar-run-miscounts-groups.md)
- [In a fork of a parent with unverified ticks, one worker still withdrew agreed ticks](fork-of-unverified-parent-withdraws-agreed-ticks.md)
- [A fork dropped overrides within a referenced file](fork-override-in-file-ignored.md)
- [A fork ignored pagerank's further iterations](fork-pagerank-iterations-ignored.md)
- [A fork recounted the cases of shared ticks](fork-recounts-cases-of-shared-ticks.md)
- [A fork read a gauge's changes as events](fork-redefines-gauge-as-events.md)
- [A fork made recovered people susceptible without their immunity](fork-reinfection-without-immunity.md)
- [A vaccination that took the index of an ended one exceeded its count](fork-removed-campaign-shifts-next-exceeds-count.md)
- [A fork that only reordered the factors of `infectivity` was refused](fork-reordered-infectivity-refused.md)
- [A fork that replaced first doses by second doses gave none](fork-replaced-to-campaign-gives-no-doses.md)
- [A fork's request id ignored the parent](fork-request-id-ignores-parent.md)
- [A repeated fork got 404 after its parent's deletion](fork-retry-after-parent-deletion.md)
- [A vaccination whose index went to a later campaign exceeded its count](fork-shifted-campaigns-exceed-count.md)
- [A fork ignored a new source of bfs or sssp](fork-source-ignored.md)
- [A fork's `ticks_per_day` turned birthdays into deaths](fork-ticks-per-day-kills-everyone.md)
- [A fork gave drawn transitions other targets](fork-transition-index-changes-outcome.md)
- [A fork that changes the start of two started vaccinations is refused](fork-two-edited-starts-refused.md)
- [A fork vaccinated more people than `count`](fork-vaccination-exceeds-count.md)
- [A fork that added a jar was refused for its parent's default](fork-with-jar-inherits-standby.md)
- [A run with few large shards was admitted, and then paused for disk](fragmented-disk-admits-run.md)
- [A queued run's reason showed more unreserved memory than it needed](fragmented-memory-reason.md)
- [A full disk stopped the commit log, and so every deletion](full-disk-blocks-deletion.md)
- [A run lost its priority for good after a disk was full for 80 s](full-disk-demotes-high-priority-run.md)
- [A gap after the last output part was not noticed](gap-after-last-output-part.md)
- [Runs hung after the recovery from outdated coordinators](given-up-commits-hang-runs.md)
- [Graph manifests did not count toward the commit log's limit](graph-manifests-outside-state-limit.md)
- [The upload that repaired a graph was confirmed without copies](graph-reupload-confirmed-without-copies.md)
- [A Graphalytics graph in parts lost its direction](graphalytics-parts-lose-direction.md)
- [`--people` hid the vertices of `NAME.v`](graphalytics-people-drops-vertices.md)
- [A group column's function was ignored](group-column-function-ignored.md)
- [A group column could return an index without a label](group-label-index-unchecked.md)
- [Runs of descending size ended a worker](guaranteed-heap-parts-end-worker.md)
- [The error for an id with a leading `#` named a remedy that was refused too](hash-id-advice-incomplete.md)
- [`--header` dropped the first edge below NumPy's header](header-option-drops-edge-below-comment-header.md)
- [`--header` still dropped an edge below other comment headers](header-option-drops-edge-below-unknown-names.md)
- [A header cell with a line break was refused](header-with-line-break.md)
- [A people table without a header can be refused (a documented refusal)](headerless-people-table-refused.md)
- [A run near the heap limit for executors did not resume after a worker's restart](heap-limit-run-never-resumes-after-worker-restart.md)
- [On several workers, a run waited without end for the executors' heap of a paused run](heap-refusal-on-several-workers-hangs-run.md)
- [A run that could never continue pre-empted all lower runs without end](heap-stalled-run-preempts-others.md)
- [One hung disk stopped a run from storing its results](hung-disk-blocks-export.md)
- [Some iterations over identity keys were not refused](identity-table-iterated-unchecked.md)
- [Immunity through a seed into a susceptible state was refused](immunity-through-seed-refused.md)
- [A graph with a manifest above 15 MiB imported, but could not be uploaded](imported-graph-too-large-to-upload.md)
- [A tiny infectivity attribute that a susceptibility offset was rounded up](infectivity-attribute-clamped-silently.md)
- [The lower tail of an infectivity attribute failed the run](infectivity-attribute-tail-fails-run.md)
- [Extreme infectivities were clamped](infectivity-clamped-silently.md)
- [`cluster init` renamed running non-voters](init-renames-non-voters.md)
- [A kill during a graph's replacement left neither graph](interrupted-replacement-destroys-graph.md)
- [The common pool changed a jar's results](jar-common-pool-differs.md)
- [A jar's process accepted a damaged graph file](jar-graph-transfer-unchecked.md)
- [A lookup table was refused as an iteration](jar-lookup-table-refused.md)
- [Hashing an object loaded its optional dependencies](jar-optional-dependency-hash.md)
- [A jar's output preceded the run id](jar-print-corrupts-run-id.md)
- [A jar that copied an identity map with `putAll` completed](jar-putall-of-identity-map-completes.md)
- [A jar that copied an identity map into a wrapper completed](jar-putall-through-wrapper-completes.md)
- [Triggers were refused as the keys of a hash table](jar-trigger-key-refused.md)
- [A partition cost a pending snapshot a copy](k10-shared-blob-deleted-during-partition.md)
- [A start on a full disk, and a snapshot received during a member's own](k13-full-disk-and-snapshot-race.md)
- [Two jars executed in turn, and the second "waited for CPU"](k15-jars-wait-for-cpu.md)
- [Minutes without a commit after the loss of all worker disks on overloaded cores (open)](k16-recovery-on-overloaded-cores.md)
- [Recoveries without a fault, and false states](k17-needless-recoveries.md)
- [Two flipped bits cancelled in a state checksum](k3-cancelling-flips.md)
- [A miscalculation was committed under the default `verify`](k3-miscalculation-is-committed.md)
- [A run with a failure lost its unsealed rows](k8-cancelled-run-loses-unsealed-rows.md)
- [A lost history was not restored for the forks of a deleted run, or if 0.1.0 wrote it](k8-deleted-parents-history.md)
- [Some lost data is never recomputed (open)](k8-lost-data-is-not-recomputed.md)
- [A lost snapshot cannot be recomputed after a rule is corrected (open)](k8-snapshot-lost-before-rule-correction.md)
- [A coordinator voted without the histories that it could not fetch](k9-voter-lacks-history.md)
- [The event kernel skipped vaccinations and repeated seeds](kernel-keeps-deferred-wakes.md)
- [A fault test waited for a pause that a snapshot made unnecessary](kill-at-snapshot-tick-skips-pause.md)
- [`cluster start` could create a second commit log](killed-first-start-creates-second-log.md)
- [After an upgrade, a coordinator that was killed while it copied the commit log refused every start](killed-join-after-upgrade-refuses-restart.md)
- [A local run that was killed during its cleanup could not be repeated](killed-local-run-cleanup-blocks-repetition.md)
- [A current coordinator deleted the only current log (open in part)](known-k1-two-outdated-coordinators.md)
- [The old values of a checkpoint exceeded a worker's memory](known-k11-checkpoint-copy-exceeds-memory.md)
- [Output rows ended the worker](known-k12-output-rows-end-worker.md)
- [Commands executed a stranger's jar unasked](known-k19-verify-executes-jar.md)
- [A flipped bit in a graph copy committed wrong ticks](known-k2-graph-copy-flip.md)
- [Both executions agreed on a value in static state (open)](known-k4-static-state-agrees.md)
- [A block that depends on other rows completed with wrong results](known-k5-block-depends-on-other-rows.md)
- [A wrong deferral served wrong ticks](known-k5-wrong-defer-declaration.md)
- [One mistyped id turned all ids into text](known-k6-mistyped-id.md)
- [The pandas header `0,1` was read as an edge](known-k6-pandas-header.md)
- [A misspelled key of a referenced file was ignored](known-k6-referenced-key.md)
- [A resumed sweep reused damaged or foreign results](known-k7-sweep-reuses-damaged-parquet.md)
- [A KONECT size line of two numbers disabled the truncation check](konect-size-line-of-two-numbers.md)
- [Concurrent large JSON bodies had no budget on a coordinator](large-bodies-have-no-budget.md)
- [Large ended runs blocked their owner's submissions](large-finished-runs-block-submissions.md)
- [A jar's large result paused and resumed its run without end](large-jar-reply-pauses-repeatedly.md)
- [A run with a large shard stayed paused although it fitted](large-shard-fragmentation.md)
- [With `--header`, the header of a later part became an edge](later-part-header-imported-as-edge.md)
- [Short pauses of the leader postponed repairs without limit](leader-pauses-postpone-output-repair.md)
- [No run started while the leader was cut off from the workers](leader-without-workers-starts-nothing.md)
- [A leading row with an id such as `#a` was dropped if a comment followed](leading-hash-id-above-comment-is-dropped.md)
- [The chart's legend showed another tick after a resize](legend-tick-after-resize.md)
- [An LGL file was imported as edges between neighbors and weights](lgl-weights-imported-as-ids.md)
- [A life table's last row ignored its `n`](life-table-last-row-ignores-n.md)
- [A single-year life table that ended with `85+` killed everyone above 85 at once](life-table-open-interval-kills-all.md)
- [`verify = "all"` hung or was ignored without a cluster](local-run-verify-all-hangs.md)
- [A local sweep published a miscalculated run](local-sweep-publishes-miscalculation.md)
- [Rows with a localized spreadsheet error were dropped as comments](localized-error-row-dropped.md)
- [The logarithmic scale discarded the zoom](log-scale-discards-zoom.md)
- [Rounded codes were still accepted above 2^53 or beside a leading zero](long-rounded-codes-accepted.md)
- [Long texts broke the dashboard's layout](long-text-breaks-dashboard-layout.md)
- [One unreadable page of finished runs stopped all repairs](lost-catalog-page.md)
- [A lost page of finished runs still blocked `run`](lost-page-blocks-run-command.md)
- [A lost page of finished runs blocked submissions](lost-page-blocks-submissions.md)
- [`/metrics` reported no quorum while a page of finished runs was unreadable](lost-page-hides-metrics.md)
- [One half-open connection hung a command for good](lost-response-hangs-client.md)
- [A result directory did not record that its tables may lack rows](lost-rows-warning-not-recorded.md)
- [A malformed chunked body got status 503](malformed-chunk-gets-503.md)
- [Many fields times many shards ended the worker](many-fields-end-worker.md)
- [Two runs of thousands of shards stalled their worker and coordinator](many-shards-exhaust-heap.md)
- [Consecutive migrations all had the first one's time](migrations-share-first-time.md)
- [A miscalculated setup round was committed, and counted as verified](miscalculated-setup-term-is-committed.md)
- [Miscalculated state outside the digest was committed as verified](miscalculated-timer-is-committed-as-verified.md)
- [One machine that kept miscalculating failed a run that the others could finish](miscalculating-worker-fails-run.md)
- [Without a standby, a miscalculated tick was committed](miscalculation-without-a-standby.md)
- [A missing part went unnoticed in a directory or a pattern](missing-part-in-directory-accepted.md)
- [A model exception paused its run while one of three workers was down](model-exception-pauses-run-with-dead-worker.md)
- [A model exception paused a run with `verify = "all"` that needed every machine](model-exception-pauses-verify-all-run.md)
- [`--set model.name` was ignored for a jar with `class`](model-name-override-ignored.md)
- [A series within a referenced file was ignored](nested-series-file-ignored.md)
- [A run on a nearly full disk hung after a failover or a pre-emption](new-epoch-waits-for-log-headroom.md)
- [One code became the labels `1` and `1.0`](numeric-label-split-across-parts.md)
- [An earlier release's graph export was refused](old-graph-export-refused.md)
- [A stored run's unsent payloads failed its fork's recovery](old-payloads-fail-fork-recovery.md)
- [Without a standby, the recomputed rows of an earlier release's run were not compared](old-runs-recomputed-rows-are-not-compared.md)
- [Older runs pre-empted another owner's run that was ahead of them](older-runs-preempt-fair-share-backfill.md)
- [A run paused for good when its only machine was replaced](one-machine-replaced.md)
- [A run that preceded the only worker's heartbeat never started](one-machine-submit-before-worker.md)
- [One miscalculation in a recomputation withdrew the right ticks of a jar](one-recomputation-withdraws-replayed-ticks.md)
- [A coordinator that could not reach the commit log kept its runs](one-way-partition-freezes-run.md)
- [The recovery from outdated coordinators halted on a worker's witness](outdated-procedure-halts-on-worker-witness.md)
- [Processes executed the previous build from the start-up cache](outdated-startup-cache-used.md)
- [Without file locks, commands failed with only "Function not implemented"](output-fails-without-file-locks.md)
- [Results replaced a user's file](output-overwrites-input-file.md)
- [Output rows of consecutive ticks ended a worker with a small heap](output-rows-of-several-ticks-end-worker.md)
- [Overlapping repairs deleted output rows](overlapping-output-repairs-drop-rows.md)
- [A run that no worker could hold turned off the standbys of all other runs](oversized-paused-run-disables-other-runs-standbys.md)
- [The first run of the queue could not pre-empt a run that had overtaken it](overtaken-run-starves.md)
- [The header `sender,recipient,0` became an edge](pandas-count-header-as-edge.md)
- [A bit flip in one worker's parameters failed the run and withdrew verified ticks](parameter-flip-withdraws-verified-ticks.md)
- [`--weight-column duration` selected the Parquet column `Duration`](parquet-column-case-selects-other-column.md)
- [Parquet durations arrived in their storage unit](parquet-duration-raw-units.md)
- [Sources in a pandas index reversed all edges](parquet-index-reverses-edges.md)
- [The manifest listed a column that the Parquet file lacked](parquet-names-differ-from-manifest.md)
- [A pandas range index of ids was missed](parquet-range-index-misread.md)
- [A stored column `file_row_number` permuted the ids of a pandas range index](parquet-row-number-column-permutes-ids.md)
- [Unnamed index levels reversed all edges](parquet-unnamed-multiindex-reverses-edges.md)
- [A part that ended after its comments was accepted](part-truncated-to-comments-accepted.md)
- [A worker that reached no other worker stopped forks](partition-blocks-forks.md)
- [`--partition-by` split a value needlessly](partition-by-splits-needlessly.md)
- [A part with reordered columns had its edges reversed](parts-column-order-reverses-edges.md)
- [A run that only an idle cluster admitted waited behind any paused run](paused-run-blocks-queue.md)
- [Waiting runs of low priority paused an executing run of high priority](paused-runs-take-heap-of-executing-run.md)
- [A run was paused on disks with 1.9 times its estimate](paused-with-twice-the-estimated-disk.md)
- [An ignored column of people was not reported](people-first-column-dropped-silently.md)
- [Parts of a people table became edge files](people-parts-imported-as-edges.md)
- [A weekly table had an extra row while its run was unfinished](period-table-has-extra-row-during-run.md)
- [`cluster stop` and `cluster start` appeared as a failover and as takeovers](planned-restart-shown-as-failure.md)
- [Pre-emptions and unrelated faults failed a correct run](preemptions-count-as-corrupt-attempts.md)
- [The Python client deadlocked on a command's stdout](python-deadlocks-on-stdout.md)
- [The handle of an undone run returned the tables of another run](python-handle-reads-and-deletes-other-run.md)
- [Python raised `OSError` for an override above 128 KiB](python-long-override-raises-oserror.md)
- [Python did not report rows that an earlier release may have lost](python-omits-lost-rows-warning.md)
- [Python raised the base exception in an outage](python-outage-wrong-exception.md)
- [A `request_id` of type `UUID` or `int` was reported as a reused run id](python-request-id-reported-as-reused.md)
- [After a restoration, a Python `Run` read, forked and deleted the other run with its id](python-run-acts-on-reused-id.md)
- [`read_table` silently omitted committed ticks](python-table-silently-truncated.md)
- [`read_ticks` lacked the counters that a fork adds](python-ticks-lack-fork-counters.md)
- [Python truncated a label at NUL](python-truncates-label-at-nul.md)
- [One rack held every copy of a graph file](rack-holds-all-graph-copies.md)
- [A run on a busy cluster had all replicas in one rack](rack-run-placed-in-one-rack.md)
- [One read-only disk stopped forks and exports](read-only-disk-blocks-forks.md)
- [`read_table` returned ticks that became suspect during its wait](read-table-misses-suspect-ticks.md)
- [`read_table` timed out on a healthy long run](read-table-times-out-on-long-run.md)
- [A failed recomputation named a later tick than the first that differed](recomputation-names-later-difference.md)
- [A recomputation stored rows that it had miscalculated](recomputation-stores-miscalculated-rows.md)
- [An ended run with a record above 64 MiB stayed in the commit log](record-above-64-mib-stays-in-log.md)
- [A shard whose signals a worker refused did not pause its run with that limit](refused-signals-pause-repeatedly.md)
- [Vaccination capacities by region and age ended a worker](regional-campaigns-end-worker.md)
- [A threshold by group ended every coordinator](regional-threshold-kills-coordinators.md)
- [An oversized commit was retried forever](regional-threshold-never-commits.md)
- [A renamed sweep lost its runs to a copy with its former name](renamed-sweep-loses-runs-to-copy.md)
- [A new host name paused every run of a cluster of one machine](renamed-worker-pauses-all-runs.md)
- [The snapshot from which a repair starts marked a sampled jar's ticks](repair-snapshot-marks-sampled-jar.md)
- [The HTTP API dropped the first of two equal keys](repeated-json-key-accepted.md)
- [Repeated outages postponed a takeover without limit](repeated-outages-postpone-takeover.md)
- [A repeated vaccine was given in every tick](repeated-vaccine-doses-every-tick.md)
- [A replaced coordinator's machine took its replacement's name in the heartbeats](replaced-coordinator-sends-heartbeats.md)
- [A replaced coordinator's old machine took the vote again](replaced-coordinator-takes-vote.md)
- [A requested snapshot of the final tick was dropped](requested-final-snapshot-evicted.md)
- [A requested snapshot was aborted without a fault](requested-snapshot-aborted-without-fault.md)
- [A lost snapshot of `snapshot_ticks` was not restored](requested-snapshot-stays-lost.md)
- [After a restart, a run committed on one machine of three](restart-commits-on-one-machine.md)
- [A restarted coordinator exhausted the leader's heap](restart-with-large-log-ends-leader.md)
- [Leaders that kept restarting postponed repairs](restarting-leaders-postpone-repairs.md)
- [A repeated request id returned an earlier release's results](resubmission-returns-uncorrected-run.md)
- [The stored rows of a cancelled run on full disks could not be read](results-hang-after-cancel.md)
- [`results` needed heap for the rows of a whole tick](results-need-heap-for-a-tick.md)
- [The results of an old run waited for a recomputation that could not start](results-of-old-run-wait-for-recomputation.md)
- [The first `results` after an upgrade replaced an old jar's rows](results-replace-rows-of-old-jar-run.md)
- [`results --to` of a failed run waited for rows that it did not need](results-to-waits-for-recomputation.md)
- [`results` of a pre-empted run with deferred ticks waited without end](results-wait-for-preempted-run.md)
- [Reading the results of an old jar's run withdrew its ticks](results-withdraw-old-jar-run.md)
- [`verify = "replay"` continued a sampled run](resume-keeps-sampled-verify.md)
- [A local run resumed with an earlier release's results](resumed-local-run-is-uncorrected.md)
- [A paused run lost its priority after a worker's outage](resumed-run-loses-priority.md)
- [A resumed sweep took another run for its fork after a restoration](resumed-sweep-stores-other-run-after-restore.md)
- [An outdated log grew past the sequence that a worker had seen](rollback-guard-counts-own-proposals.md)
- [Codes that a spreadsheet had rounded became an integer attribute](rounded-codes-in-people-table.md)
- [Ids rounded to six digits merged people](rounded-ids-merged.md)
- [The engine's row buffers kept a whole tick's rows on the heap](row-buffers-keep-a-tick.md)
- [The lost rows before a suspect tick were never recomputed](rows-before-suspect-tick-stay-lost.md)
- [Output rows below their limit ended the worker or stalled the run](rows-below-limit-end-worker.md)
- [`rt` of an unfinished run looked final](rt-of-unfinished-run-looks-final.md)
- [`run` replaced the results of a concurrent command](run-ignores-locked-output.md)
- [`run --output` gave up in an outage after the run](run-output-exits-in-outage.md)
- [A run's event said that it was pre-empted for itself](run-preempted-for-its-own-id.md)
- [A sample `12_3` became 123](sample-label-read-as-number.md)
- [A spreadsheet's serial date was read as a tick](sample-serial-date-read-as-tick.md)
- [Samples refused two documented date forms](samples-refuse-documented-dates.md)
- [A schedule's weekdays had to be lower case](schedule-weekday-letter-case.md)
- [A second execution blamed the model for a damaged graph copy](second-execution-blames-model-for-graph-copy.md)
- [Seeded recovered people had no immunity](seed-immunity-without-path.md)
- [A seed of an exposed person was no case in `rt`](seed-missing-from-rt.md)
- [A later seed changed earlier ticks](seed-position-changes-earlier-ticks.md)
- [Send queues kept spilled outboxes on the heap](send-queues-outside-heap-budget.md)
- [The log of setup rounds grew quadratically with the seeds](setup-log-of-count-seeds-ends-worker.md)
- [Stopping a worker counted as a crash of the jar](shutdown-counts-as-jar-crash.md)
- [The disk estimate of `results` omitted the file that sorts a large tick](size-estimate-omits-sort-file.md)
- [`--skip-lines` dropped the first rows of later parts](skip-lines-drops-rows-of-later-parts.md)
- [A slow worker with only standbys set the rate of commits](slow-standby-sets-commit-rate.md)
- [One task of a Slurm job array stopped the other tasks, whose data was deleted](slurm-array-task-stops-other-tasks.md)
- [A Slurm job ended if a coordinator failed before `bootstrap`, or if one `status` failed](slurm-job-ends-before-bootstrap.md)
- [A Slurm job failed if a coordinator's node froze before `bootstrap`](slurm-job-ends-before-node-is-down.md)
- [The Slurm job did not start on nodes whose name is a loopback address](slurm-job-fails-on-debian-hosts.md)
- [SNAP parts that each declare the total were refused](snap-parts-with-total-count-refused.md)
- [The frontiers of a run's snapshots ended the coordinator at every start](snapshot-frontiers-end-coordinator.md)
- [A faulty disk made the leader evict snapshots](snapshots-evicted-beside-faulty-disk.md)
- [Several snapshots in one update could exceed the size of a command](snapshots-exceed-command-size.md)
- [A SocioPatterns part without a header ignored the first part's header](sociopatterns-part-without-header-misread.md)
- [The time of SocioPatterns rows was read as an id](sociopatterns-time-as-id.md)
- [A row whose text id started with `# ` or `% ` was skipped as a comment](spaced-hash-id-skipped-as-comment.md)
- [A Spark interval in Parquet was imported in microseconds](spark-interval-read-as-microseconds.md)
- [One burst of spilled bytes limited a run's log for good](spill-reserve-never-falls.md)
- [Spill files and checkpoints of one run's rows filled a small disk](spilled-rows-block-their-own-seal.md)
- [Runs that cannot be recomputed deadlocked on the disk space of their spilled rows](spilled-rows-deadlock-runs-on-disk.md)
- [Split parts with names as ids could not be imported](split-parts-with-names.md)
- [A delayed deletion removed a graph that was registered later](stale-delete-removes-registered-graph.md)
- [Standbys kept an admitted run paused if it used other workers of their machines](standbys-block-run-on-sibling-workers.md)
- [A run stayed paused after one killed worker, because another run's standbys did not yield](standbys-block-takeover.md)
- [Default standbys stalled a run that completes without them](standbys-fill-disk-with-spill-files.md)
- [`cluster start` exited with 0 when its coordinators refused an upgrade](start-hides-refused-upgrade.md)
- [`cluster start` through another path broke a running cluster](start-through-other-path-breaks-cluster.md)
- [A state file of another run remained beside new results](state-file-of-other-run-remains.md)
- [A coordinator could fetch the state again and again](state-transfer-repeats.md)
- [Commands exited with 0 without their output](stdout-write-error-exits-zero.md)
- [A stopped non-voter kept history in the commit log](stopped-non-voter-pauses-run.md)
- [A stored run of a jar failed after the upgrade](stored-jar-meets-new-call-rules.md)
- [A run waited without a reason for a primary on a hung disk](stranded-primary.md)
- [A copy of a part doubled its edges](stray-part-doubles-edges.md)
- [Stray quotes still joined rows that had spaces](stray-quotes-drop-rows-with-spaces.md)
- [Stray quotes still joined rows with a trailing separator or text ids](stray-quotes-drop-rows-with-trailing-separator.md)
- [Two stray quotes dropped the rows between them](stray-quotes-drop-series-rows.md)
- [Two stray quotes dropped the rows between them](stray-quotes-join-rows.md)
- [Stray quotes still joined rows in the header, beside `""`, and with `--escaped-formulas`](stray-quotes-still-drop-rows.md)
- [Differences were from the wrong point of the baseline's grid](sweep-baseline-with-grid.md)
- [A sweep could not resume after a fork's parent was deleted](sweep-blocked-after-parent-deletion.md)
- [A sweep's charts invented and omitted ticks](sweep-chart-pads-with-zero.md)
- [`--delete-runs` deleted a graph that a user had stored with `run`](sweep-deletes-graph-of-later-run.md)
- [After a restoration, `--delete-runs` could delete a user's upload](sweep-deletes-upload-after-restoration.md)
- [`--delete-runs` deleted a user's graph](sweep-deletes-users-graph.md)
- [A sweep that set `model.class` and `model.name` discarded the class](sweep-drops-model-class.md)
- [A sweep's file override discarded a grid value](sweep-file-discards-grid-key.md)
- [A sweep forked on the wrong date](sweep-fork-date-uses-base-calendar.md)
- [A file-system snapshot of a sweep could delete the original's runs](sweep-id-shared-by-snapshot.md)
- [A scenario replaced the value in a sweep's label](sweep-label-replaced-by-scenario.md)
- [A merged table had two columns of one name](sweep-merged-table-repeats-column.md)
- [A sweep on a graph with many labels exhausted a coordinator's heap](sweep-on-many-labels-kills-coordinator.md)
- [A sweep reported another run's results under a row's label](sweep-reuses-other-runs-directory.md)
- [A repeated sweep stopped at a damaged manifest](sweep-stops-at-damaged-manifest.md)
- [A sweep that outlasted a restoration stored the results of another run](sweep-stores-other-runs-results-after-restoration.md)
- [A sweep took a full disk for an outage](sweep-waits-on-full-disk.md)
- [A table that one fork removed and the next added again had a gap](table-added-again-has-gap.md)
- [A threshold sweep refused a fork that is valid only in the middle of a run](threshold-fork-valid-only-in-between.md)
- [A threshold sweep refused a valid fork](threshold-sweep-refuses-valid-fork.md)
- [A machine that caused model exceptions or wrong signal totals failed a valid run](throwing-worker-fails-run.md)
- [The rate and the time left followed a burst of delayed commits](time-left-follows-commit-burst.md)
- [A certain infection with a tiny multiplier infected nobody](tiny-strength-infects-nobody.md)
- [A data directory on a tmpfs that hid another mount was accepted](tmpfs-over-mount-point-accepted.md)
- [A write that lacked only its last byte could keep a member from starting](torn-checksum-byte-stops-member.md)
- [Trimming left all copies in one rack](trimming-leaves-one-rack.md)
- [A truncated part among several SNAP files was accepted](truncated-part-accepted.md)
- [A run paused for disk although two copies of each shard fitted](two-copies-would-fit.md)
- [Long decimals and corrupt pages of Parquet files were misread](u1-parquet-misread.md)
- [A replaced vaccine inherited another's dose records](U2.md)
- [A replicate without events peaked in tick 0](U3.md)
- [Thousands of `count` seeds ended a worker](u4-count-seeds-end-worker.md)
- [The dashboard and the events reported faults that had not happened](u5-false-states.md)
- [The dashboard listed other runs, and showed the values of other ticks](u6-wrong-values.md)
- [A stalled fsync ended a coordinator](u7-stalled-disk-ends-coordinator.md)
- [An undone drain left runs with one replica](undone-drain-leaves-one-replica.md)
- [An uneven takeover hung a run that fitted into the survivors' heaps](uneven-takeover-hangs-run-that-fits-heaps.md)
- [One unreadable file made a disk faulty for good](unreadable-blob-is-a-permanent-fault.md)
- [One unreadable disk stopped every new run](unreadable-disk-blocks-runs.md)
- [Intact blob files were deleted because they could not be opened](unreadable-last-copies-deleted.md)
- [Runs deadlocked on the heap for their unsealed rows](unsealed-rows-deadlock-runs.md)
- [Unused metadata of pandas made a file unreadable](unused-pandas-metadata-refuses-parquet.md)
- [A run without a verified tick looked like a verified one](unverified-run-looks-verified.md)
- [The advice of a refused upgrade failed for a pre-empted jar](upgrade-advice-for-preempted-jar.md)
- [The upgrade check missed most reasons for which a jar's run cannot continue](upgrade-check-misses-jar-rules.md)
- [The upgrade's check missed two kinds of snapshot that only the earlier release can recompute](upgrade-check-misses-needed-snapshots.md)
- [A coordinator without a page upgraded while the others refused](upgrade-check-skips-missing-page.md)
- [An upgrade dropped the unsealed rows of a run with a corrected rule](upgrade-drops-unsealed-rows.md)
- [An upgrade dropped the rows of a jar's run although one coordinator refused it](upgrade-of-old-jar-run-drops-rows.md)
- [After an upgrade, a run could not be recomputed on the disk that had held it](upgrade-recomputation-stalls-on-disk.md)
- [A JVM that could not start made a valid jar invalid](validator-start-blames-model.md)
- [Replays that differed in varying ticks never failed the run](varying-mismatch-marks-no-tick.md)
- [A `verification` event was repeated or missing after a failover](verification-event-after-failover.md)
- [A run with `verify = "all"` that fitted was paused for good](verify-all-standby-placement.md)
- [`verify` rejects an earlier download of a fork's new weekly table (intended)](verify-fails-earlier-fork-with-added-table.md)
- [`verify` rejected an earlier state file with a percent sign](verify-fails-old-results-with-percent-ids.md)
- [`verify` passed a directory that had lost a state file](verify-passes-without-state-file.md)
- [A wait followed another run after a restoration](wait-follows-reused-run-id.md)
- [A wake scale saw the result of an early update](wake-scale-after-early-update.md)
- [`--weight-scale` was ignored without a weight column](weight-scale-ignored.md)
