// Sign-in and the polling loop. One refresh runs at a time, so an older response never replaces a newer one.

import { NO_RESPONSE_CAUSE, UnauthorizedError, deleteToken, fetchJson, hasToken, storeToken } from "./api.js";
import { markCurrent, markOutOfDate, recordCoordinatorUrls } from "./connection.js";
import { Curves } from "./curves.js";
import { getElement, showMessage } from "./dom.js";
import { renderEvents } from "./events.js";
import { renderRunList } from "./run-list.js";
import { recordCommits, renderRunSummary, sortRuns } from "./runs.js";
import { renderShards } from "./shards.js";
import { renderTimings } from "./timings.js";
import { renderCluster } from "./workers.js";

const POLL_INTERVAL_MILLIS = 1000;

/** A slower refresh continues, but the page is marked as out of date until it completes. */
const OUT_OF_DATE_MILLIS = 2000;

const submissionTimesByRunId = new Map();

let curves;

async function refreshRun(run, cluster) {
  const lastTrustedTick = run.first_suspect_tick < 0 ? run.committed_tick : run.first_suspect_tick - 1;
  const isReusable = curves?.runId === run.run_id && (curves.lastTick?.tick ?? -1) <= lastTrustedTick;
  const runCurves = isReusable ? curves : await Curves.create(run);
  const views = ["shards", "events", "timings"].map((view) => fetchJson(`runs/${run.run_id}/${view}`));
  const [shards, events, timings] = await Promise.all(views);
  await runCurves.fetchNewTicks(lastTrustedTick);
  const lastTick = await runCurves.fetchLastTick(lastTrustedTick);
  if (curves !== runCurves) {
    curves?.destroyChart();
    curves = runCurves;
  }
  getElement("run").hidden = false;
  renderRunSummary(run, lastTick, shards, cluster);
  curves.renderChart();
  renderShards(run, shards, events, cluster);
  renderTimings(timings);
  renderEvents(run, events);
}

/** The fragment of the URL selects a run. Without one, the page stays with the run that it showed first. */
function selectRun(runs) {
  const findRun = (runId) => runs.find((run) => run.run_id === runId);
  return location.hash ? findRun(Number(location.hash.slice(1))) : (findRun(curves?.runId) ?? runs[0]);
}

function reportOutOfDate(cause) {
  markOutOfDate(cause, location.hash || (curves ? `#${curves.runId}` : ""));
}

/** Returns whether a restored cluster has given an id to another run than the one that the page has listed. */
function hasReusedId(runs) {
  for (const run of runs.filter((run) => !submissionTimesByRunId.has(run.run_id))) {
    submissionTimesByRunId.set(run.run_id, run.submitted_at);
  }
  return runs.some((run) => submissionTimesByRunId.get(run.run_id) !== run.submitted_at);
}

async function refreshPage() {
  const [cluster, runs] = await Promise.all([fetchJson("cluster"), fetchJson("runs").then(sortRuns)]);
  if (hasReusedId(runs)) {
    // The caches are keyed by run id.
    location.reload();
    return;
  }
  const run = selectRun(runs);
  getElement("dashboard").hidden = false;
  getElement("sign-out").hidden = false;
  recordCommits(runs);
  recordCoordinatorUrls(cluster);
  renderCluster(cluster, runs);
  renderRunList(runs, run);
  if (run) {
    showMessage("no-run", "");
    await refreshRun(run, cluster);
  } else {
    getElement("run").hidden = true;
    showMessage("no-run", location.hash ? "This run does not exist." : "No runs. Start one with 'tickgraph run'.");
  }
}

function waitForNextPoll() {
  return new Promise((resolve) => {
    setTimeout(resolve, POLL_INTERVAL_MILLIS);
    window.onhashchange = resolve;
  });
}

let hasShownCluster = false;

async function pollUntilUnauthorized() {
  getElement("sign-in").hidden = true;
  while (hasToken()) {
    const timer = setTimeout(reportOutOfDate, OUT_OF_DATE_MILLIS, NO_RESPONSE_CAUSE);
    try {
      if (!document.hidden) {
        await refreshPage();
        hasShownCluster = true;
        markCurrent();
      }
    } catch (error) {
      if (error instanceof UnauthorizedError) {
        deleteToken();
        getElement("sign-in-error").hidden = false;
        break;
      }
      reportOutOfDate(error.message);
    } finally {
      clearTimeout(timer);
    }
    await waitForNextPoll();
  }
  for (const id of ["dashboard", "cluster-summary", "sign-out", "connection-error"]) {
    getElement(id).hidden = true;
  }
  getElement("sign-in").hidden = false;
  getElement("token").focus();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
  event.target.reset();
  if (hasShownCluster) {
    // The token may be that of another cluster, whose runs have the ids of the cached ones.
    location.reload();
  } else {
    pollUntilUnauthorized();
  }
});
getElement("logarithmic").addEventListener("change", () => curves.renderChart(true));
getElement("sign-out").addEventListener("click", () => {
  deleteToken();
  location.reload();
});
pollUntilUnauthorized();
