// The figures along the top, the chart of load and the list of scale-outs.

const CHART_SECONDS = 60;

const load = { nodes: new Map(), points: [] };

// Rates are worked out node by node, so one that is away or restarts makes no spike.
function recordLoad(nodes) {
  const now = performance.now() / 1000;
  const before = load.nodes;
  load.nodes = new Map();
  for (const { name, down, uptime, offered = 0, answered = 0 } of nodes) {
    const last = before.get(name);
    if (down) continue;
    const rate = (count, earlier) => (uptime > last?.uptime ? Math.max(0, count - earlier) / (uptime - last.uptime) : 0);
    const rates = { offeredRate: rate(offered, last?.offered), answeredRate: rate(answered, last?.answered) };
    load.nodes.set(name, uptime === last?.uptime ? last : { uptime, offered, answered, ...rates });
  }
  if (before.size === 0) return;
  const all = [...load.nodes.values()];
  const point = { at: now, offered: sum(all, (n) => n.offeredRate), answered: sum(all, (n) => n.answeredRate) };
  load.points = [...load.points.filter((p) => p.at > now - CHART_SECONDS), point];
}

function drawLoad() {
  const { points } = load;
  const most = Math.max(10, ...points.map((p) => Math.max(p.offered, p.answered)));
  const now = points.at(-1)?.at;
  const span = Math.max(15, now - points[0]?.at || 0);
  const { pen, width, colour, left, y } = chartOn(byId("traffic"), most, whole, `${whole(span)} s ago`);
  const x = (p) => width - ((now - p.at) / span) * (width - left);

  const along = (list, rateOf) => list.forEach((p) => pen.lineTo(x(p), y(rateOf(p))));
  const band = (fillStyle, globalAlpha, upper, lower) => {
    Object.assign(pen, { fillStyle, globalAlpha }).beginPath();
    along(points, upper);
    along(points.toReversed(), lower);
    pen.fill();
  };
  band(colour.local, 0.15, (p) => p.answered, () => 0);
  band(colour.bad, 0.55, (p) => Math.max(p.offered, p.answered), (p) => p.answered);
  for (const [key, strokeStyle] of [["offered", colour.quiet], ["answered", colour.local]]) {
    Object.assign(pen, { strokeStyle, globalAlpha: 1, lineWidth: 1.75 }).beginPath();
    along(points, (p) => p[key]);
    pen.stroke();
  }
}

function figure(value, label, total, parts) {
  const segments = Object.entries(parts).map(([className, part]) => {
    const segment = html("span", className);
    segment.style.width = `${(100 * part) / (total || 1)}%`;
    return segment;
  });
  const text = typeof value === "number" ? whole(value) : value;
  return html("div", "panel", html("b", "", text), html("span", "quiet", label), html("div", "bar", ...segments));
}

function drawReadiness({ readiness }) {
  const line = byId("readiness");
  line.hidden = !readiness;
  if (!readiness) return;
  line.className = `panel ${readiness.limit ? "lost" : readiness.copies ? "lazy" : "local"}`;
  line.replaceChildren(html("span", "quiet", "Instances, if the sale opened now: "), html("b", "", readiness.text));
}

// Every node speaks of the whole fleet's queue, so the one that has heard of the most buyers counts.
function queueFigures(nodes) {
  const [queue] = nodes.flatMap((node) => node.queue ?? []).sort((a, b) => b.waiting - a.waiting);
  if (!queue) return [];
  const { closed, waiting, active, seconds } = queue;
  const wait = seconds >= 120 ? `${whole(seconds / 60)} min` : `${seconds} s`;
  const outlook = closed ? "; it is not open yet" : seconds ? `; a newcomer waits ${wait}` : "";
  return [Object.assign(figure(waiting, `in the waiting room, ${whole(active)} let in${outlook}`, waiting + active, { late: waiting, answered: active }), { id: "queue" })];
}

function drawFigures({ nodes, function: fn }) {
  const { offered, answered } = load.points.at(-1) ?? { offered: 0, answered: 0 };
  const count = (test) => nodes.filter(test).length;
  const byMode = Object.fromEntries(MODES.map((mode) => [mode, sum(nodes, (n) => n.instances?.[mode])]));
  const [holders, arriving] = [count((n) => n.image), count((n) => n.image?.percent < 100)];
  const filling = count((n) => n.image?.percent < 100 && n.image.standby);
  const [used, slots] = [sum(nodes, (n) => n.slots_used), sum(nodes, (n) => n.slots)];
  const exhausted = count((n) => n.slots_used >= n.slots);
  const [orphaned, rescued, lost] = ["orphaned", "rescued", "image-lost"].map((state) => count((n) => n.orphan === state));
  byId("figures").replaceChildren(
    figure(answered, `answered a second, of ${whole(offered)}`, Math.max(offered, answered), { answered, lost: Math.max(0, offered - answered) }),
    ...pastFigures(),
    ...queueFigures(nodes),
    figure(sum(nodes, instancesOf), `instances, of a quota of ${whole(fn.quota)}`, fn.quota, byMode),
    figure(holders, `of ${whole(nodes.length)} nodes have the image${filling ? `; ${whole(filling)} filling standby` : ""}`, nodes.length, { full: holders - arriving, starting: arriving }),
    figure(used, `of ${whole(slots)} link slots${exhausted ? `; ${plural(exhausted, "node")} full` : " in use"}`, slots, { lazy: used }),
    figure(orphaned + rescued + lost, `orphans: ${whole(rescued)} rescued, ${whole(lost)} lost`, orphaned + rescued + lost, { rescued, lost, starting: orphaned }),
  );
}

function scaleOutRows(s) {
  const ending = s.outcome === "short" ? "given up after" : `${s.outcome} in`;
  return html("tbody", "",
    html("tr", "",
      html("td", "quiet", clock(s.began)),
      html("td", "", s.site ? `site ${s.site}` : "on request"),
      html("td", "", s.outcome ? `${whole(Math.min(s.ready, s.wanted))} of ${whole(s.wanted)}` : `wants ${whole(s.wanted)}`),
      html("td", s.outcome ?? "quiet", s.outcome ? `${ending} ${duration(s.seconds ?? 0)}` : "under way")),
    s.reason ? html("tr", "", Object.assign(html("td", "quiet reason", s.reason), { colSpan: 4 })) : "");
}

function drawScaleOuts({ scale_outs: scaleOuts }) {
  const groups = scaleOuts?.length ? scaleOuts.map(scaleOutRows) : [html("tbody", "", html("tr", "", html("td", "quiet", "None yet.")))];
  replaceChanged(byId("scale-outs"), groups);
}
