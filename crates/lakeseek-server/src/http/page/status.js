// Polls the cluster's status and this node's latency histogram.

import {
  callApi,
  createElement,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  setContent,
} from "./common.js";
import { updateKeyInputs } from "./lookup.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 10_000;
const MAX_STATUS_AGE_MS = 4000;
const LATENCY_WINDOW_MS = 60_000;
const BUCKET_PATTERN = /^lakeseek_lookup_duration_seconds_bucket\{.*le="([^"]+)"\} (\S+)$/gm;

let latencySamples = [];
let statusReceivedAt = null;
let statusError = "";

function describeState(index) {
  if (index.not_ready_code === "store_unavailable") return ["error", "store unavailable"];
  if (index.held) return ["error", "held"];
  if (index.blocked) return ["error", "blocked"];
  if (!index.ready) return ["warning", index.not_ready_code === "building" && index.progress ? "building" : "not ready"];
  if (index.recent_refusals && !index.recent_refusals.recovered) return ["error", "refusing lookups"];
  if (index.unreadable_file_count) return ["error", formatCount(index.unreadable_file_count, "unreadable file")];
  return index.stale ? ["warning", `stale (${index.stale_reason})`] : ["good", "fresh"];
}

function listIndexCells(index) {
  const [className, state] = describeState(index);
  const { segments } = index;
  const details = [
    index.snapshot_id ?? "none",
    formatDuration(index.lag_ms),
    `${formatCount(index.file_count, "file")}, ${formatBytes(index.table_bytes)}` +
      (index.unclustered_bytes ? ` (${formatBytes(index.unclustered_bytes)} unclustered)` : ""),
    index.shard_count +
      (segments.lagging_shard_count ? `, ${segments.lagging_shard_count} loading here` : "") +
      (segments.retained_shard_count ? `, ${segments.retained_shard_count} retained here` : ""),
    `${segments.segment_count} (${formatBytes(segments.segment_bytes)})`,
    segments.max_segments_per_shard,
  ];
  const stateElement = createElement("strong", { className }, state);
  return [index.name, stateElement, ...details.map((text) => (index.ready ? text : "–"))];
}

function* createIndexNotes(index) {
  const { name, held, blocked, progress, unreadable_files: unreadableFiles } = index;
  if (index.recent_refusals) {
    const { count, code, message, recovered } = index.recent_refusals;
    const text = `${name}: this node refused ${formatCount(count, "lookup")} in the last minute`;
    yield createElement("p", { className: recovered && index.ready ? "muted" : "error notice" }, `${text}. The latest: ${code}: ${message}`);
  }
  if (held) yield createElement("p", { className: "error" }, held);
  else if (index.not_ready_reason && !blocked) {
    yield createElement("p", { className: "warning" }, `${name}: ${index.not_ready_reason}`);
  }
  if (blocked) {
    yield createElement("p", { className: "error" }, `${name}: ${blocked.reason}: ${blocked.message}`);
  }
  for (const join of index.joins.filter((join) => join.error)) {
    yield createElement("p", { className: "error" }, `${name}: join ${join.name}: ${join.error}`);
  }
  for (const { message } of unreadableFiles.slice(0, 3)) {
    yield createElement("p", { className: "error" }, `${name}: ${message}`);
  }
  if (index.layout?.merge_backlog_reads_per_key >= 0.05) {
    const { newest_reads_per_key: reads, merge_backlog_reads_per_key: backlog } = index.layout;
    const text = `${name}: a key takes ${reads.toFixed(1)} reads in the newest period`;
    const className = backlog > 6 ? "warning" : "";
    yield createElement("p", { className }, `${text}; merges would save ${backlog.toFixed(1)} per key`);
  }
  if (progress) {
    const { completed_bytes: value, total_bytes: max } = progress;
    const seconds = progress.estimated_remaining_seconds;
    yield createElement(
      "p",
      {},
      createElement("progress", { value, max, ariaLabel: `Indexing of ${name}` }),
      ` ${name}: indexed ${formatBytes(value)} of ${formatBytes(max)}`,
      seconds === null ? "" : `, about ${formatDuration(seconds * 1000)} left`,
    );
  }
}

