// Loaded by a parent that may call hosts. It notes where the program's own code makes an id,
// and says on a signal which of those ids it still holds. See ids.go.
'use strict';
const { appendFileSync, readFileSync, statSync, writeFileSync } = require('fs');

const MOST_FRAMES = 4;
const LARGEST_SOURCE = 256 << 10; // bytes; a larger file is a bundle, with libraries in it
// A library for locks is told by the names of its package and file.
const LOCKS = /(?<![a-z])(red|sher)?(locks?|leases?|mutex|semaphores?|leader|election)(?![a-z])/i;
const looks = { id: 1000, fraction: 1000, host: 100, stock: 1000 }; // each costs a stack trace
const sources = new Map(); // the lines of each file, or null if it is not the program's own
const made = new Map(); // by site: a count, and the id's start in numbers, in which no search finds it
const redlocks = new Set(); // the files of that package which have made an id

function linesOf(file) {
  if (!sources.has(file)) {
    sources.set(file, null);
    if (file.startsWith('/') && !/^\/forktree\/|\/node_modules\/|\/\./.test(file) && statSync(file).size <= LARGEST_SOURCE) {
      sources.set(file, readFileSync(file, 'utf8').split('\n'));
    }
  }
  return sources.get(file);
}

function isAboutLocks(file) {
  return file.includes('/node_modules/') && LOCKS.test(file.split('/node_modules/').pop()) && statSync(file).size <= LARGEST_SOURCE;
}

function callers() {
  const { prepareStackTrace, stackTraceLimit } = Error;
  try {
    Object.assign(Error, { prepareStackTrace: (_, frames) => frames, stackTraceLimit: 24 });
    return new Error().stack.map((frame) => ({ frame, file: decodeURI(frame.getFileName() || '').replace(/^file:\/\//, '') }));
  } finally {
    Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  }
}

// nanoid fills its stock for the first draw, and looks at its length at least twice for each further one.
const firstLooks = new WeakMap();
function beginsDraw(stock, frame) {
  const place = `${frame.getLineNumber()}:${frame.getColumnNumber()}`;
  if (!firstLooks.has(stock)) return firstLooks.set(stock, null);
  if (!firstLooks.get(stock)) firstLooks.set(stock, place);
  return firstLooks.get(stock) === place;
}

function note(kind, value) {
  const all = callers().filter(({ file }) => !file.startsWith('/forktree/'));
  const frames = all.filter(({ file }) => file.startsWith('/') && !/\/node_modules\/(uuid|nanoid)\//.test(file));
  if (kind === 'stock' && !(all[0].file.includes('/nanoid/') && beginsDraw(value, all[0].frame))) return;
  if (!frames.length) return;
  if (!linesOf(frames[0].file) && !(kind === 'id' && isAboutLocks(frames[0].file))) return;
  if (frames[0].file.includes('/node_modules/redlock/')) redlocks.add(frames[0].file);
  // Most fractions are for a pause or a choice, and not worth a search of the heap.
  if (kind === 'fraction' && !/toString\((16|32|36)/.test(linesOf(frames[0].file)[frames[0].frame.getLineNumber() - 1])) return;
  const site = frames.filter(({ file }, i) => i === 0 || linesOf(file)).slice(0, MOST_FRAMES).map(({ frame, file }) => {
    const before = ((linesOf(file) || readFileSync(file, 'utf8').split('\n'))[frame.getLineNumber() - 1] || '').slice(0, frame.getColumnNumber() - 1).slice(-200);
    return `${file}:${frame.getLineNumber()} ${before}`.replace(/\s+/g, ' ').trim();
  }).join('\t');
  const start = kind === 'fraction' ? value : [...(typeof value === 'string' ? Buffer.from(value.slice(0, 8), 'hex') : value.subarray(0, 6))];
  const count = made.has(site) ? made.get(site).count + 1 : 1;
  made.set(site, { count, start });
  if (count <= 2) appendFileSync('/tmp/.forktree-ids', `${process.pid}\t${kind === 'host' || kind === 'stock' ? 'host' : 'id'}\t${site}\n`);
}

function spellings(start) {
  if (typeof start === 'number') return [16, 32, 36].map((base) => start.toString(base).slice(2, base === 16 ? 10 : 8));
  const raw = Buffer.from(start);
  const hex = raw.toString('hex', 0, 4);
  return [hex, hex.toUpperCase(), raw.toString('base64'), raw.toString('base64url')].filter((text) => text.length === 8 && !text.includes('='));
}

// redlock draws a value for each lock, and never uses that of one which it has released. This is for a trial clone of no further use.
async function forgetReleasedLocks(file) {
  const library = require.cache[file] ? require.cache[file].exports : await import(require('url').pathToFileURL(file));
  const session = new (require('inspector').Session)();
  const ask = (method, params) => new Promise((resolve, reject) => {
    session.post(`Runtime.${method}`, params, (error, answer) => (error ? reject(error) : resolve(answer)));
  });
  globalThis.forktreeLock = library.Lock.prototype;
  session.connect();
  try {
    const { result } = await ask('evaluate', { expression: 'forktreeLock' });
    const { objects } = await ask('queryObjects', { prototypeObjectId: result.objectId });
    await ask('callFunctionOn', { objectId: objects.objectId, functionDeclaration: 'function () { for (const lock of this) if (lock.expiration === 0) lock.value = null; }' });
  } finally {
    session.disconnect();
  }
}

// A snapshot of the heap has only what can still be reached.
process.on('SIGSTKFLT', async () => {
  for (const file of redlocks) await forgetReleasedLocks(file).catch(() => {}); // then they count as held
  const heap = require('v8').getHeapSnapshot();
  const kept = new Set();
  let last = '';
  for await (const chunk of heap) {
    last = last.slice(-16) + chunk.toString('latin1');
    for (const [site, { count, start }] of made) {
      for (const text of count === 1 ? spellings(start) : []) {
        if (last.includes(text)) kept.add(`${text}\t${site}\n`);
      }
    }
  }
  writeFileSync(`/tmp/.forktree-kept-${process.pid}`, `${[...kept].join('')}end\n`);
});

module.exports = (kind, value) => {
  try {
    if (value && looks[kind]-- > 0) note(kind, value);
  } catch {} // no note is worth the program's call
};
