// Answers with a draw from each generator, as lines of a name and a value.
import cluster from 'node:cluster';
import { createECDH, randomBytes, randomInt, randomUUID } from 'node:crypto';
import { once } from 'node:events';
import { statSync } from 'node:fs';
import { Duplex } from 'node:stream';
import tls from 'node:tls';
import { promisify } from 'node:util';
import vm from 'node:vm';
import { isMainThread, parentPort, Worker } from 'node:worker_threads';
import { ObjectId } from 'bson';
import express from 'express';
import session from 'express-session';
import { nanoid } from 'nanoid';
import { v1, v4, v7 } from 'uuid';

const clientRandom = () => new Promise((resolve) => {
  const socket = new Duplex({ read() {}, write: (hello) => { resolve(hello.toString('hex', 11, 43)); socket.destroy(); } });
  tls.connect({ socket }).on('error', () => {});
});

const { random } = Math;
const context = vm.createContext();
const draw = async () => ({
  math: random(),
  bytes: randomBytes(16).toString('hex'),
  bytesOnPool: (await promisify(randomBytes)(16)).toString('hex'),
  uuid: randomUUID(),
  webUUID: crypto.randomUUID(),
  webValues: crypto.getRandomValues(new BigUint64Array(1))[0],
  int: randomInt(2 ** 47),
  intLater: await promisify(randomInt)(-(2 ** 46), 2 ** 46),
  key: createECDH('prime256v1').generateKeys('hex'),
  tls: await clientRandom(),
  context: vm.runInContext('Math.random()', context),
  newContext: vm.runInNewContext('Math.random()'),
});

if (!isMainThread) {
  parentPort.on('message', async () => parentPort.postMessage(await draw()));
} else if (cluster.isPrimary) {
  cluster.fork();
} else {
  // A clone's folder is a copy. Nothing else tells it that it is one before this timer fires.
  const made = statSync('/app').ctimeMs;
  const first = new Promise((resolve) => {
    const timer = setInterval(() => {
      if (statSync('/app').ctimeMs === made) return;
      resolve(`${random()}/${randomUUID()}`);
      clearInterval(timer);
    }, 20);
  });

  const thread = new Worker(new URL(import.meta.url), { env: {}, execArgv: [] });
  let turn = Promise.resolve();
  const drawInThread = () => (turn = turn.then(async () => {
    thread.postMessage(null);
    return (await once(thread, 'message'))[0];
  }));
  const lines = (prefix, values) => Object.entries(values).map(([name, value]) => `${prefix}${name} ${value}\n`).join('');
  const all = async ({ sessionID }) => lines('', { sessionID, ...await draw() }) + lines('thread.', await drawInThread());

  const libraries = { nanoid, objectid: () => new ObjectId().toHexString(), v1, v4, v7 };
  express()
    .get('/healthz', (_, response) => response.end())
    .get('/library/:name', (request, response) => response.json({ id: libraries[request.params.name]() }))
    .get('/timer', async (_, response) => response.end(lines('', Object.fromEntries((await first).split('/').entries()))))
    .get('/warm', async (request, response) => { await all(request); response.end(); })
    .use(session({ secret: 'test', resave: false, saveUninitialized: true }))
    .get('/draw', async (request, response) => response.end(await all(request)))
    .listen(8080, '127.0.0.1');
}
