// ../checkout/README.md says what each variable means.

export const detailBytes = 2048; // an offer's seal and terms together
const stepsPerMilli = 700_000; // of COMPUTE_MS

export function readSettings(env) {
  const number = (name, fallback) => {
    const value = Number(env[name] || fallback);
    if (!(value >= 0)) throw new Error(`set ${name} to a number, 0 or more`);
    return value;
  };
  const heapMB = Math.floor(number('HEAP_MB', 600));
  const randomShare = number('INCOMPRESSIBLE', 0.3);
  const offers = 470 * Math.max(heapMB - 6, 1);
  const randomWords = Math.min(Math.max(Math.floor(randomShare * 275 + 0.5), 1), 256);
  // V8's part of the heap is not random, so offers make up for it.
  const wordsEach = Math.ceil((randomShare * heapMB * 2 ** 20) / (offers * 8));
  const [mean, p99] = [number('SERVICE_MS', 0), number('SERVICE_P99_MS', 0)];
  const z = 2.326347874; // the standard normal's 99th percentile
  return {
    offers,
    showOffers: Math.max(Math.floor(Math.min(number('WORKING_SET', 1), 1) * offers + 0.5), 1),
    randomWords,
    sealWords: Math.min(Math.max(wordsEach, randomWords), detailBytes / 8),
    lookups: number('LOOKUPS', 20),
    writes: number('WRITES', 2),
    seed: BigInt(env.DATA_SEED || 1),
    version: BigInt(env.DATA_VERSION || 1),
    changes: (env.DATA_CHANGES ?? '').split(' ').filter(Boolean).map(BigInt),
    provider: env.PAYMENTS_URL ? new URL(env.PAYMENTS_URL) : undefined,
    callees: (env.CALLS ?? '').split(' ').filter(Boolean).map((url) => new URL(url)),
    steps: Math.floor(number('COMPUTE_MS', 0) * stepsPerMilli),
    mean,
    sigma: p99 > mean && mean > 0 ? z - Math.sqrt(Math.max(z * z - 2 * Math.log(p99 / mean), 0)) : 0,
  };
}

// showOf returns the first offer of the show that offer i belongs to, and how many it has.
export function showOf({ offers, showOffers }, i) {
  const first = i - (i % showOffers);
  return [first, Math.min(showOffers, offers - first)];
}

// serviceMillis draws how long a checkout takes, from a log-normal.
export function serviceMillis({ mean, sigma }) {
  if (sigma === 0) return mean;
  const normal = Math.sqrt(-2 * Math.log(1 - Math.random())) * Math.cos(2 * Math.PI * Math.random());
  return mean * Math.exp(sigma * normal - (sigma * sigma) / 2);
}
