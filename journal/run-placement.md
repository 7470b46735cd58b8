# Which machines concurrent runs get

## Problem

A tick ends when its slowest machine reports, so two runs that share one machine of sixty slow each other almost as much
as if they shared all. The first selector always took the full useful count, least busy machines first. On 160 machines
with a useful count of 59, the third run would have taken 42 idle machines and 17 from the other two.

All measurements are single runs of `endemic` on 50 million people, on 160 virtual machines of one core.

## Decisions

**A run settles for two thirds of the useful count** if the rest would be busier than those. By the cost model that
loses 8%. Three runs got 59, 59 and 42 machines, and the first ran at 0.99 of its rate with the others paused.

**A growing run first repeats the choices of the older runs.** Each run's coordinator extends its own pool, so an idle
machine would go to every run that lacks one. Having the leader assign all machines would need a new command; waiting a
random time only makes collisions rarer. Neither was built. The repetition needs no message, because the inputs are in
the commit log.

**Workers that served a graph together stay together.** Preferring the workers with the most graph files mixes former
pools, whose files then overlap instead of covering the graph. The first commit takes 33 to 44 s on machines that
fetch the graph, and 7 s on a former pool.

**A run that has ended is no load.** Of three runs in turn, the second was submitted while the first still stored its
final state. It avoided those machines and took 74 s; the third reused a pool and took 27 s.

**A run waits while another loads a large graph on its machines.** When 21 runs started at once, four per machine, none
saw the copies that the others were fetching. Machines stored 1.2 GB on average and up to 1.5 GB in a sample, where one
run needs 0.7 GB, and 16 runs had no tick after 75 s. The rule was added after that measurement and has only a unit
test; its gain is not measured. Graphs under 1 GiB are exempt, so that sweeps of small runs start together.

## Wrong guesses

- From reading the scheduler I expected simultaneous submissions to get the same workers. The simulation of 120 runs on
  2,000 workers gave them 840 distinct workers before any change: only the head of the queue was ever proposed. The
  scheduler now applies its proposals in flight to a copy of the state, and admits many runs in one round.
- The JIT compiler took 12% of a one-core machine, at a higher priority than the compute threads. Lowering its priority
  in two of five runs changed nothing: 9.1 and 8.5 ticks/s, against 8.1, 8.2 and 9.3.
- Network work was three times the compute on 59 machines (45 and 16 ms per machine and tick), so 31 machines looked
  much faster. Both gave 7 to 9 ticks/s. The smaller pool gives the same rate for half the machines, not a higher one.

## Not solved

Pools do not shrink or move for a later run, and runs do not move to a coordinator that returns. When the machine count
is no multiple of the pool size, further runs take the few idle machines and most of one pool, so pools drift and
files are copied again.
