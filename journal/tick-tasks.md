# The order and size of a worker's tasks

## Problem

Each shard has two tasks per tick: the early work, and the rest once its inbox is complete. They started in the order of the
shard numbers, so the largest shard could be last and leave the other core idle. With 64 small shards per worker, the event
loop woke for nearly every task.

## Decision

Tasks that become ready together start in descending order of the shard's last tick time, and are grouped up to 1 ms. One queue
serves both kinds of task, so a core that has no early work left takes the next tick's tasks, and an odd shard count leaves it
idle only for the shortest late task.
