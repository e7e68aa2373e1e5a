// The status page. It asks for an overview once a second, and works out rates and
// percentiles from the differences. Text goes in as text, never as markup.

const period = 1000, span = 60_000; // milliseconds
const samples = []; // {time, rate, p50, p99, rebuilding}, oldest first
let previous; // the last overview, with its time

const $ = id => document.getElementById(id);

// make("p.quiet", ...children) makes an element with classes.
function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  element.append(...children.filter(child => child));
  return element;
}

function draw(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

const count = n => n === undefined ? "–" : Math.round(n).toLocaleString("en");
const compact = n => n.toLocaleString("en", { notation: "compact" });
const milliseconds = n => n === undefined ? "–" : n >= 1000 ? `${+(n / 1000).toFixed(1)} s` : `${n < 10 ? +n.toFixed(1) : Math.round(n)} ms`;

function bytes(n) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  for (; n >= 1000 && units.length > 1; n /= 1024) units.shift();
  return `${+n.toPrecision(3)} ${units[0]}`;
}

function duration(nanoseconds) {
  const s = Math.ceil(nanoseconds / 1e9), min = Math.round(s / 60);
  return s < 100 ? `${s} s` : min < 100 ? `${min} min` : `${Math.floor(min / 60)} h ${min % 60} min`;
}

const answered = o => o.replicas.filter(r => !r.error);

// percentile interpolates within a bucket, as Prometheus does.
function percentile(counts, bounds, fraction) {
  let rank = fraction * counts.reduce((a, b) => a + b);
  if (rank === 0) return undefined;
  for (const [i, bound] of bounds.entries()) {
    const floor = bounds[i - 1] ?? 0;
    if (rank <= counts[i]) return (floor + (bound - floor) * rank / counts[i]) / 1e6;
    rank -= counts[i];
  }
  return bounds.at(-1) / 1e6;
}

function measure(o) {
  const sample = { time: o.time, rebuilding: o.members.some(m => m.rebuild) };
  if (previous?.log_id === o.log_id) {
    // A position that moves while nobody serves is a replica catching up, not traffic.
    const serving = o.available && previous.available;
    sample.rate = serving ? Math.max(o.position - previous.position, 0) * 1000 / (o.time - previous.time) : 0;
    const counts = Array(o.latency_bounds_ns.length + 1).fill(0);
    for (const now of answered(o)) {
      const before = answered(previous).find(r => r.incarnation === now.incarnation);
      before?.counters.commit_latency.counts.forEach((n, i) => counts[i] += now.counters.commit_latency.counts[i] - n);
    }
    sample.p50 = percentile(counts, o.latency_bounds_ns, 0.5);
    sample.p99 = percentile(counts, o.latency_bounds_ns, 0.99);
  }
  previous = o;
  samples.push(sample);
  while (samples[0].time < o.time - span) samples.shift();
  return sample;
}

function chart(svg, series, label) {
  const left = 48, top = 8, right = svg.clientWidth - 2, bottom = svg.clientHeight - 20;
  const most = Math.max(1, ...samples.flatMap(s => series.map(name => s[name] ?? 0)));
  const power = 10 ** Math.floor(Math.log10(most));
  const ceiling = power * [2, 3, 4, 6, 8, 10].find(step => step * power >= most);
  const x = sample => right - (samples.at(-1).time - sample.time) / span * (right - left);
  const y = value => bottom - value / ceiling * (bottom - top);

  svg.replaceChildren();
  for (let i = 1; i < samples.length; i++) {
    if (!samples[i].rebuilding) continue;
    const from = x(samples[i - 1]);
    while (samples[i + 1]?.rebuilding) i++;
    const width = x(samples[i]) - from;
    svg.append(draw("rect", { x: from, y: top, width, height: bottom - top }));
    if (width > 70) svg.append(draw("text", { x: from + 6, y: top + 14 }, "rebuilding"));
  }
  for (const value of [0, ceiling / 2, ceiling]) {
    svg.append(draw("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      draw("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)));
  }
  svg.append(draw("text", { x: left, y: bottom + 16 }, "a minute ago"),
    draw("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"));
  for (const name of series) {
    const pen = i => samples[i - 1]?.[name] === undefined ? "M" : "L";
    const d = samples.map((s, i) => s[name] === undefined ? "" : `${pen(i)}${x(s)} ${y(s[name])}`).join("");
    svg.append(draw("path", { class: name, d }));
  }
}

function announce(tone, word, rest, advice) {
  document.title = `${word} · ledgerlog`;
  $("verdict").className = `card ${tone}`;
  if ($("headline").textContent !== `${word}. ${rest}`) $("headline").replaceChildren(make("b", `${word}. `), rest);
  $("advice").replaceChildren(...(advice ?? []).map(line => make("li", line)));
}

function showVerdict(o) {
  const votes = `${o.voters} of ${o.slots} replicas vote`;
  const standbys = o.standbys ? ` Standbys: ${o.ready_standbys} of ${o.standbys} ready.` : "";
  if (o.available) {
    const unproven = o.unproven_spare ? ` Unproven spares: ${o.unproven_spare}, not counted.` : "";
    announce(o.voters === o.slots && !unproven ? "good" : "warn", "Available", `${votes}, and ${o.spare} more may fail.${unproven}${standbys}`, [...(o.advice ?? []), ...(o.spare_assumes ?? [])]);
  } else if (o.no_space) {
    announce("bad", "Out of disk space", `Writes are refused, and reads are served. ${votes}.`, o.advice);
  } else if (o.log_id) {
    announce("bad", "Stalled", `${votes}${o.replicas.length === 1 ? ", as far as this one hears" : ""}.`, o.advice);
  } else {
    announce("warn", "No log", "If this cluster is new, start every replica and run ledgerlog init.", o.advice);
  }
}

