// The last 15 minutes, which the nodes keep whether or not anybody looks (api.History), and the schedule.

const [PAST_SECONDS, STEP_SECONDS] = [900, 5];

// Steps are by their end, and only periods with requests have one.
const past = { steps: new Map(), end: 0, missing: 0, recent: 0, wholeAt: -Infinity };

const lostOf = (step) => step.refused + step.failed + step.late + step.errors;
const endedOf = (step) => step.answered + step.refused + step.failed;
const millis = (ms) => (ms < 1 ? "<1 ms" : duration(ms / 1000));

// quantile estimates milliseconds from a histogram whose bucket i ends at 2^i ms. The last has no end.
// The count of late answers divides the bucket that has the deadline, so the estimate is on the right side of that.
function quantile({ latencies, late }, share) {
  const deadline = shown.overview.function.deadline_ms;
  const spans = latencies.flatMap((count, i) => {
    const from = i === 0 ? 0 : 2 ** (i - 1);
    const to = i === latencies.length - 1 ? from : 2 ** i;
    if (!(from < deadline && deadline < to)) return [[from, to, count]];
    const over = Math.min(count, Math.max(0, late - sum(latencies.slice(i + 1), Number)));
    return [[from, deadline, count - over], [deadline, to, over]];
  });
  let rank = share * sum(latencies, Number);
  for (const [from, to, count] of spans) {
    if (count > 0 && rank <= count) return from + ((to - from) * rank) / count;
    rank -= count;
  }
  return null;
}

function forgetPast() {
  Object.assign(past, { steps: new Map(), end: 0, missing: 0, recent: 0, wholeAt: -Infinity });
}

// Of two versions of a step the fuller stays, so what a node has counted outlasts it on an open page.
function recordPast({ steps = [], end, nodes, members, recent = 0 }) {
  for (const step of steps) {
    if (endedOf(step) >= endedOf(past.steps.get(step.end) ?? step)) past.steps.set(step.end, step);
  }
  past.steps = new Map([...past.steps].filter(([at]) => at > end - PAST_SECONDS && at <= end).sort(([a], [b]) => a - b));
  Object.assign(past, { end, recent, missing: members - nodes });
}

// pastChart reaches back to the first request. It also notes on the canvas which time lies where, for showStep.
function pastChart(id, most, label) {
  const [first] = past.steps.keys();
  const minutes = Math.ceil((first ? past.end - first + STEP_SECONDS : PAST_SECONDS) / 60);
  const chart = chartOn(byId(id), most, label, `${minutes} min ago`);
  const perSecond = (chart.width - chart.left) / (60 * minutes);
  byId(id).timeAt = (x) => past.end - (chart.width - x) / perSecond;
  return { ...chart, across: STEP_SECONDS * perSecond, x: (step) => chart.width - (past.end - step.end + STEP_SECONDS) * perSecond };
}

function drawPastRequests(steps) {
  const { pen, colour, x, y, across } = pastChart("past", Math.max(10, ...steps.map((step) => endedOf(step) / STEP_SECONDS)), whole);
  for (const step of steps) {
    let floor = y(0);
    const [from, to] = [Math.floor(x(step)), Math.ceil(x(step) + across)];
    const parts = [
      [colour.local, step.answered - step.late - step.errors], [colour.rescued, step.errors],
      [colour.lazy, step.late], [colour.bad, step.refused + step.failed],
    ];
    for (const [fillStyle, count] of parts.filter((part) => part[1] > 0)) {
      const height = Math.max(2, y(0) - y(count / STEP_SECONDS)); // so that one lost request shows
      floor -= height;
      Object.assign(pen, { fillStyle }).fillRect(from, floor, to - from, height);
    }
  }
}

function drawLatency(steps) {
  const timed = steps.filter((step) => step.latencies.some(Boolean));
  const most = Math.max(10, ...timed.map((step) => quantile(step, 0.99)));
  const { pen, colour, x, y, across, left, width, top } = pastChart("latency", most, (ms) => (ms ? millis(ms) : "0"));
  for (const [share, strokeStyle] of [[0.99, colour.lazy], [0.5, colour.full]]) {
    Object.assign(pen, { strokeStyle, lineWidth: 1.75 }).beginPath();
    timed.forEach((step, i) => {
      const level = y(quantile(step, share));
      if (timed[i - 1]?.end !== step.end - STEP_SECONDS) pen.moveTo(x(step), level);
      pen.lineTo(x(step) + across, level);
    });
    pen.stroke();
  }
  const deadline = shown.overview.function.deadline_ms;
  if (!deadline || deadline > top) return;
  Object.assign(pen, { strokeStyle: colour.bad, fillStyle: colour.bad, lineWidth: 1 }).setLineDash([4, 4]);
  pen.stroke(new Path2D(`M ${left} ${Math.round(y(deadline)) + 0.5} H ${width}`));
  pen.fillText("deadline", left + 4, y(deadline) + 12);
}

