# Release 0.1.0 on many machines

The commands are those of commit 5bd9ed4.

## Method

AMD EPYC virtual machines with 4 GiB per core, and four more of 2 cores for the coordinators. Default settings: three
replicas, fsync, digests and TLS; one worker per machine. The machines differ about twofold in speed, share their hosts
with other work, and use their own cores for network traffic. **Each figure is from one run**, and the same job varies by
20% within minutes.

```sh
tickgraph graph generate --people 50000000 --profile regional --seed 20270108 --cluster cluster.json --output GRAPH
benchmarks/driver/measure.py --cluster cluster.json examples/endemic.toml --graph GRAPH --set seed=8101
benchmarks/driver/faults.py RUN --cluster cluster.json --pid-directory DIR    # on each worker machine
```

`measure.py` polls every coordinator and reports what a client sees. Tick times exclude the first 100 ticks. `faults.py`
pauses a random worker for 30 s every 300 ticks; the other faults were applied from outside the machines. The engine was
tuned with the seeds above. Figures marked *new seeds* use 731 for the graph and 52817 for the run.

## 50 million people on 32 machines of 2 cores

5.6% of the people are infectious, and a tick has 94 million signals. The floor on such a cluster, a kernel without fault
tolerance (9.9 ms) plus one all-to-all exchange (10.8 ms), is 20.7 ms per tick. These runs use *new seeds*, and every digest
equals the reference engine's.

| | First run on a new cluster | Then with faults | Then without faults | [a402a2c](baseline.md): first run, with pauses |
|---|--:|--:|--:|--:|
| Ticks | 4,000 | 20,000 | 6,000 | 1,000 |
| Wall time | 198 s | 763 s | 192 s | 229 s, with the graph's upload |
| ms per tick | 45.5 | 37.7 | 30.7 | 126 |
| Signals per second | 2.1 billion | 2.5 billion | 3.1 billion | 0.75 billion |
| Submission to first commit | 8.8 s | 4.3 s | 4.2 s | |

A new cluster is slower for about three minutes, while the JVMs compile and the coordinators copy the graph.

| Fault | Count | Commit gap |
|---|--:|---|
| Worker paused for 30 s | 65 | median 0.43 s, longest 1.05 s |
| Worker's power cut, at about ticks 5,000, 9,500 (back with an empty disk) and 14,700 | 3 | 0.3 to 0.65 s |
| All packets from a worker lost for 30 s | 1 | 0.43 s |
| The run's coordinator killed | 1 | 0.62 s, then 0.79 s |

Without faults, the worker that reports last spends 21.2 ms of a tick computing and 3.4 ms waiting for batches; the
release and the report take 6.1 ms. Commits trail the barrier by 240 ms. `tickgraph status RUN` shows these phases for any
run. TLS costs 7 to 10% of a tick, and logs, checkpoints and replication together up to 26%
([measurements](barrier-tail.md)).

Mean and largest use over the 32 workers during the run with faults, in MB:

| Tick | 4,000 | 8,000 | 12,000 | 16,000 | 20,000 |
|---|--:|--:|--:|--:|--:|
| Resident memory | 1,025 / 1,174 | 1,065 / 1,277 | 1,057 / 1,320 | 1,041 / 1,306 | 1,086 / 1,291 |
| Logs and checkpoints | 63 / 83 | 60 / 77 | 61 / 88 | 61 / 88 | 61 / 77 |
| Graph files | 720 / 791 | 792 / 864 | 808 / 1,051 | 835 / 1,051 | 847 / 1,051 |

About 460 MB of that memory holds the graph files of standby replicas. A graph file that a repair or migration has copied
is deleted after 30 minutes without use.

### Other conditions

From separate runs on such a cluster.

| Condition | Result |
|---|---|
| The run's coordinator paused, or killed | Commit gap 1.11 s, 0.39 s |
| The run's coordinator killed as a worker pauses, on top of the standard pauses | Commit gap 3.10, 1.03, 1.69, 1.27 s |
| The Raft leader paused, or killed | Commit gap 0.73 s, 0.60 s |
| One worker limited to a fifth of its CPU time | Ticks take 2.7 times as long for 10 s, then 1.05 times |
| One disk limited to 5 MB/s | 1.25 times for 15 s, then 1.0 times |
| 8 workers per machine, with 4 runs that saturate the cores | One needless takeover in 2,000 ticks, with a gap of 0.76 s in 99 s |

### Workers per machine

Consecutive runs on a new cluster with *new seeds*, in ms per tick. Every digest equals the reference engine's.

| | First run, 1,500 ticks | Second, 2,500 ticks | Third, 2,501 ticks with pauses |
|---|--:|--:|--:|
| 1 worker per machine | 46.5 | 37.7 | 34.7 |
| 8 workers per machine | 49.6 | 45.2 | 36.0 |

A run uses one worker of each machine, so all 8 pauses of the second row hit idle workers. Those used 128 to 145 MB.

