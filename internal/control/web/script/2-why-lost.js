// What ran out when requests were lost (losses.Finding), and what else an operator must know.

// Every node is asked for these, so they are fetched only while there are losses, and again when those change or after a while.
const CAUSES_AGAIN_MS = 20000;

const causes = { findings: [], forLost: 0, askedAt: -Infinity, asking: false };

function forgetCauses() {
  Object.assign(causes, { findings: [], forLost: 0, askedAt: -Infinity });
}

async function askCauses() {
  const [fn, lost] = [shown.overview.function, sum([...past.steps.values()], lostOf)];
  if (lost === 0) return forgetCauses();
  const explained = lost === causes.forLost && sum(causes.findings, (finding) => finding.lost) >= lost;
  const age = Date.now() - causes.askedAt;
  if (causes.asking || age < (explained ? CAUSES_AGAIN_MS : STEP_SECONDS * 1000)) return;
  causes.asking = true;
  const findings = await ask("causes", { function: fn.name }).catch(() => null); // poll reports a node that is away
  Object.assign(causes, { asking: false, askedAt: Date.now() });
  if (findings && isShown(fn)) Object.assign(causes, { findings, forLost: lost });
}

// withCode sets what is between backticks as code.
const withCode = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", "", part) : part));

// replaceChanged leaves elements that read the same in place, and so a selection in them.
function replaceChanged(parent, children) {
  for (const old of [...parent.children]) if (!children.some((child) => child.isEqualNode(old))) old.remove();
  children.forEach((child, i) => child.isEqualNode(parent.children[i]) || parent.insertBefore(child, parent.children[i]));
  while (parent.children.length > children.length) parent.lastChild.remove();
}

function drawCauses() {
  byId("causes").hidden = causes.findings.length === 0;
  replaceChanged(byId("findings"), causes.findings.map((finding, i) =>
    html("p", "",
      html("span", "quiet", i === 0 ? "Ran out first: " : "Also: "), html("b", "", finding.title),
      html("span", "quiet", `, from ${clock(finding.from)}, ${whole(finding.lost)} lost. `),
      ...withCode(`${finding.evidence} ${finding.advice}`))));
}

function drawNotices({ nodes, function: fn }) {
  const onlyInMemory = nodes.some((node) => node.image) && !nodes.some((node) => node.stored);
  const notices = [
    shown.replaced && `${shown.replaced} is not deployed, or no longer.${fn.name ? ` This page shows ${fn.name}.` : ""}`,
    fn.stranded > 0 && `${whole(fn.stranded)} of the quota's ${whole(fn.quota)} are stranded on nodes that do not answer. \`forktree status\` says how to get them back.`,
    onlyInMemory && `Revision ${fn.revision} is only in memory, and on the disk of no node that answers.`,
  ].filter(Boolean);
  byId("notices").hidden = notices.length === 0;
  replaceChanged(byId("notices"), notices.map((text) => html("p", "", ...withCode(text))));
}
