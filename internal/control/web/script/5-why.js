// The panel that says why a fork went where it did.

const RIVALS_SHOWN = 3;

// What the story on show, or on its way, is about.
const told = { subject: null };

function choose(name) {
  [shown.chosen, told.subject] = [name, null];
  drawChosen();
  drawSites(shown.overview);
  moveTree();
}

// askStory asks again when the revision changes, or the node's image, or whether it answers.
async function askStory({ name, image, orphan, down }) {
  const fn = shown.overview.function;
  const subject = JSON.stringify([name, fn.snapshot, image && image.percent === 100, orphan, down]);
  if (subject === told.subject) return;
  told.subject = subject;
  byId("why-story").replaceChildren(html("h3", "", "Asking its planner…"));
  let parts;
  try {
    parts = tell(await ask("story", { function: fn.name, node: name }));
  } catch (error) {
    parts = [html("p", "bad", `No answer: ${error.message}`)];
  }
  if (subject === told.subject) byId("why-story").replaceChildren(...parts);
}

function drawChosen() {
  const node = shown.nodes.get(shown.chosen);
  byId("why").hidden = !node;
  if (!node) return;
  byId("why-title").replaceChildren(node.name, html("span", "quiet", ` in site ${node.site}`));
  byId("why-now").replaceChildren(...describe(node).map((line) => html("p", "", line)));
  askStory(node);
}

// reasonFor finds the decision that brought the image into the node's memory. A copy for its disk cache is
// another decision, and so is one for an image that it has dropped and got again.
function reasonFor(node, story) {
  if (!node?.image) return story.findLast((event) => event.why)?.why;
  const dropped = story.findLastIndex(({ kind }) => kind === "evicted" || kind === "image-lost");
  return story.slice(dropped + 1).findLast((event) => event.why && event.mode !== "cached")?.why;
}

function tell(story) {
  const node = shown.nodes.get(shown.chosen);
  const why = reasonFor(node, story);
  const section = (title, ...content) => [html("h3", "", title), ...content];
  const steps = story.map((event) => html("tr", "", html("td", "quiet", clock(event.time)), html("td", "", wordsFor(event))));
  const history = steps.length ? section("What happened", html("table", "steps", ...steps)) : [];
  if (!why) {
    const text = node?.down ? "This node does not answer, so the record of why it was chosen may be out of reach."
      : node?.stored && !node.image?.source ? "The snapshot is stored on this node's disk, so no planner had to send it here."
      : node?.image ? "The planner that chose this node has restarted, or no longer has the record."
      : "No planner has chosen this node for the function.";
    return [...section("Why here", html("p", "", text)), ...history];
  }
  const parents = [...new Set(why.parents)].map((parent) => (parent === shown.chosen ? "its own disk" : parent));
  return [
    ...section("Why one more node", html("p", "", why.need)),
    ...(why.candidates?.length ? section(`Why this node: predictions by ${why.planner}`, ratingTable(why.candidates.slice(0, 1 + RIVALS_SHOWN))) : []),
    ...section("Why this mode", html("p", "", why.mode)),
    ...section("From whom", html("p", "", parents.join(", ") + (why.lazy_parent ? `; page faults go to ${why.lazy_parent}` : ""))),
    ...history,
  ];
}

function ratingTable(ratings) {
  const row = (tag, name, cellOf) => html("tr", "", html(tag, "quiet", name), ...ratings.map((rating) => html(tag, "", cellOf(rating))));
  const valueOf = (rating, name) => rating.terms?.find((term) => term.name === name)?.value ?? 0;
  const names = (ratings[0].terms ?? []).map((term) => term.name).filter((name) => ratings.some((rating) => valueOf(rating, name) !== 0));
  return html("table", "terms",
    row("th", "", (rating) => rating.node),
    ...names.map((name) => row("td", name, (rating) => valueOf(rating, name).toFixed(2))),
    row("td", "requests saved", (rating) => rating.score.toFixed(0)));
}

function wordsFor({ kind, mode, parent, reason, took_ns: took = 0, predicted_ns: predicted = 0 }) {
  const words = {
    placed: `chosen for a ${placedAs(mode)}`,
    serving: `could serve after ${duration(took / 1e9)}, against a predicted ${duration(predicted / 1e9)}`,
    refused: "turned the order down",
    "fetch-started": "began to get the image",
    connected: `was accepted by ${parent}`,
    "first-byte": `had its first chunk from ${parent}`,
    "working-set": "had enough for lazy clones to answer in time",
    "fetch-done": `had all of it after ${duration(took / 1e9)}${parent ? `, most from ${parent}` : ""}`,
    orphaned: `lost its parent ${parent}`,
    rescued: `was rescued by ${parent} after ${duration(took / 1e9)}`,
    "image-lost": "found no holder, so its clones were killed",
    evicted: "dropped the image",
  };
  return (words[kind] ?? kind) + (reason ? `: ${reason}` : "");
}
