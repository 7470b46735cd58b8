#!/usr/bin/env bash
#SBATCH --job-name=tickgraph
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#
# Starts a cluster inside the allocation, runs one scenario and stops the cluster. Every node runs a worker, and the
# first four also run a coordinator. The job's data is on node-local disks, so a later job cannot resume its run.
#
#   sbatch run-scenario.sbatch SCENARIO GRAPH OUTPUT_DIRECTORY
#
# tickgraph must be on PATH, and the working directory on a file system that all nodes share.
# TICKGRAPH_SCRATCH names a node-local directory; the default is /tmp.
set -euo pipefail

if (($# != 3)); then
    echo "usage: sbatch run-scenario.sbatch SCENARIO GRAPH OUTPUT_DIRECTORY" >&2
    exit 2
fi
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((${#hosts[@]} < 4)); then
    echo "The allocation has ${#hosts[@]} nodes, but at least 4 are required." >&2
    exit 2
fi
coordinator_hosts=("${hosts[@]:0:4}")
config_directory=$(mktemp -d "$PWD/tickgraph-$SLURM_JOB_ID.XXXXXX")
data_directory=${TICKGRAPH_SCRATCH:-/tmp}/${config_directory##*/}
step_pids=()

start_process() {
    local role=$1 host=$2
    srun --overlap --nodes=1 --ntasks=1 --nodelist="$host" --cpu-bind=none \
        tickgraph "$role" --config "$config_directory" --data-directory "$data_directory/$role" &
    step_pids+=($!)
}

stop_cluster() {
    kill "${step_pids[@]}" 2>/dev/null || true
    wait
    srun --overlap --ntasks-per-node=1 rm -rf "$data_directory" || true
    rm -rf "$config_directory"
}
trap stop_cluster EXIT

tickgraph cluster init --directory "$config_directory" "${coordinator_hosts[@]/#/--coordinators=}"
for host in "${coordinator_hosts[@]}"; do
    start_process coordinator "$host"
done
for host in "${hosts[@]}"; do
    start_process worker "$host"
done
tickgraph cluster bootstrap --config "$config_directory" --timeout 300
tickgraph run "$1" --graph "$2" --output "$3" --cluster "$config_directory/cluster.json"
