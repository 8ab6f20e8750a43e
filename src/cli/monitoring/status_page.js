// Polls status.json. Rates are the differences between the last two samples of each node.
// All values enter the page as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 2000;
const SHOWN_BUILD_COUNT = 10;
const NO_VALUE = "–";

const getElement = (id) => document.getElementById(id);
const sumOver = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);

function createElement(tag, children, properties = {}) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...[children].flat());
  return element;
}

function formatNumber(value, digitCount = 0, unit = "") {
  if (!Number.isFinite(value)) return NO_VALUE;
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString("en-US", options) + unit;
}

const formatBytes = (count) =>
  count < 1e9 ? formatNumber(count / 1e6, 0, " MB") : formatNumber(count / 1e9, 1, " GB");
const formatTime = (seconds) => new Date(seconds * 1000).toISOString().slice(0, 16).replace("T", " ");
const createState = (state) => createElement("span", state.replace("_", " "), { className: state });

function formatStateCounts(members) {
  const membersByState = Object.entries(Object.groupBy(members, (member) => member.state));
  return membersByState.map(([state, group]) => `${group.length} ${state}`).join(", ") || "none";
}

function renderTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, cell)));
  getElement(id).replaceChildren(createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

// Returns, by node id, a function that gives the rate of increase of one of the node's counters.
function createRateGetters(previousStats, currentStats) {
  const getters = new Map();
  for (const [id, current] of Object.entries(currentStats)) {
    const previous = previousStats.get(id);
    const seconds = current.uptime_seconds - previous?.uptime_seconds;
    if (seconds > 0) getters.set(id, (read) => (read(current) - read(previous)) / seconds);
  }
  return getters;
}

// Returns the upper bound of the histogram bucket that holds the quantile.
function formatLatencyQuantile(bounds, bucketRates, quantile) {
  let remaining = quantile * sumOver(bucketRates, (rate) => rate);
  if (remaining <= 0) return NO_VALUE;
  const bucket = bucketRates.findIndex((rate) => (remaining -= rate) <= 0);
  return bucket < bounds.length ? `≤ ${bounds[bucket] * 1e3} ms` : `> ${bounds.at(-1) * 1e3} ms`;
}

function renderTraffic(nodeStats, rateGetters) {
  const getRate = (read) => sumOver([...rateGetters.values()], (getNodeRate) => getNodeRate(read));
  const answeredRate = getRate((stats) => stats.answered_count);
  const latencySum = getRate((stats) => stats.answer_latency.sum_seconds);
  const { upper_bounds_seconds: bounds = [], counts = [] } = nodeStats[0]?.answer_latency ?? {};
  const bucketRates = counts.map((_, bucket) => getRate((stats) => stats.answer_latency.counts[bucket]));
  const tiles = [
    ["Answered per second", formatNumber(rateGetters.size > 0 ? answeredRate : NaN)],
    ["Mean latency", formatNumber((1e3 * latencySum) / answeredRate, 2, " ms")],
    ["p99", formatLatencyQuantile(bounds, bucketRates, 0.99)],
    ["p99.9", formatLatencyQuantile(bounds, bucketRates, 0.999)],
  ];
  const codes = new Set(nodeStats.flatMap((stats) => Object.keys(stats.refused_counts)));
  if (codes.size === 0) tiles.push(["Refused", "0"]);
  for (const code of [...codes].sort()) {
    const readCount = (stats) => stats.refused_counts[code] ?? 0;
    const rate = getRate(readCount);
    const label = `${code} per second (${formatNumber(sumOver(nodeStats, readCount))} in total)`;
    tiles.push([label, formatNumber(rate, 1), rate > 0 ? "bad" : ""]);
  }
  const createTile = ([label, value, className = ""]) =>
    createElement("div", [createElement("dt", label), createElement("dd", value, { className })]);
  getElement("traffic").replaceChildren(...tiles.map(createTile));
}

function renderIndexes(indexes, nodeStats, rateGetters) {
  const bounds = nodeStats[0]?.answer_latency.upper_bounds_seconds ?? [];
  const createRow = (index) => {
    const sumQueries = (stats, read) => sumOver(stats.queries.filter((entry) => entry.index === index.name), read);
    const getRate = (read) =>
      sumOver([...rateGetters.values()], (getNodeRate) => getNodeRate((stats) => sumQueries(stats, read)));
    const bucketRates = [...bounds, Infinity].map((_, bucket) => getRate((entry) => entry.answer_latency.counts[bucket]));
    const answeredRate = sumOver(bucketRates, (rate) => rate);
    const refusedRate = getRate((entry) => sumOver(Object.values(entry.refused_counts), (count) => count));
    const writes = index.versions.map((version) => version.writes).filter(Boolean);
    return [
      index.name,
      formatNumber(rateGetters.size > 0 ? answeredRate : NaN),
      createElement("span", formatNumber(refusedRate, 1), { className: refusedRate > 0 ? "bad" : "" }),
      formatNumber((1e3 * getRate((entry) => entry.answer_latency.sum_seconds)) / answeredRate, 2, " ms"),
      formatLatencyQuantile(bounds, bucketRates, 0.99),
      index.has_writes ? formatNumber(index.revision) : NO_VALUE,
      formatNumber(Math.max(...writes.map((entry) => entry.lag_seconds)), 1, " s"),
    ];
  };
  renderTable(
    "indexes",
    ["Index", "Answered/s", "Refused/s", "Mean latency", "p99", "Revision", "Write lag"],
    indexes.map(createRow),
  );
}

function createAuditedRecall(indexName, version, nodeStats) {
  const audit = nodeStats
    .flatMap((stats) => stats.recall_audits)
    .find((audit) => audit.index === indexName && audit.version === version.version);
  if (!audit) return NO_VALUE;
  if (audit.error) return createElement("span", audit.error, { className: "bad" });
  const { recall_mean: recall, query_count: queryCount } = audit;
  const className = recall < version.summary.recall.target ? "bad" : "";
  return createElement("span", `${formatNumber(recall, 3)} (n = ${queryCount})`, { className });
}

function renderVersions(indexes, nodeStats) {
  const createRow = (index, version) => {
    const { summary, shards } = version;
    const readyShardCount = shards.filter((shard) => shard.ready_nodes.length > 0).length;
    const notes = [
      version.refusal,
      version.is_publication_held && version.state === "serving" && "publication held",
      summary.recall.is_verified_on_base_vectors_only && "recall verified on base vectors only",
    ];
    return [
      index.name,
      version.version,
      createState(version.state),
      summary.model_tag,
      formatNumber(summary.vector_count),
      formatBytes(summary.list_bytes),
      shards.length > 0 ? `${readyShardCount}/${shards.length}` : NO_VALUE,
      formatNumber(summary.recall.target, 2),
      formatNumber(Math.min(...summary.recall.results.map((result) => result.recall_mean)), 3),
      createAuditedRecall(index.name, version, nodeStats),
      formatTime(summary.creation_unix_seconds),
      notes.filter(Boolean).join("; "),
    ];
  };
  renderTable(
    "versions",
    ["Index", "Version", "State", "Tag", "Vectors", "Lists", "Shards", "Recall target", "At build",
     "Audited", "Created (UTC)", "Notes"],
    indexes.flatMap((index) => index.versions.toReversed().map((version) => createRow(index, version))),
  );
}

function renderBuilds(builds, workers) {
  const createRow = (build) => {
    const stage = build.state === "running" ? build.stages.at(-1) : undefined;
    return [
      build.index,
      build.version,
      createState(build.state),
      createElement("progress", [], { value: build.progress }),
      stage ? `${stage.name} ${stage.committed_task_count}/${stage.task_count}` : "",
      formatNumber(build.elapsed_seconds, 0, " s"),
      formatNumber(build.remaining_seconds, 0, " s"),
      build.error || (stage?.last_error ?? ""),
    ];
  };
  const newestFirst = builds.toSorted((left, right) => right.start_unix_seconds - left.start_unix_seconds);
  renderTable(
    "builds",
    ["Index", "Version", "State", "Progress", "Stage", "Elapsed", "Remaining", "Error"],
    newestFirst.slice(0, SHOWN_BUILD_COUNT).map(createRow),
  );
  getElement("workers").textContent = `workers: ${formatStateCounts(workers)}`;
}

function createHeatMap(drives, getRate) {
  const createCell = (drive, index) => {
    const utilization = Math.min(1, getRate((stats) => stats.drives[index]?.busy_seconds));
    const text = drive.failed ? "✕" : formatNumber(100 * utilization);
    const cell = createElement("span", text, { title: `drive ${index}`, className: drive.failed ? "bad" : "" });
    cell.style.setProperty("--utilization", utilization || 0);
    return cell;
  };
  return createElement("div", drives.map(createCell), { className: "drives" });
}

function renderNodes(nodes, statsById, rateGetters) {
  const isHealthy = (node) => node.state === "ready" && node.errors.length === 0;
  const createRow = (node) => {
    const getRate = rateGetters.get(node.id) ?? (() => NaN);
    return [
      node.id,
      createState(node.state),
      formatNumber(getRate((stats) => stats.answered_count)),
      formatNumber(getRate((stats) => (100 * stats.cpu_seconds) / stats.thread_count), 0, "%"),
      `${node.ready_shard_count}/${node.assigned_shard_count}`,
      `${formatBytes(node.drive_assigned_bytes)} of ${formatBytes(node.drive_capacity_bytes)}`,
      createHeatMap(statsById.get(node.id)?.drives ?? [], getRate),
      node.errors.join("; "),
    ];
  };
  renderTable(
    "nodes",
    ["Node", "State", "Queries/s", "CPU", "Shards", "Drive space", "Utilization of each drive (%)", "Errors"],
    nodes.toSorted((left, right) => isHealthy(left) - isHealthy(right)).map(createRow),
  );
  getElement("node_states").textContent = formatStateCounts(nodes);
}

let statsById = new Map();

function renderStatus(status) {
  const rateGetters = createRateGetters(statsById, status.node_stats);
  statsById = new Map(Object.entries(status.node_stats));
  const nodeStats = [...statsById.values()];
  renderTraffic(nodeStats, rateGetters);
  renderIndexes(status.indexes, nodeStats, rateGetters);
  renderVersions(status.indexes, nodeStats);
  renderBuilds(status.builds, status.workers);
  renderNodes(status.nodes, statsById, rateGetters);
}

async function refreshStatus() {
  const main = document.querySelector("main");
  const token = sessionStorage.getItem("token");
  let failure = "";
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch("status.json", { headers });
    getElement("login").hidden = response.status !== 401;
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
    main.hidden = false;
  } catch (error) {
    failure = error.message;
  }
  main.classList.toggle("stale", failure !== "");
  getElement("connection").className = failure ? "bad" : "";
  getElement("connection").textContent = failure || `Updated ${new Date().toLocaleTimeString()}`;
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
});
refreshStatus();
