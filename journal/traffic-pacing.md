# Pacing heavy traffic

## Problem

On three workers with links of 100 Mbit/s, `endemic` made 19 ticks/s beside three sparse runs and 1 beside three dense ones, with the
CPUs 54% idle. The link's queue was full (0.95 MB, a round trip of 55 ms), each socket held up to 330 KB more, and a partly written
message of several megabytes kept other runs' messages of its class waiting.
