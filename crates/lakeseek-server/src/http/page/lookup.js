// The lookup form: the answer's rows, and a timeline of its reads and hedges.

import {
  callApi,
  createElement,
  createTable,
  formatBytes,
  formatCount,
  formatDuration,
  setContent,
} from "./common.js";

const MAX_SHOWN_COUNT = 500;
const PROGRESS_INTERVAL_MS = 1000;
const MAX_FILE_NAME_LENGTH = 24;

function createSpan(className, startMs, endMs, totalMs) {
  const span = createElement("div", { className: `span ${className}` });
  span.style.marginLeft = `${Math.min(99.5, (100 * startMs) / totalMs)}%`;
  span.style.width = `${(100 * (Math.min(endMs, totalMs) - startMs)) / totalMs}%`;
  return span;
}

function listReadCells(read, totalMs) {
  const name = read.path.split("/").at(-1);
  const label = name.length > MAX_FILE_NAME_LENGTH ? `…${name.slice(-MAX_FILE_NAME_LENGTH)}` : name;
  const className = read.used ? read.kind : `${read.kind} unused`;
  return [
    createElement("span", { title: `${read.path} at offset ${read.offset}` }, label),
    read.used ? read.kind : createElement("span", { className: "muted" }, `${read.kind}, unused`),
    formatBytes(read.length),
    read.end_ms === null ? "in flight" : formatDuration(read.end_ms - read.start_ms),
    createSpan(className, read.start_ms, read.end_ms ?? totalMs, totalMs),
  ];
}

function createTimeline({ reads, probe_end_ms, read_end_ms, total_ms }) {
  const listPhaseCells = (name, startMs, endMs) => [
    name,
    "",
    "",
    formatDuration(endMs - startMs),
    createSpan("phase", startMs, endMs, total_ms),
  ];
  const ticks = [0, 0.5, 1].map((share) => createElement("span", {}, formatDuration(share * total_ms)));
  const sortedReads = reads.toSorted(
    (a, b) => a.path.localeCompare(b.path) || a.offset - b.offset || a.start_ms - b.start_ms,
  );
  return createTable(
    ["Step", "Request", "Size", "Duration", createElement("div", { className: "axis" }, ...ticks)],
    [
      listPhaseCells("Probe the index", 0, probe_end_ms),
      ...sortedReads.slice(0, MAX_SHOWN_COUNT).map((read) => listReadCells(read, total_ms)),
      listPhaseCells("Decode and encode", read_end_ms, total_ms),
    ],
  );
}

function createRowTable(rows) {
  const formatValue = (value) =>
    typeof value === "string"
      ? value
      : createElement("span", { className: value === null ? "muted" : "" }, JSON.stringify(value));
  const cells = rows.map((row) => Object.values(row).map(formatValue));
  return createTable(Object.keys(rows[0] ?? {}), cells);
}

function describeAnswer({ row_count, snapshot_id, stale_reason, next_cursor, explain }, start, end, rowOffset) {
  const countReads = (...kinds) => explain.reads.filter((read) => kinds.includes(read.kind)).length;
  return [
    `${formatCount(row_count, "row")} of snapshot ${snapshot_id ?? "none"}`,
    ` in ${formatDuration(explain.total_ms)}, with`,
    ` ${formatCount(countReads("primary", "shared"), "read")}`,
    ` and ${formatCount(countReads("hedge"), "hedge")}.`,
    rowOffset || end - start < row_count ? ` Showing rows ${rowOffset + start + 1} to ${rowOffset + end}.` : "",
    next_cursor || end < row_count ? " More rows follow." : "",
    stale_reason ? ` The answer is stale (${stale_reason}).` : "",
    explain.reads.length > MAX_SHOWN_COUNT ? ` The timeline shows ${MAX_SHOWN_COUNT} requests.` : "",
  ].join("");
}

const nextPageButton = document.getElementById("next-page");
const results = document.getElementById("lookup-results");
/** What the Next page button does, or null after the last page. */
let showNextPage = null;
let pendingRequest = null;
/** The form's values at the request whose result is shown. */
let submittedValues = null;
/** Whether that result has had a next page, or can be retried. */
let hasButton = false;

function readFormValues() {
  return new URLSearchParams(new FormData(document.getElementById("lookup-form"))).toString();
}

/** Next page and Retry continue the earlier request, so they are hidden while the form shows another. */
function updateButtonVisibility() {
  nextPageButton.hidden = !hasButton || readFormValues() !== submittedValues;
}

