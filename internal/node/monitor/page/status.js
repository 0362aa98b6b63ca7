// Text from the cluster enters the page only through textContent and append, so it is never parsed as HTML.

const REFRESH_INTERVAL_MS = 1000;
const CHART_SAMPLE_COUNT = 300;
const CHART_MINIMUM_SAMPLE_COUNT = 20;
const MAIN_PHASES = ["loading", "following", "cutting_over", "completed"];

const findElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");

function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function formatSeconds(seconds) {
  if (seconds === undefined) return "–";
  const [unit, length] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${(seconds / length).toFixed(1)} ${unit}`;
}

const charts = [
  { id: "lag-chart", format: formatSeconds, measure: ({ stream }) => stream?.lag_seconds },
  {
    id: "byte-chart",
    format: (value) => `${formatBytes(value)}/s`,
    measure: ({ phase, load, stream }) => (phase === "loading" ? load : stream)?.bytes_per_second,
  },
  { id: "transaction-chart", format: (value) => `${formatCount(value)}/s`, measure: ({ stream }) => stream?.transactions_per_second },
].map((chart) => ({ ...chart, samples: [] }));

function renderChart(chart, migration) {
  chart.samples = [...chart.samples, chart.measure(migration) ?? 0].slice(-CHART_SAMPLE_COUNT);
  const highest = Math.max(...chart.samples);
  const step = 300 / Math.max(chart.samples.length - 1, CHART_MINIMUM_SAMPLE_COUNT);
  const svg = findElement(chart.id);
  const points = chart.samples.map((value, index) => `${index * step},${80 - (76 * value) / (highest || 1)}`);
  svg.firstElementChild.setAttribute("points", points.join(" "));
  svg.parentElement.querySelector("span").textContent = `${chart.format(chart.samples.at(-1))}, peak ${chart.format(highest)}`;
}

function renderPhases({ phase }) {
  const phases = MAIN_PHASES.includes(phase) || phase === "none" ? MAIN_PHASES : [phase];
  findElement("phases").replaceChildren(...phases.map((name, index) => {
    const item = createElement("li", index < phases.indexOf(phase) ? "finished" : "", name.replace("_", " "));
    if (name === phase) item.ariaCurrent = "step";
    return item;
  }));
}

// Returns the text and the class of the cutover figure.
function describeReadiness({ phase, following, failure, paused, stream }) {
  if (phase === "completed") return ["done", "good"];
  if (failure) return ["no: stopped", "bad"];
  if (paused) return ["no: paused", ""];
  if (phase !== "following" && !following) return [phase === "none" ? "no migration" : `no: ${phase.replace("_", " ")}`, ""];
  if (!stream?.connected) return ["no: not connected", "bad"];
  return stream.lag_seconds < 1 ? ["yes", "good"] : ["no: catching up", ""];
}

function renderFigures(migration) {
  const { phase, load, stream, reverse_stream: reverse } = migration;
  const figures = [
    ["Ready for cutover", ...describeReadiness(migration)],
    ["Lag", stream ? `${formatCount(stream.lag_transactions)} transactions` : "–", ""],
    ["Time remaining", formatSeconds((phase === "loading" ? load : stream)?.eta_seconds), ""],
    ["Margin before the purge", formatSeconds(stream?.purge_margin_seconds), ""],
  ];
  if (reverse) {
    figures.push(["Reverse stream", ...(reverse.running ? [`${formatCount(reverse.lag_transactions)} behind`, "good"] : ["stopped", "bad"])]);
  }
  findElement("figures").replaceChildren(...figures.map(([label, value, className]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", className, value))));
}

function renderTables(tables) {
  findElement("table-section").hidden = tables.length === 0;
  findElement("tables").replaceChildren(...tables.map((table) => {
    const value = table.complete ? 1 : Math.min(0.99, table.copied_bytes / Math.max(table.estimated_bytes, 1));
    return createElement("tr", "",
      createElement("td", "", `${table.database}.${table.name}`),
      createElement("td", "", Object.assign(document.createElement("progress"), { value })),
      createElement("td", "number", formatCount(table.copied_rows)),
      createElement("td", "number", formatBytes(table.copied_bytes)));
  }));
}

function renderProxy({ proxy, rehearsal }) {
  findElement("proxy-section").hidden = !proxy;
  if (!proxy) return;
  findElement("proxy-summary").textContent =
    `${formatCount(proxy.source_connections)} connections on the source, ${formatCount(proxy.cluster_connections)} on the cluster`;
  findElement("unmovable-connections").replaceChildren(...(proxy.unmovable_connections ?? []).map(({ connection_id: id, user, host, node, cause }) =>
    createElement("li", "bad", `Connection ${id} of ${user}@${host} to ${node} cannot move: it has ${cause}.`)));
  findElement("rehearsal-summary").textContent = rehearsal ? `${formatCount(rehearsal.statements)} distinct statements, ` +
    `${formatCount(rehearsal.planned)} planned, ${formatCount(rehearsal.compared)} compared, ${formatCount(rehearsal.finding_count)} findings` +
    (rehearsal.pending ? `; ${formatCount(rehearsal.pending)} statements are queued, so the findings are incomplete` : "") : "";
  findElement("finding-table").hidden = !rehearsal?.findings;
  findElement("findings").replaceChildren(...(rehearsal?.findings ?? []).map((finding) => createElement("tr", "",
    createElement("td", finding.kind === "slower" ? "" : "bad", finding.kind),
    createElement("td", "", createElement("code", "", finding.statement), createElement("div", "muted", `${finding.database} · ${finding.digest}`)),
    createElement("td", "", finding.detail),
    createElement("td", "number", formatCount(finding.executions)))));
}

function renderNodes(nodes) {
  findElement("nodes").replaceChildren(...nodes.map((node) => createElement("tr", "",
    createElement("td", "", node.sql_address),
    createElement("td", node.role, node.role),
    createElement("td", "number", formatCount(node.last_index)),
    createElement("td", "number", formatCount(node.applied_index)))));
}

function showProblems(...problems) {
  const text = problems.filter(Boolean).join("\n");
  Object.assign(findElement("problem"), { textContent: text, hidden: !text });
}

function render({ leader, nodes, migration, reporter, throttles = [] }) {
  findElement("summary").textContent = `${leader ? `leader ${leader}` : "no leader"} · ${formatBytes(reporter.data_bytes)} on disk · ${reporter.version}`;
  findElement("source").textContent = migration.source ? `from ${migration.source}` : "";
  findElement("gtid-set").textContent = migration.applied_gtid_set || "empty";
  showProblems(!leader && "The cluster has no leader.", reporter.waiting_for, reporter.disk_problem,
    ...throttles.map((throttle) => `Throttled ${throttle.target}: ${throttle.cause}.`),
    migration.failure, migration.retry_error, migration.reverse_stream?.error);
  renderPhases(migration);
  renderFigures(migration);
  charts.forEach((chart) => renderChart(chart, migration));
  renderProxy(migration);
  renderTables(migration.load?.tables ?? []);
  renderNodes(nodes ?? []);
}

async function refresh() {
  try {
    const response = await fetch(new URL("status.json", location.origin + location.pathname), { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(await response.text());
    render(await response.json());
  } catch (error) {
    showProblems(`This node does not answer, so the figures below are out of date: ${error.message}`);
  }
  setTimeout(refresh, REFRESH_INTERVAL_MS);
}

refresh();
