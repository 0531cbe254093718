// The agent for Node.js. OpenSSL is seen to by preload.c. This replaces what keeps random state outside it.
'use strict';
const crypto = require('crypto');
const vm = require('vm');
const threads = require('worker_threads');

const addon = { exports: {} };
process.dlopen(addon, `${__dirname}/preload.so`);
const { page, showActive } = addon.exports;

// Numbers drawn ahead, and how many are left. A new clone finds none left.
const left = new Int32Array(page, 0, 1);
const stock = new Uint32Array(page, 8);
const { randomFillSync } = crypto;

// The node knows this value, and puts it back in a parent that it restores for a refresh. See criu/origin.go.
const isParent = new Int32Array(page, 4, 1).fill(0x666b7470);

const makers = require('./makers.cjs');
makers.install(isParent);

// Returns 32 random bits, and 21 more above them.
function bits53() {
  let n = left[0];
  if (n < 2) n = randomFillSync(stock).length;
  left[0] = n -= 2;
  return (stock[n] >>> 11) * 2 ** 32 + stock[n + 1];
}

function replace(owner, name, wrap) {
  const original = owner && owner[name];
  if (!original) return; // not in this version
  owner[name] = Object.defineProperties(wrap(original), { name: { value: original.name }, length: { value: original.length } });
}

// V8's generators cannot be reseeded. Each context has its own. A seed that was asked for holds until the snapshot.
const seeded = process.execArgv.some((flag) => /^--random[-_]seed\b/.test(flag)) && Math.random;
const random = () => {
  if (isParent[0]) makers.drewFraction(random);
  return seeded && isParent[0] ? seeded() : bits53() / 2 ** 53;
};
Math.random = random;
// A context gets a function and errors of its own, which do not lead back to ours.
// It may have been given another Math, or none.
const install = new vm.Script(`(draw) => {
  const random = () => { try { return draw(); } catch { throw new RangeError('Math.random failed'); } };
  try { if (\`\${Math.random}\`.includes('[native code]')) Math.random = random; } catch {}
}`);
const seen = new WeakSet();
const { runInContext } = vm.Script.prototype;
function enter(context) {
  if (Object(context) === context && vm.isContext(context) && !seen.has(context)) {
    seen.add(context);
    runInContext.call(install, context)(random);
  }
}
replace(vm.Script.prototype, 'runInContext', (original) => function (context, ...rest) {
  enter(context);
  return original.call(this, context, ...rest);
});
replace(vm, 'compileFunction', (original) => (...args) => {
  enter(args[2] && args[2].parsingContext);
  return original(...args);
});

// Node.js draws ahead for these. The originals still check the arguments.
const uncached = { disableEntropyCache: true };
for (const name of ['randomUUID', 'randomUUIDv7']) {
  replace(crypto, name, (original) => (options) => {
    if (options !== undefined) original(options);
    return original(uncached);
  });
}
const { randomUUID } = crypto;
const webcrypto = crypto.webcrypto && Object.getPrototypeOf(crypto.webcrypto);
replace(webcrypto, 'randomUUID', () => () => randomUUID());

function below(limit) {
  for (const whole = 2 ** 53 - (2 ** 53 % limit); ;) {
    const n = bits53();
    if (n < whole) return n % limit;
  }
}

replace(crypto, 'randomInt', (original) => (...args) => {
  const [min, max, at] = args[1] === undefined || typeof args[1] === 'function' ? [0, args[0], 1] : [args[0], args[1], 2];
  const callback = args[at];
  if (typeof callback === 'function') args[at] = (err) => (err ? callback(err) : callback(err, min + below(max - min)));
  original(...args);
  return callback ? undefined : min + below(max - min);
});

// Some libraries draw in bulk, and make ids from that later. A stock cannot be told from
// data, so only those of known libraries are drawn again. A deploy finds a note in memory
// for each of the others, and warns.
const notes = new Map();
const stocks = new WeakSet();
const objectIdBytes = 5;
let looks = 1000, objectIdLooks = 1000; // each costs a stack trace

// Returns a function that fills the bytes again when it is first called in a clone.
function refiller(bytes) {
  let done = false;
  return () => {
    if (done || isParent[0]) return;
    done = true;
    randomFillSync(bytes);
  };
}

function watchStock(bytes, callee) {
  const size = bytes ? bytes.byteLength : 0;
  if (!isParent[0] || stocks.has(bytes)) return bytes;
  const isBulk = size >= 128 && size <= 1 << 20 || size === 32 && bytes instanceof Uint32Array; // uuidv7 draws eight words
  if (!(size === objectIdBytes ? objectIdLooks-- > 0 : isBulk && looks-- > 0)) return bytes;
  const trace = {};
  Error.captureStackTrace(trace, callee);
  const [, file = ''] = /\/*(\/[^\s():]+):\d+/.exec(trace.stack) || [];
  const refill = refiller(bytes);
  if (size === objectIdBytes) { // bson keeps them for the process, and reads them one by one
    return file.includes('/bson/') ? new Proxy(bytes, { get: (_, key) => { refill(); return bytes[key]; } }) : bytes;
  }
  if (/\/(nanoid|uuid|uuidv7)\//.test(file) && !makers.keepsString(file)) { // they look at the length before each draw
    const { length } = bytes;
    stocks.add(Object.defineProperty(bytes, 'length', { get() { refill(); return length; } }));
  }
  if (file && size >= 256 && size <= 65536 && !makers.renewsStock(callee)) {
    notes.set(file, Buffer.from(['forktree', 'stock', file, ''].join('\0')));
  }
  return bytes;
}

for (const [owner, name] of [[crypto, 'randomBytes'], [crypto, 'randomFillSync'], [webcrypto, 'getRandomValues']]) {
  replace(owner, name, (original) => function draw(...args) {
    const bytes = original.apply(this, args);
    const watched = watchStock(bytes, draw);
    if (isParent[0] && bytes) makers.drewBytes(bytes.byteLength, draw);
    return watched;
  });
}

// A clone's files have new inodes and times of change, which fs.watchFile would take for a change.
const watched = new WeakSet();
replace(require('fs'), 'watchFile', (original) => function (...args) {
  const watcher = original.apply(this, args);
  if (!isParent[0] || watched.has(watcher)) return watcher;
  watched.add(watcher);
  const { emit } = watcher;
  let inherited = true; // the last reading is the parent's
  watcher.emit = function (event, now, before, ...rest) {
    if (event === 'change' && inherited && !isParent[0]) {
      inherited = false;
      if (now.ino && before.ino && ['size', 'mtimeMs', 'mode'].every((key) => now[key] === before[key])) return false;
    }
    return emit.call(this, event, now, before, ...rest);
  };
  return watcher;
});

if (makers.beforeSnapshot) require('./drivers.cjs')(isParent);

// A worker that is given an environment of its own would not load the agent.
threads.Worker = new Proxy(threads.Worker, {
  construct(Worker, [file, options], target) {
    if (options && options.env && typeof options.env === 'object') {
      options = { ...options, env: { ...options.env, NODE_OPTIONS: `--require ${__dirname}/node.cjs ${options.env.NODE_OPTIONS || ''}` } };
    }
    return Reflect.construct(Worker, [file, options], target);
  },
});

require('module').syncBuiltinESMExports();
showActive();
