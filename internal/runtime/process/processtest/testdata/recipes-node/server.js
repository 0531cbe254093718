// A shop that follows the recipes of docs/cloning.md.
const { NodeTracerProvider, BatchSpanProcessor, SamplingDecision } = require('@opentelemetry/sdk-trace-node');
const { OTLPTraceExporter } = require('@opentelemetry/exporter-trace-otlp-http');
const { Queue, Worker } = require('bullmq');
const Redis = require('ioredis');
const { Pool } = require('pg');

const { COLLECTOR, DATABASE, PORT, REDIS } = process.env;

// OpenTelemetry: nothing is recorded before the hook, so no span waits in the snapshot.
let cloned = false;
const tracing = new NodeTracerProvider({
  sampler: { shouldSample: () => ({ decision: cloned ? SamplingDecision.RECORD_AND_SAMPLED : SamplingDecision.NOT_RECORD }) },
  spanProcessors: [new BatchSpanProcessor(new OTLPTraceExporter({ url: COLLECTOR }))],
});

// A pool that listens for errors drops a connection as soon as that ends.
const pool = new Pool({ connectionString: DATABASE });
pool.on('error', (error) => console.error('an idle connection ended:', error.message));

let price;
async function reload() {
  price = (await pool.query('SELECT cents FROM prices')).rows[0].cents;
}

let redis, queue, worker, starting;
async function afterClone() {
  cloned = true;
  await reload();
  redis = new Redis(REDIS, { maxRetriesPerRequest: null });
  queue = new Queue('refunds', { connection: redis });
  // A worker's long poll never comes to rest, so it begins once the clone serves.
  starting = setTimeout(() => {
    worker = new Worker('refunds', (job) => pool.query('INSERT INTO refunds VALUES ($1)', [job.data]), { connection: redis });
  }, 1000);
}

const server = require('node:http').createServer(async (request, response) => {
  const span = tracing.getTracer('shop').startSpan(request.url);
  try {
    if (request.url === '/after-clone' && request.headers['forktree-seed']) await afterClone();
    if (request.url.startsWith('/refund/')) await queue.add('refund', request.url);
    response.end(String(price));
  } catch (error) {
    response.writeHead(500).end(error.message);
  }
  span.end();
});

process.on('SIGTERM', async () => {
  clearTimeout(starting);
  await Promise.allSettled([worker?.close(), tracing.shutdown()]);
  process.exit();
});

reload().then(() => {
  setInterval(() => reload().catch(console.error), 30_000);
  server.listen(PORT, '127.0.0.1');
});
