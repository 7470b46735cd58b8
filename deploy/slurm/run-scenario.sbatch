#!/usr/bin/env bash
#SBATCH --job-name=tickgraph
#SBATCH --nodes=8
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
#SBATCH --signal=B:USR1@300
#
# Starts a cluster inside the allocation, runs one scenario and stops the cluster. Every node runs a worker, and the
# first four also run a coordinator. The run is archived every minute, and again five minutes before the time limit.
# The job then requeues itself, and a requeued job continues the run from the archive.
#
#   sbatch run-scenario.sbatch SCENARIO GRAPH OUTPUT_DIRECTORY
#
# tickgraph must be on PATH, and the working directory on a file system that all nodes share.
# TICKGRAPH_SCRATCH names a directory on each node's own disk; the default is /var/tmp.
# TICKGRAPH_ARCHIVES names a shared directory or s3://BUCKET/PREFIX; the default is OUTPUT_DIRECTORY/archives.
# Process logs go to OUTPUT_DIRECTORY/logs.
set -euo pipefail

readonly START_TIMEOUT_SECONDS=300
readonly PROBE_TIMEOUT_SECONDS=60
readonly STOP_TIMEOUT_SECONDS=20
readonly ARCHIVE_TIMEOUT_SECONDS=180

if (($# != 3)); then
    echo "usage: sbatch run-scenario.sbatch SCENARIO GRAPH OUTPUT_DIRECTORY" >&2
    exit 2
fi
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((${#hosts[@]} < 4)); then
    echo "The allocation has ${#hosts[@]} nodes, but at least 4 are required." >&2
    exit 2
fi
scratch_directory=${TICKGRAPH_SCRATCH:-/var/tmp}
if [[ $(stat --file-system --format=%T "$scratch_directory") =~ ^(tmpfs|ramfs)$ ]]; then
    echo "$scratch_directory is in memory. Set TICKGRAPH_SCRATCH to a directory on each node's disk." >&2
    exit 2
fi
# One task of an array has the array's own job id, which selects all of its tasks in scancel.
job_id=$SLURM_JOB_ID
if [[ -n ${SLURM_ARRAY_JOB_ID:-} ]]; then
    job_id=${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID
fi
config_directory=$(mktemp -d "$PWD/tickgraph-$job_id.XXXXXX")
data_directory_prefix=$scratch_directory/${config_directory##*/}
log_directory=$3/logs
archive_url=${TICKGRAPH_ARCHIVES:-$3/archives}/job-$job_id
export TICKGRAPH_CLUSTER=$config_directory/cluster.json

# A step deletes its own data after SIGTERM, because a cancelled job cannot start another step.
# A node that maps its own name to a loopback address must listen on all interfaces.
start_process() {
    local role=$1 host=$2
    # shellcheck disable=SC2016 # The step's shell expands the arguments.
    srun --overlap --nodes=1 --ntasks=1 --nodelist="$host" --cpu-bind=none \
        bash -c 'trap : TERM
            bind_options=()
            if [[ $(getent ahosts "$4") =~ ^(127\.|::1[[:space:]]) ]]; then bind_options=(--bind 0.0.0.0); fi
            tickgraph "$1" --config "$2" --data-directory "$3" "${bind_options[@]}"
            cat "$3"/model-output.log{.1,} 2>/dev/null; rm -rf "$3"' \
        bash "$role" "$config_directory" "$data_directory_prefix-$role" "$host" &>>"$log_directory/$role-$host.log" &
}

# Slurm ends the steps of a failed node only after SlurmdTimeout, so a running step does not prove that its node is up.
is_step_alive() {
    local step_pid=$1 host=$2
    kill -0 "$step_pid" 2>/dev/null &&
        timeout --signal=KILL "$PROBE_TIMEOUT_SECONDS" srun --overlap --nodes=1 --ntasks=1 --nodelist="$host" true
}

# The commit log needs all four coordinators. If it fails, this removes from hosts the nodes whose steps are not alive.
start_coordinators() {
    local coordinator_hosts=("${hosts[@]:0:4}") host
    local -A step_pids
    tickgraph cluster init --directory "$config_directory" "${coordinator_hosts[@]/#/--coordinators=}" || exit
    for host in "${coordinator_hosts[@]}"; do
        start_process coordinator "$host"
        step_pids[$host]=$!
    done
    tickgraph cluster bootstrap --config "$config_directory" --timeout "$START_TIMEOUT_SECONDS" && return
    local live_hosts=()
    for host in "${hosts[@]}"; do
        if [[ -z ${step_pids[$host]:-} ]] || is_step_alive "${step_pids[$host]}" "$host"; then
            live_hosts+=("$host")
        fi
    done
    if ((${#live_hosts[@]} == ${#hosts[@]} || ${#live_hosts[@]} < 4)); then
        exit 1
    fi
    hosts=("${live_hosts[@]}")
    return 1
}

# A run's replica count depends on the machines that have joined.
wait_for_workers() {
    local deadline=$((SECONDS + START_TIMEOUT_SECONDS)) worker_count=0
    while ((worker_count < ${#hosts[@]} && SECONDS < deadline)); do
        sleep 1
        worker_count=$(tickgraph status | awk '$3 == "live"' | wc -l) || worker_count=0
    done
    echo "$worker_count of ${#hosts[@]} workers are live." >&2
}

stop_cluster() {
    rm -rf "$config_directory"
    scancel --signal=TERM "$job_id" || true # Signals the steps, but not this script.
    local deadline=$((SECONDS + STOP_TIMEOUT_SECONDS))
    while [[ -n $(jobs -r) ]] && ((SECONDS < deadline)); do
        sleep 1
    done
}
trap stop_cluster EXIT

# A job that is this close to its time limit before the run has started would gain nothing from being requeued.
trap '' USR1

# An earlier job may have ended before its first update. If its archive is damaged instead, both commands fail.
start_run() {
    ((${SLURM_RESTART_COUNT:-0} > 0)) && tickgraph restore "$archive_url" --archive "$archive_url" ||
        tickgraph run "$1" --graph "$2" --archive "$archive_url" --detach
}

# If this update fails, the next job continues from the previous one.
requeue_job() {
    kill "$!" 2>/dev/null || true
    timeout "$ARCHIVE_TIMEOUT_SECONDS" tickgraph archive "$run_id" --to "$archive_url" || true
    scontrol requeue "$job_id"
    exit 1
}

mkdir -p "$log_directory"
until start_coordinators; do
    echo "A coordinator's node has failed. Starting again on ${hosts[*]}." >&2
    stop_cluster
done
for host in "${hosts[@]}"; do
    start_process worker "$host"
done
wait_for_workers
run_id=$(start_run "$1" "$2")
trap requeue_job USR1
# Bash would delay the trap until a foreground command has ended.
exit_status=0
tickgraph wait "$run_id" &
wait "$!" || exit_status=$?
tickgraph results "$run_id" --output "$3" &
wait "$!"
exit "$exit_status"
