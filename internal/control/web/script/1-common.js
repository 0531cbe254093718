"use strict";

const MODES = ["local", "lazy", "full", "cold", "starting"];

const byId = (id) => document.getElementById(id);
const whole = (n) => Math.round(n).toLocaleString("en");
const sum = (items, of) => items.reduce((total, item) => total + (of(item) ?? 0), 0);
const instancesOf = (node) => sum(MODES, (mode) => node.instances?.[mode]);
const mainInstancesOf = (node) => instancesOf(node) - sum(Object.values(node.others ?? {}), Number);
const plural = (n, noun) => `${whole(n)} ${noun}${n === 1 ? "" : "s"}`;
const modeOf = (image) => (image.standby ? "standby" : image.lazy ? "lazy" : "full");
const placedAs = (mode) => (mode === "standby" || mode === "cached" ? `${mode} copy` : `${mode} fork`);
const natural = new Intl.Collator("en", { numeric: true }).compare;
const clock = (time) => new Date(time).toTimeString().slice(0, 8);
const duration = (seconds) => (seconds < 1 ? `${whole(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`);

// Elements are built, never parsed from text, so a name cannot inject markup.
function html(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

// What the page shows: the last overview, when it came, whether the next is overdue, the node that was clicked,
// a function that was asked for and is not there, and how to draw the tooltip again.
const shown = { overview: null, at: 0, stale: false, nodes: new Map(), chosen: null, replaced: "", tip: null };

// prepare clears a canvas, at the screen's resolution, and returns what drawing needs.
function prepare(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  const [across, down] = [width, height].map((size) => Math.round(size * devicePixelRatio));
  if (canvas.width !== across || canvas.height !== down) Object.assign(canvas, { width: across, height: down });
  const pen = canvas.getContext("2d");
  pen.reset();
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px system-ui, sans-serif";
  const style = getComputedStyle(canvas);
  const names = ["panel", "line", "text", "quiet", "lazy", "full", "local", "bad", "rescued"];
  const colour = Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`)]));
  return { pen, width, height, colour: { ...colour, standby: colour.quiet } };
}

// chartOn is prepare with the axes of a chart that ends now, and reaches at least up to most.
function chartOn(canvas, most, label, since) {
  const { pen, width, height, colour } = prepare(canvas);
  const step = 10 ** Math.floor(Math.log10(most)) / 5;
  const top = Math.ceil(most / step) * step;
  const ticks = [0, top / 2, top];
  const [left, floor] = [14 + Math.max(...ticks.map((tick) => pen.measureText(label(tick)).width)), height - 16];
  const y = (value) => floor - (value / top) * (floor - 6);
  Object.assign(pen, { fillStyle: colour.quiet, strokeStyle: colour.line, textAlign: "right", lineJoin: "round" });
  for (const tick of ticks) {
    pen.fillText(label(tick), left - 6, y(tick) + 4);
    pen.strokeRect(left, Math.round(y(tick)) + 0.5, width, 0);
  }
  pen.fillText(shown.stale ? clock(shown.at) : "now", width, height - 2);
  pen.textAlign = "left";
  pen.fillText(since, left, height - 2);
  return { pen, width, colour, left, top, y };
}

function describe(node) {
  if (node.down) return ["does not answer"];
  const modes = MODES.filter((mode) => node.instances?.[mode]).map((mode) => `${node.instances[mode]} ${mode}`);
  const { image } = node;
  const origin = image?.source ? `${placedAs(modeOf(image))} from ${image.source}` : image?.from_disk ? "image from its own disk" : "image from no other node";
  return [
    `${plural(instancesOf(node), "instance")}${modes.length ? ` (${modes.join(", ")})` : ""}, ${plural(node.rights ?? 0, "right")}, room for ${node.room}`,
    `heat ${node.heat.toFixed(2)}, ${node.slots_used ?? 0} of ${node.slots} link slots`,
    image && origin + (image.percent < 100 ? `, ${image.percent}% here` : ""),
    { orphaned: "orphan: looking for a new parent", rescued: "lost a parent, and was rescued", "image-lost": "lost its image" }[node.orphan],
    [node.draining && "draining", ...(node.roles ?? []), node.stored && "stored copy"].filter(Boolean).join(", "),
  ].filter(Boolean);
}

function showTip(event, name) {
  holdTip(event, () => shown.nodes.has(name) && [name, ...describe(shown.nodes.get(name))]);
}

// holdTip keeps the tooltip as fresh as the page, for as long as the pointer rests.
function holdTip(event, linesNow) {
  shown.tip = () => placeTip(event, linesNow());
  shown.tip();
}

function placeTip(event, lines) {
  const tip = byId("tip");
  tip.hidden = !lines;
  if (!lines) return;
  tip.textContent = lines.join("\n");
  tip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 8))}px`;
  tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
}
