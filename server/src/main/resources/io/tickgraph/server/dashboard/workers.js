// The processes of the cluster.

import { createBadge, createElement, createMeter, createTable, renderInto, showMessage } from "./dom.js";
import { formatBytes, formatCount } from "./format.js";

const HEADINGS = ["Worker", "Status", "Machine", "Cores", "Shards", "Replicas", "Shard memory", "Free disk"];

function createCells(worker, status) {
  const { used_memory_bytes: usedBytes, memory_limit_bytes: limitBytes } = worker.capacity;
  const memoryText = `${formatBytes(usedBytes)} of ${formatBytes(limitBytes)}`;
  return [
    worker.name,
    createBadge(status),
    worker.machine,
    worker.capacity.core_count,
    worker.shard_count,
    worker.replica_count,
    createElement("span", "memory", createMeter(usedBytes / limitBytes, status), memoryText),
    formatBytes(worker.capacity.free_disk_bytes),
  ];
}

export function renderCluster(cluster) {
  const rows = [
    ...cluster.unreachable_workers.map((worker) => createCells(worker, "unreachable")),
    ...cluster.workers.map((worker) => createCells(worker, worker.drained ? "drained" : "live")),
  ];
  renderInto("workers", createTable(HEADINGS, rows));
  const summary = [
    formatCount(cluster.coordinators.length, "live coordinator"),
    `leader ${cluster.leader}`,
    `${cluster.workers.length} of ${formatCount(rows.length, "worker")} live`,
  ];
  showMessage("cluster-summary", summary.join(" · "));
}