function renderIndexes(indexes) {
  const headings = ["Index", "State", "Snapshot", "Lag", "Table"];
  headings.push("Shards", "Segments here", "Most per shard");
  const notes = indexes.flatMap((index) => [...createIndexNotes(index)]);
  setContent("indexes", createTable(headings, indexes.map(listIndexCells)), ...notes);

  const select = document.querySelector("select[name=index]");
  const names = indexes.map((index) => index.name);
  if (names.join() !== [...select.options].map((option) => option.value).join()) {
    select.replaceChildren(...names.map((name) => new Option(name, name, false, name === select.value)));
  }
  setKeyColumns(select, indexes.map((index) => index.key_columns));
}

function setKeyColumns(select, columnLists) {
  columnLists.forEach((names, position) => {
    if (names?.length) select.options[position].dataset.keyColumns = JSON.stringify(names);
  });
  updateKeyInputs();
}

function renderNodes(status) {
  // The list of members changes only through the index store.
  const isListUnconfirmed = status.indexes.some((index) => index.not_ready_code === "store_unavailable");
  const rows = status.nodes.map(({ id, url, zone, roles }) => [
    id === status.node_id ? `${url} (this node)` : url,
    zone || "–",
    isListUnconfirmed && id !== status.node_id
      ? "unknown"
      : [roles.serve && "serve", roles.index && "index", id === status.leader_id && "leader"].filter(Boolean).join(", "),
  ]);
  const ejectedNodes = status.nodes.filter(({ id }) => status.ejected_node_ids?.includes(id));
  const notices = status.leader_id === null ? ["No node leads, so commits are not indexed."] : [];
  if (isListUnconfirmed) notices.push("Without the index store, this list can include nodes that have stopped.");
  for (const { url } of ejectedNodes) {
    notices.push(`${url} is ejected: far more of its lookups are late or fail than its peers'.`);
  }
  for (const { url } of status.nodes.filter(({ id }) => status.starting_node_ids?.includes(id))) {
    notices.push(`${url} is starting: it loads its shards, warms up or waits for its clients.`);
  }
  for (const { url, lost_at: lostAt } of status.lost_nodes) {
    notices.push(`Lost ${url} at ${new Date(lostAt).toLocaleString()}.`);
  }
  setContent("node-count", `(${status.nodes.length})`);
  setContent("node-notices", ...notices.map((text) => createElement("p", { className: "warning" }, text)));
  setContent("nodes", createTable(["Address", "Zone", "Roles"], rows));
}

/** Returns the cumulative lookup count by upper bound in milliseconds, over all indexes. */
function parseBuckets(metrics) {
  const buckets = new Map();
  for (const [, bound, count] of metrics.matchAll(BUCKET_PATTERN)) {
    const boundMs = bound === "+Inf" ? Infinity : bound * 1000;
    buckets.set(boundMs, (buckets.get(boundMs) ?? 0) + Number(count));
  }
  return buckets;
}

