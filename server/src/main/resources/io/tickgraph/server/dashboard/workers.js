// The processes of the cluster.

import { createBadge, createElement, createMeter, createTable, renderInto, showMessage } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";
import { hasEnded } from "./runs.js";

const HEADINGS = ["Worker", "Status", "Machine", "Cores", "Shards", "Replicas", "Shard memory", "Free disk"];

function createCells(worker, status, statusSuffix) {
  const { used_memory_bytes: usedBytes, memory_limit_bytes: limitBytes } = worker.capacity;
  const memoryText = `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`;
  return [
    worker.name,
    createElement("span", "", createBadge(status), statusSuffix || ""),
    worker.machine,
    worker.capacity.core_count,
    worker.shard_count,
    worker.replica_count,
    createElement("span", "memory", createMeter(usedBytes / limitBytes, status), memoryText),
    formatBytes(worker.capacity.free_disk_bytes),
  ];
}

function listUnreachableCoordinators(cluster) {
  const liveNames = cluster.coordinators.map((coordinator) => coordinator.name);
  return Object.keys(cluster.coordinator_urls).filter((name) => !liveNames.includes(name));
}

/** States no total of workers, because a coordinator knows only those that have reported since its start. */
export function renderCluster(cluster, runs) {
  const rows = [
    ...cluster.unreachable_workers.map((worker) => createCells(worker, worker.drained ? "drained" : "unreachable", worker.drained && " unreachable")),
    ...cluster.workers.map((worker) => createCells(worker, worker.drained ? "drained" : "live")),
  ];
  renderInto("workers", createTable(HEADINGS, rows));
  const machineCount = new Set(cluster.workers.map((worker) => worker.machine)).size;
  const replicaCount = Math.max(0, ...runs.filter((run) => !hasEnded(run)).map((run) => run.replica_count));
  const coordinatorCount = Object.keys(cluster.coordinator_urls).length;
  const summary = [
    `${cluster.coordinators.length} of ${formatCount(coordinatorCount, "coordinator")} live`,
    ...listUnreachableCoordinators(cluster).map((name) => `${name} unreachable`),
    `leader ${cluster.leader}`,
    formatCount(cluster.workers.length, "live worker"),
    cluster.unreachable_workers.length > 0 && `${cluster.unreachable_workers.length} unreachable`,
    machineCount < replicaCount && `at least ${formatCount(replicaCount - machineCount, "machine")} missing`,
  ];
  showMessage("cluster-summary", summary.filter(Boolean).join(" · "));
}
