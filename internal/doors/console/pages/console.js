"use strict";

for (const button of document.querySelectorAll("[data-copy]")) {
  button.onclick = async () => {
    const text = document.getElementById(button.dataset.copy);
    getSelection().selectAllChildren(text);
    // A page that came by plain HTTP has no clipboard, and the selection must do.
    button.textContent = await navigator.clipboard?.writeText(text.textContent).then(() => "Copied", () => null) ?? "Press Ctrl-C";
  };
}

// The plots' history lives in this tab alone, so that no node keeps any.
const pollMs = 2000, lateMs = 8000, leastSpanMs = 60e3, spanMs = 600e3;
let samples = [];

function add(svg, name, attributes, text) {
  const element = svg.appendChild(document.createElementNS(svg.namespaceURI, name));
  for (const key in attributes) element.setAttribute(key, attributes[key]);
  element.textContent = text ?? "";
}

function plot(figure) {
  const svg = figure.querySelector("svg"), series = figure.dataset.series.split(" "), last = samples.at(-1);
  const most = Math.max(2, ...samples.flatMap(sample => series.map(name => sample[name])));
  const unit = 10 ** Math.floor(Math.log10(most)), top = unit * [1, 2, 4, 6, 8, 10].find(step => step * unit >= most);
  const span = Math.max(leastSpanMs, last.at - samples[0].at), left = 40, right = svg.clientWidth - 4, bottom = svg.clientHeight - 18;
  const x = at => right - (last.at - at) / span * (right - left), y = value => bottom - value / top * (bottom - 8);
  const format = value => value.toLocaleString("en", {notation: "compact", maximumFractionDigits: 1});
  svg.replaceChildren();
  for (const value of [0, top / 2, top]) {
    add(svg, "line", {x1: left, x2: right, y1: y(value), y2: y(value)});
    add(svg, "text", {x: left - 6, y: y(value) + 4, "text-anchor": "end"}, format(value));
  }
  add(svg, "text", {x: left, y: bottom + 15}, Math.round(span / 60e3) + " min ago");
  add(svg, "text", {x: right, y: bottom + 15, "text-anchor": "end"}, "now");
  figure.querySelector("output").replaceChildren(...series.map((name, i) => {
    const points = samples.map(sample => `${x(sample.at)},${y(sample[name])}`).join(" "), className = "series" + i;
    add(svg, "polygon", {class: className, points: `${x(samples[0].at)},${bottom} ${points} ${right},${bottom}`});
    add(svg, "polyline", {class: className, points});
    add(svg, "circle", {class: className, cx: right, cy: y(last[name]), r: 2.5});
    const textContent = series.length == 1 ? format(last[name]) : ` ${name} ${last[name] ? "≤" + format(last[name]) : "–"}`;
    return Object.assign(document.createElement("b"), {className, textContent});
  }));
}

const plotAll = () => document.querySelectorAll("[data-series]").forEach(plot);

function takeSample() {
  const figures = Object.entries(document.getElementById("summary").dataset).map(([name, value]) => [name, Number(value)]);
  samples = [...samples.filter(sample => sample.at > Date.now() - spanMs), {at: Date.now(), ...Object.fromEntries(figures)}];
  plotAll();
}

// Old figures may stay, with their time, but nothing may go on saying that the cluster is well.
function showUnknown(why) {
  for (const chip of document.querySelectorAll("#health, .node .chip")) Object.assign(chip, {className: "chip", textContent: "unknown"});
  const stale = document.getElementById("stale"), others = document.getElementById("gateways").cloneNode(true);
  stale.textContent = `This node gives no status (${why}). The figures are from ${new Date(samples.at(-1).at).toLocaleTimeString()}.`;
  if (others.children.length) stale.append(" Ask another gateway:", ...others.childNodes);
  stale.hidden = false;
}

async function refresh() {
  const late = setTimeout(showUnknown, lateMs, "no answer yet");
  try {
    const reply = await fetch(location.pathname, {signal: AbortSignal.timeout(20e3)});
    if (reply.status == 403) return location.reload(); // The session has ended, or its key's right. The page says which.
    const fresh = new DOMParser().parseFromString(await reply.text(), "text/html");
    if (!reply.ok) throw new Error(fresh.querySelector("[role=alert]")?.textContent ?? reply.statusText);
    for (const id of ["summary", "zones"]) document.getElementById(id).replaceWith(fresh.getElementById(id));
    takeSample();
    document.getElementById("stale").hidden = true;
  } catch (failure) {
    showUnknown(failure.message);
  } finally {
    clearTimeout(late);
  }
}

async function watch() {
  takeSample();
  onresize = plotAll;
  for (;;) {
    await new Promise(resolve => setTimeout(resolve, pollMs));
    // A status asks every node, which a forgotten tab should not.
    if (!document.hidden) await refresh();
  }
}

if (document.getElementById("summary")) watch();