/** Shows the lookups of the last minute or, if there were none, all since the node started. */
function renderLatency(totals, processId) {
  const now = performance.now();
  // A restarted node counts from zero, and a load balancer may lead to another node.
  const isComparable = (sample) =>
    sample.processId === processId && [...sample.totals].every(([bound, count]) => count <= (totals.get(bound) ?? 0));
  if (!latencySamples.every(isComparable)) latencySamples = [];
  latencySamples = latencySamples.filter((sample) => now - sample.time <= LATENCY_WINDOW_MS);
  latencySamples.push({ time: now, totals, processId });
  const [oldest] = latencySamples;
  const recent = [...totals].map(([bound, count]) => [bound, count - (oldest.totals.get(bound) ?? 0)]);
  const [buckets, period] =
    recent.at(-1)?.[1] > 0
      ? [recent, `in the last ${formatDuration(now - oldest.time)}`]
      : [[...totals], "since the node started"];
  const total = buckets.at(-1)?.[1];
  if (!total) {
    setContent("latency", createElement("p", { className: "muted" }, "No answered lookups yet."));
    return;
  }
  const percentiles = [50, 99].map((percentile) => {
    const [bound] = buckets.find(([, count]) => count >= (total * percentile) / 100);
    return bound === Infinity
      ? `p${percentile} > ${formatDuration(buckets.at(-2)[0])}`
      : `p${percentile} ≤ ${formatDuration(bound)}`;
  });
  const summary = `${formatCount(total, "answered lookup")} ${period}: ${percentiles.join(", ")}`;
  const caption = createElement("small", { className: "muted" }, "Upper bounds in milliseconds");
  setContent("latency", createElement("p", {}, summary), createHistogram(buckets), caption);
}

function createHistogram(buckets) {
  const counts = buckets.map(([, count], index) => count - (buckets[index - 1]?.[1] ?? 0));
  const columns = buckets.map(([bound], index) => {
    const bar = createElement("div", { className: "bar" });
    bar.style.height = `${(100 * counts[index]) / Math.max(...counts)}%`;
    const label = bound.toLocaleString("en", { notation: "compact" });
    return createElement("div", { title: formatCount(counts[index], "lookup") }, bar, label);
  });
  return createElement("div", { className: "histogram" }, ...columns);
}

/** A token that is limited to one key may not read the status, but can still look its key up. */
async function fetchStatus() {
  try {
    return await (await callApi("v1/status", undefined, POLL_TIMEOUT_MS)).json();
  } catch (error) {
    const select = document.querySelector("select[name=index]");
    if (error.status === 403 && !select.length) {
      const { indexes } = await (await callApi("v1/topology")).json();
      select.append(...Object.keys(indexes).map((name) => new Option(name)));
      const nameParts = ({ key_types }) => key_types?.map(({ type }, index) => `part ${index + 1} (${type})`);
      setKeyColumns(select, Object.values(indexes).map(nameParts));
    }
    throw error;
  }
}

async function refreshStatus() {
  try {
    const status = await fetchStatus();
    renderIndexes(status.indexes);
    renderNodes(status);
    [statusReceivedAt, statusError] = [new Date(), ""];
  } catch (error) {
    const lacksToken = error.status === 401 && !document.getElementById("token").value;
    statusError = lacksToken ? "Enter a token to see the status." : `No status: ${error.message}`;
  }
  renderStatusAge();
}

/** Runs on its own timer, because a request to a paused node neither succeeds nor fails. */
function renderStatusAge() {
  const isOutdated = statusReceivedAt !== null && (statusError !== "" || Date.now() - statusReceivedAt > MAX_STATUS_AGE_MS);
  const notice = isOutdated ? `Out of date: last updated at ${statusReceivedAt.toLocaleTimeString()}. ` : "";
  setContent("status-error", ...[notice + statusError].filter(Boolean));
  for (const id of ["indexes", "nodes", "latency"]) {
    document.getElementById(id).classList.toggle("outdated", isOutdated);
  }
}

async function refreshLatency() {
  try {
    const response = await callApi("metrics", undefined, POLL_TIMEOUT_MS);
    const metrics = await response.text();
    const startTime = metrics.match(/^process_start_time_seconds (\S+)$/m)?.[1];
    renderLatency(parseBuckets(metrics), `${response.headers.get("lakeseek-node-id")} ${startTime}`);
  } catch (error) {
    latencySamples = [];
    const message = error.status < 500 ? "Needs a token with monitor = true." : error.message;
    setContent("latency", createElement("p", { className: "muted" }, message));
  }
}

function refreshPage() {
  return Promise.all([refreshStatus(), refreshLatency()]);
}

async function pollStatus() {
  if (!document.hidden) await refreshPage();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

document.getElementById("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  refreshPage();
});
setInterval(renderStatusAge, 250);
pollStatus();