function drawPast() {
  const steps = [...past.steps.values()];
  drawPastRequests(steps);
  drawLatency(steps);
  const gaps = [
    past.missing > 0 && `${plural(past.missing, "node")} not counted`,
    past.recent > 0 && `${plural(past.recent, "node")} counted only since starting`,
  ].filter(Boolean);
  byId("past-note").textContent = gaps.length ? `(${gaps.join("; ")})` : "";
}

function describeLosses(steps) {
  const counts = ["refused", "failed", "late", "errors"].map((key) => [sum(steps, (step) => step[key]), key === "errors" ? "with 5xx or 429" : key]);
  return counts.filter(([count]) => count > 0).map(([count, key]) => `${whole(count)} ${key}`).join(", ");
}

function pastFigures() {
  const steps = [...past.steps.values()];
  const [lost, ended, errors] = [lostOf, endedOf, (step) => step.errors].map((of) => sum(steps, of));
  const lastMinute = steps.filter((step) => step.end > past.end - 60);
  const latencies = lastMinute[0]?.latencies.map((_, i) => sum(lastMinute, (step) => step.latencies[i])) ?? [];
  const [p99, deadline] = [quantile({ latencies, late: sum(lastMinute, (step) => step.late) }, 0.99), shown.overview.function.deadline_ms];
  const share = lost ? ` (${Number(((100 * lost) / ended).toPrecision(2))}%)` : "";
  const label = `lost in 15 min${share}${errors ? `; ${whole(errors)} got 5xx or 429` : ""}${past.missing > 0 || past.recent > 0 ? "; a partial count" : ""}`;
  return [
    Object.assign(figure(past.end ? lost : "–", label, ended, { lost }), { id: "lost", title: describeLosses(steps) }),
    figure(p99 === null ? "–" : millis(p99), "p99 in the last minute", deadline, { [p99 > deadline ? "lost" : "answered"]: p99 }),
  ];
}

const FINGER_PIXELS = 12;

// showStep describes the step nearest to the pointer, since a step may be a pixel wide. A finger covers many, and gets one with losses.
function showStep(event) {
  const { target, offsetX } = event;
  const finger = event.pointerType === "touch";
  holdTip(event, () => {
    const distance = (step) => Math.abs(step.end - STEP_SECONDS / 2 - target.timeAt(offsetX));
    const reach = Math.max(2 * STEP_SECONDS, finger ? target.timeAt(FINGER_PIXELS) - target.timeAt(0) : 0);
    const near = [...past.steps.values()].filter((s) => distance(s) < reach).sort((a, b) => distance(a) - distance(b));
    return describeStep((finger && near.find(lostOf)) || near[0]);
  });
}

function describeStep(step) {
  const [p50, p99] = [0.5, 0.99].map((share) => step && quantile(step, share));
  return step && [
    `${STEP_SECONDS} s up to ${clock(step.end * 1000)}`,
    `${whole(step.answered)} answered`,
    describeLosses([step]),
    p50 !== null && `median ${millis(p50)}, p99 ${millis(p99)}`,
  ].filter(Boolean);
}

function drawSchedule({ windows }) {
  const day = (time) => new Date(time).toLocaleDateString("en", { month: "short", day: "numeric", year: "numeric" });
  const moment = (time, on) => (day(time) === day(on) ? "" : `${day(time)} `) + clock(time).slice(0, 5);
  const rows = (windows ?? []).map((w) =>
    html("p", "",
      html("b", "", w.id), " ", html("span", w.phase === "open" ? "ready" : "quiet", w.phase), html("br"),
      `${plural(w.instances, "instance")}, ${moment(w.start, Date.now())}–${moment(w.end, w.start)}`));
  byId("schedule").replaceChildren(...(rows.length ? rows : [html("p", "quiet", "No sale is scheduled.")]));
}