function untilFull(disk) {
  const days = Math.floor(disk.time_until_full_ns / 86_400e9);
  if (disk.state !== "ok") return "now";
  if (disk.time_until_full_ns === 0) return "–";
  return days >= 2 ? `${days} days` : duration(disk.time_until_full_ns);
}

function replica(m) {
  const figures = make("dl", make("dt", "position"), make("dd", count(m.position)), make("dt", "lag"), make("dd", count(m.lag)),
    ...m.disk ? [make("dt", "disk free"), make("dd", bytes(m.disk.free_bytes)), make("dt", "full in"), make("dd", untilFull(m.disk))] : []);
  return make(`div.replica.${m.role}${m.counts ? "" : ".absent"}`, make("h3", `Replica ${m.slot}`), make("p.role", m.standby && m.role !== "standby" ? `${m.role} (standby)` : m.role),
    m.role !== "unreachable" && figures, m.remark && make("p.remark", m.remark));
}

function site([name, members]) {
  const voters = members.filter(m => m.counts).length;
  const card = make("div.card.site", make("h2", name || "Replicas", make("span.quiet", `${voters} of ${members.filter(m => !m.standby).length} voting`)),
    make("div.replicas", ...members.map(replica)));
  card.style.setProperty("--size", members.length);
  return card;
}

function rebuild(m, members) {
  const r = m.rebuild, total = Math.max(r.bytes_done + r.bytes_left, 1);
  const doing = { segments: "copying history", checkpoint: "copying the accounts", log: "catching up with the log", repair: "replacing damaged files" };
  const figure = (value, words) => make("span", make("b", value), ` ${words}`);
  const bar = make("div.bar"), donors = make("p.donors");
  const share = (n, tone, source) => {
    if (!(n > 0)) return;
    bar.appendChild(make(`i.${tone}`)).style.width = `${100 * n / total}%`;
    donors.append(make("span", make(`i.key.${tone}`), `${bytes(n)} `, make("span.quiet", `from ${source}`)));
  };
  (r.bytes_by_donor ?? []).forEach((n, slot) => {
    const place = members.find(donor => donor.slot === slot)?.site;
    share(n, `slot${slot}`, `replica ${slot} ${place ? `in ${place}` : ""}`);
  });
  share(r.bytes_from_archive, "archive", "the archive");
  return make("section.card",
    make("h2", `Replica ${m.slot} is ${r.phase === "repair" ? "repairing" : "rebuilding"}`, make("span.quiet", doing[r.phase])),
    make("p.figures", figure(`${Math.floor(100 * r.bytes_done / total)}%`, `of ${bytes(total)}`), figure(bytes(r.bytes_per_second), "a second"),
      r.falling_behind ? figure("not gaining", "on the log") : r.time_left_ns > 0 && figure(duration(r.time_left_ns), "left")),
    bar, donors);
}

function showEvents(o) {
  // Every replica sees the same view and roster: one line is enough for each change.
  const events = answered(o).flatMap(r => (r.events ?? []).map(e => ({ text: e.text, time: new Date(e.time), slot: r.slot })))
    .sort((a, b) => a.time - b.time)
    .filter((e, i, all) => !/^new (view|roster)/.test(e.text) || !all.slice(0, i).some(f => f.text === e.text && e.time - f.time < 1000));
  $("events").replaceChildren(...events.reverse().map(e =>
    make("li", make("time.quiet", e.time.toLocaleString("sv")), make("span.quiet", `replica ${e.slot}`), make("span", e.text))));
}

function show(o) {
  const sample = measure(o), alone = o.replicas.length === 1 && o.replicas[0];
  const fullest = answered(o).reduce((a, b) => b.position > a.position ? b : a);
  $("cluster").textContent = o.cluster;
  $("source").textContent = `${alone ? `as replica ${alone.slot} sees it` : "by every replica's account"} · ${new Date().toLocaleTimeString("sv")}`;
  $("whose").textContent = alone ? `for replica ${alone.slot}'s clients` : "all clients";
  showVerdict(o);
  $("sites").replaceChildren(...[...Map.groupBy(o.members, m => m.site)].map(site));
  $("rebuilds").replaceChildren(...o.members.filter(m => m.rebuild).map(m => rebuild(m, o.members)));
  $("rate").textContent = count(sample.rate);
  $("p50").textContent = milliseconds(sample.p50);
  $("p99").textContent = milliseconds(sample.p99);
  chart($("throughput"), ["rate"], compact);
  chart($("latency"), ["p99", "p50"], milliseconds);
  showEvents(o);
  const holdings = ` · ${count(fullest.accounts)} accounts · ${bytes(fullest.retained_bytes)} of history, from position ${count(fullest.oldest)}`;
  $("facts").textContent = `Log ${o.log_id || "unknown"} · view ${o.view}${fullest.ready ? holdings : ""}`;
}

async function ask() {
  const response = await fetch("page/overview.json", { signal: AbortSignal.timeout(3 * period) });
  if (!response.ok) throw new Error(await response.text());
  // 64-bit numbers come as strings. The page only draws them, so it may round them.
  const names = new Set(["cluster", "site", "log_id", "incarnation", "text", "remark"]);
  const o = JSON.parse(await response.text(), (key, value) => typeof value === "string" && /^-?\d+$/.test(value) && !names.has(key) ? +value : value);
  if (!o.members) throw new Error(o.advice.join("; "));
  return { ...o, time: performance.now() };
}

for (;;) {
  const next = new Promise(resolve => setTimeout(resolve, period));
  const o = await ask().catch(error => announce("bad", "No answer", "What is shown below is out of date.", [error.message]));
  document.querySelector("main").classList.toggle("stale", !o);
  if (o) show(o);
  await next;
}
