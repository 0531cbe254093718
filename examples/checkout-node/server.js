import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import Fastify from 'fastify';
import { callAll } from './calls.js';
import { pay } from './payments.js';
import { readSettings, serviceMillis } from './settings.js';
import { Shop } from './shop.js';

const settings = readSettings(process.env);
const shop = new Shop(settings);
const dataVersion = settings.changes.length > 0 ? `,"data_version":${settings.version}` : '';
const app = Fastify({ bodyLimit: 64 << 20 });

// Keys have 64 bits, which is more than JSON.parse keeps, so they are quoted first.
app.removeAllContentTypeParsers();
app.addContentTypeParser('*', { parseAs: 'string' }, async (request, text) => {
  try {
    return text ? JSON.parse(text.replace(/("key"\s*:\s*)(\d+)/, '$1"$2"')) : undefined;
  } catch {
    throw badRequest('the body must be JSON');
  }
});

app.get('/healthz', async () => 'ok');

app.get('/checksum', async ({ query }) => {
  if ('collect' in query) globalThis.gc?.(); // with NODE_OPTIONS=--expose-gc
  return shop.checksum(Number(whole(query.from ?? 0, 'from')), Number(whole(query.count ?? settings.offers, 'count')));
});

// Only forktree can send this header. `forktree snapshot --input` brings the list.
app.register(async (hooks) => {
  hooks.removeAllContentTypeParsers();
  hooks.addContentTypeParser('*', { parseAs: 'string' }, async (request, text) => text);
  hooks.post('/refresh', async ({ headers, body = '' }, reply) => {
    if (!headers['forktree-instance']) return reply.code(404).send();
    shop.reprice(body);
    return 'ok';
  });
});

app.all('/*', async (request, reply) => {
  const done = performance.now() + serviceMillis(settings);
  const cart = request.body ?? request.query;
  const key = whole(cart.key ?? 0, 'key');
  const quantity = Number(whole(cart.quantity ?? 1, 'quantity'));
  if (quantity < 1 || quantity > 100) throw badRequest('quantity must be from 1 to 100');

  const order = randomBytes(16).toString('hex');
  const { totalCents, digest, versions, venue } = shop.sell(key, quantity);
  const receipt = `Order ${order}: ${quantity} x ${venue}, ${totalCents} cents`;
  compute(settings.steps);
  await waitUntil(done);
  const { buyer = '', 'forktree-sample': sample } = request.headers;
  let calls = '';
  if (settings.callees.length > 0) {
    const { replies, failed } = await callAll(settings.callees, buyer, `{"key":${key},"quantity":${quantity}}`, sample === '1');
    calls = `,"calls":[${replies}]`;
    if (failed) return reply.code(502).type('application/json').send(`{"error":"a call failed"${calls}}\n`);
  }
  if (settings.provider) {
    try {
      await pay(settings.provider, { order, buyer, cents: totalCents, dry_run: sample === '1' });
    } catch (error) {
      return reply.code(502).send(`the payment failed: ${error.message}\n`);
    }
  }
  reply.type('application/json');
  return `{"order":"${order}","key":${key},"quantity":${quantity},"total_cents":${totalCents},` +
    `"digest":"${digest}","versions":[${versions}]${dataVersion},"receipt":"${receipt}"${calls}}\n`;
});

// This is real work on a core: each step needs the one before. The result is kept
// so that no compiler can leave the work out.
let computed = 0;
function compute(steps) {
  let x = computed | 1;
  for (let n = 0; n < steps; n++) x = Math.imul(x ^ (x >>> 15), 0x2c1b3c6d);
  computed = x;
}

// This stands for the rest of a checkout's work. Timers count whole
// milliseconds, so each wait makes up for the last one's error.
let overslept = 0;
async function waitUntil(done) {
  const mostMadeUp = 1; // more than this is a busy machine, which should show
  done -= overslept;
  const left = Math.round(done - performance.now());
  if (left > 0) await sleep(left);
  overslept = Math.min(performance.now() - done, mostMadeUp);
}

function whole(value, name) {
  if (!/^\d{1,20}$/.test(value) || BigInt(value) >= 2n ** 64n) throw badRequest(`${name} must be a whole number`);
  return BigInt(value);
}

function badRequest(message) {
  return Object.assign(new Error(message), { statusCode: 400 });
}

await app.listen({ host: '127.0.0.1', port: Number(process.env.PORT ?? 8080) });