## Number of machines

Machines of 2 cores, in ms per tick. The digests of the runs on 8 and 16 machines at 50 million people were checked.

| Machines | 8 | 16 | 32 | 59 | 64 |
|---|--:|--:|--:|--:|--:|
| 50 million people | 87 | 52 | 33 | 33 | |
| 1.56 million people per machine | 25 | | 33 | | 53 |

Since 59 machines are no faster than 32, a run of 50 million people takes 32 however many there are. At 64 machines the
coordinator's releases and the slowest worker [limit the tick](frame-relay.md).

## 400 million people on 31 machines of 8 cores

The workers generated and replicated the graph of 6 billion edges in 139 s (`graph generate --cluster --seed 4001`).

| | No faults, new cluster | Four pauses and a killed worker |
|---|--:|--:|
| Ticks | 1,000 | 1,500 |
| Wall time | 97 s | 141 s |
| ms per tick | 77.7 | 84.5 |
| Longest commit gap | 0.58 s | 3.4 s |

The two runs agree in all 1,001 common ticks, and ended with 103 of the 256 shards on different workers. Ticks 0 to 101 equal
the reference engine's, which needs several seconds per tick at this size.

## Large clusters and concurrent runs

Virtual machines with 4 GiB per core, and default settings. They differ up to threefold in speed, and their network traffic
passes through tunnels that use their own cores. **Each figure is from one experiment.** Unless stated, every run is
`endemic` with seed 8101 on the [50-million graph](measurements-0.1.0-clusters.md), and every digest equals the reference engine's.

```sh
ensemble="benchmarks/driver/ensemble.py --cluster cluster.json --scenario examples/endemic.toml --graph GRAPH
  --set seed=8101 --reference reference/ticks.csv"
$ensemble start 31; $ensemble compare 3; $ensemble observe sleep 110; $ensemble stop
$ensemble --set ticks=120 throughput 30
$ensemble observe tickgraph drain WORKER
```

### 1,000 machines

987 machines of 1 core with 2 workers each, 4 voters of 8 cores, 8 non-voting coordinators of 4 cores, and a client.
31 runs, submitted at once, used all 987 machines and committed 99,760 ticks before they were cancelled. The last run's
first commit came after 73 s, in which the workers were copying the graph from each other.

| | No faults | 90 machines fail in 60 s | The leader is killed |
|---|--:|--:|--:|
| Observed for | 5 times 12 s | 110 s | 32 s |
| Ticks/s of a run | 6.8 to 15.8 | 9.0 to 13.9 | 9.0 to 13.4 |
| Longest commit gap of any run | 1.4 s | 3.3 s | 1.4 s |
| `GET /runs`, median | 21 to 49 ms | 40 ms | 27 ms |
| `GET /runs`, 99th percentile | 51 to 103 ms | 116 ms | 166 ms |

- Rates rose throughout; the lowest without faults are from the first interval, after about 150 ticks.
- Three runs had 1.13, 1.04 and 0.92 of their rate with the other 30 paused. A fourth had 1.12 of its rate with the others
  cancelled.
- 60 machines were paused for 30 s, 24 had their workers killed for 20 s (half lost their data), and 6 were destroyed.
  The gaps above 3 s are in runs that lost three or four machines within about 2 s.
- Over 10 s, the busiest coordinator machine was 66% busy, the busiest event loop used 69% of a core, and the busiest
  coordinator process 2.0 of its 8 cores.
- While the graph was being copied, the 99th percentile was 237 ms. For the first two minutes the network dropped the client's
  connections to one coordinator, and 31 requests timed out.

### 30 runs at once

A further run was cancelled, and another failed in its model. The baseline is the fastest of three runs alone.

| Cluster | Run | Alone | 30 at once | Throughput against running in turn |
|---|---|--:|--:|--:|
| 160 machines of 1 core; a run takes 31 | 120 ticks | 27 s | 332 s | 2.4 |
| 5 workers on one host of 16 cores; a run takes all | 5 million people, seed 42, 400 ticks | 5.1 s | 116 s | 1.3 |

The 332 s include copying the graph to most of the machines.

### Elasticity

| Operation | Cluster | Result |
|---|---|---|
| `drain`, 3 times | 32 machines of 2 cores | 2.8 to 3.7 s; longest commit gaps 0.25, 0.13 and 0.22 s |
| `drain`, 3 times | 160 machines of 1 core, 5 runs | 4 to 20 s; longest gaps 0.38, 0.59 and 1.05 s, against 0.7 to 0.8 s just before |
| A worker returns from a drain | 32 machines of 2 cores | It has the load of 6.5 shards after 6 s |
| Restart of all 325 processes, one machine per second | 160 machines of 1 core, 5 runs | No tick lost or changed. Gaps reach 16 s, because several machines of a run are down at once |

For short gaps in a rolling restart, drain each worker first, or wait until it is back before stopping the next.