/** An answer can exceed what the page shows, so the next page may need no request. */
function showRows(index, body, answer, start, rowOffset) {
  const end = Math.min(start + MAX_SHOWN_COUNT, answer.rows.length);
  const cursor = answer.next_cursor;
  if (end < answer.rows.length) showNextPage = () => showRows(index, body, answer, end, rowOffset);
  else showNextPage = cursor && (() => requestPage(index, { ...body, cursor }, rowOffset + end));
  setContent("lookup-summary", describeAnswer(answer, start, end, rowOffset));
  setContent("timeline", createTimeline(answer.explain));
  setContent("rows", createRowTable(answer.rows.slice(start, end)));
  document.getElementById("rows").scrollTop = 0;
  // The button stays after the last page, because hiding or disabling it would drop the focus.
  hasButton ||= Boolean(showNextPage);
  updateButtonVisibility();
  nextPageButton.ariaDisabled = !showNextPage;
  nextPageButton.textContent = "Next page";
}

/** The previous page stays until the new one arrives, and a failed request can be repeated. */
async function requestPage(index, body, rowOffset = 0) {
  pendingRequest?.abort();
  const request = (pendingRequest = new AbortController());
  const startMs = performance.now();
  const showWait = () => setContent("lookup-progress", `Waiting for the answer: ${Math.floor((performance.now() - startMs) / 1000)} s`);
  const timer = setInterval(showWait, PROGRESS_INTERVAL_MS);
  showWait();
  setContent("lookup-error");
  results.ariaBusy = nextPageButton.ariaDisabled = true;
  showNextPage = null;
  try {
    const path = `v1/indexes/${encodeURIComponent(index)}/rows`;
    const answer = await (await callApi(path, body, undefined, request.signal)).json();
    if (request === pendingRequest) showRows(index, body, answer, 0, rowOffset);
  } catch (error) {
    if (request === pendingRequest) showError(error, () => requestPage(index, body, rowOffset));
  }
  clearInterval(timer);
  if (request !== pendingRequest) return;
  setContent("lookup-progress");
  results.ariaBusy = false;
}

function showError(error, repeatRequest) {
  setContent("lookup-error", error.message);
  const isTemporary = !(error.status < 500) || error.status === 429;
  if (!isTemporary) return;
  showNextPage = repeatRequest;
  hasButton = true;
  updateButtonVisibility();
  nextPageButton.ariaDisabled = false;
  nextPageButton.textContent = "Retry";
}

function clearResults() {
  pendingRequest?.abort();
  pendingRequest = null;
  hasButton = false;
  updateButtonVisibility();
  results.style.minHeight = "";
  for (const id of ["lookup-progress", "lookup-error", "lookup-request", "lookup-summary", "timeline", "rows"]) setContent(id);
}

// Another token may not be allowed to see the rows.
document.getElementById("token-form").addEventListener("submit", clearResults);

nextPageButton.addEventListener("click", () => {
  // A shorter page must not shorten the document, which would scroll it.
  results.style.minHeight = `${results.offsetHeight}px`;
  showNextPage?.();
});

const indexSelect = document.querySelector("select[name=index]");
let shownKeyLabels = "Key";

/** Shows one input for each key column of the selected index. */
export function updateKeyInputs() {
  const names = JSON.parse(indexSelect.selectedOptions[0]?.dataset.keyColumns ?? "[]");
  const labels = names.length > 1 ? names.map((name) => `Key: ${name}`) : ["Key"];
  if (labels.join() === shownKeyLabels) return;
  shownKeyLabels = labels.join();
  // One of several parts can be an empty string.
  const properties = { name: "key", required: labels.length === 1, autocomplete: "off" };
  document.querySelectorAll("label:has([name=key])").forEach((label) => label.remove());
  indexSelect.parentElement.after(
    ...labels.map((label) => createElement("label", {}, `${label} `, createElement("input", properties))),
  );
}

indexSelect.addEventListener("change", updateKeyInputs);
document.getElementById("lookup-form").addEventListener("input", updateButtonVisibility);

document.getElementById("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const form = new FormData(event.target);
  const fields = [...form].filter(([name, value]) => name === "key" || value !== "");
  const { index, limit, ...parameters } = Object.fromEntries(fields);
  if (form.getAll("key").length > 1) parameters.key = form.getAll("key");
  clearResults();
  submittedValues = readFormValues();
  const descriptions = fields.map(([name, value]) => `${name} ${JSON.stringify(value)}`);
  setContent("lookup-request", `Result for ${descriptions.join(", ")}`);
  requestPage(index, { ...parameters, limit: limit && Number(limit), explain: true, timeout_ms: 30_000 });
});
