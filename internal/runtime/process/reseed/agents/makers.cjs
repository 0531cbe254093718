// Some libraries make ids from random state that is no longer bytes. This renews it in those that it knows, and tells
// a deploy of those that it cannot. A library is known by its source, so another version is never taken for renewed.
'use strict';
const Module = require('module');
const { randomFillSync } = require('crypto');
const { existsSync, readFileSync } = require('fs');

let isParent;
const beforeSnapshot = existsSync('/etc/forktree-warmup'); // no deploy reads the notes of a thread or process that a clone starts
const notes = new Map(); // a deploy finds them in the snapshot
const note = (...words) => notes.has(`${words}`) || notes.set(`${words}`, Buffer.from(['forktree', ...words].join('\0')));

// A CommonJS file is changed as it loads. DUE(key) is true once for each key in a clone.
// A place's pattern must hold every name that its text uses, so that a version that lacks one is left alone.
const edits = [
  [/\/uuid\/(dist\/)?v1\.js$/, /(?:var|let) node = options\.node(?: \|\| _nodeId;|;(?=[^]*\bnode = _nodeId;))/,
    'if (DUE(module) && Array.isArray(_nodeId)) Object.assign(_nodeId, module.require("crypto").randomBytes(6))[0] |= 1; $&'],
  [/\/hyperid\/hyperid\.js$/, /(?:return generate\s+)?function generate \(\) \{(?=(?:(?!function)[^])*?generate\.uuid = (\w+)\(\);?\s+id = baseId\(generate\.uuid, urlSafe\))/,
    ';DUE(generate); $& if (DUE(generate)) id = baseId(generate.uuid = $1(), urlSafe);'],
  [/\/(uid|@lukeed\/uuid)\/(dist|secure)\/index\.js$/, /if \(!BUFFER \|\|/, 'if (DUE(module) || !BUFFER ||'],
  [/\/hexoid\/dist\/index\.js$/, /(?<=[;{}]\s*)return function\s*\(\)\s*\{\s*if\s*\((?=!\w+\s*\|\|)/, 'const forktreeKey = {}; $&DUE(forktreeKey) || '],
  [/\/(nats-base-client|@nats-io\/nuid\/lib)\/nuid\.js$/, /(?<=\n {4}init\(\) \{(?:(?!\n\})[^])*)\n {4}next\(\) \{/, '$& if (DUE(this)) this.init();'],
  // A clone's first request leaves the inbox where the parent awaited replies, and the client then makes another.
  [/\/(nats-base-client|@nats-io\/nats-core\/lib)\/protocol\.js$/, /initMux\(\) \{(?=\s+const mux = this\.subscriptions\.getMux\(\);\s+if \(!mux\)[^]*this\.subscriptions\.setMux\()/,
    '$& const shared = DUE(this) && this.subscriptions.getMux(); if (shared) { this.subscriptions.setMux(null); shared.unsubscribe(); }', 'nats'],
];
const edited = new Set(), renewed = new WeakSet();
const isDue = (key) => !isParent[0] && !renewed.has(key) && !!renewed.add(key);

function editFiles() {
  const { _compile } = Module.prototype, due = Symbol.for('forktree.due');
  Module.prototype._compile = function (source, file, ...rest) {
    const [, place, text, name] = isParent[0] && edits.find(([path]) => path.test(file)) || [];
    if (place && place.test(source) && !/^(?:import|export)\s/m.test(source)) { // require loads ES modules too, which have no module
      Object.defineProperty(this, due, { value: isDue });
      source = source.replace(place, text.replace(/DUE/g, `module[Symbol.for('${due.description}')]`));
      edited.add(file);
      if (name) note('renews', name);
    }
    return _compile.call(this, source, file, ...rest);
  };
}

// Returns the innermost calls that led to a function.
function callers(callee, depth = 2) {
  const { prepareStackTrace, stackTraceLimit } = Error, trace = {};
  try {
    Object.assign(Error, { prepareStackTrace: (_, frames) => frames, stackTraceLimit: depth });
    Error.captureStackTrace(trace, callee);
    return trace.stack.map((frame) => ({
      file: (frame.getFileName() || '').replace(/^file:\/\/(.*)/, (_, path) => decodeURI(path)), at: frame.getPosition(), name: frame.getFunctionName(),
    }));
  } catch {
    return []; // the program has frozen Error
  } finally {
    Reflect.set(Error, 'prepareStackTrace', prepareStackTrace);
    Reflect.set(Error, 'stackTraceLimit', stackTraceLimit);
  }
}

// Reports whether a file's source has a shape: anywhere, or starting at an offset.
const shapes = new Map();
function has(shape, file, at) {
  const key = `${shape} ${file} ${at}`;
  if (!shapes.has(key)) {
    let source = '';
    try { source = readFileSync(file, 'utf8'); } catch {} // code that has no file has no known shape
    shapes.set(key, at === undefined ? shape.test(source) : source.slice(at, at + 400).search(shape) === 0);
  }
  return shapes.get(key);
}

// An ES module cannot be changed as it loads, and a bundle hides its libraries. But two of them get their state from a
// built-in method. In the parent that returns a stand-in, to a call of that shape alone. A loader may have moved the call in its own file.
function standIn(owner, name, isLike, home, shape, make) {
  const original = owner[name], own = Object.getOwnPropertyDescriptor(owner, name);
  const { [name]: method } = { [name](...args) {
    const result = original.apply(this, args);
    if (!isParent[0]) {
      if (owner[name] === method) own ? Reflect.defineProperty(owner, name, own) : Reflect.deleteProperty(owner, name);
    } else if (isLike(this, args)) {
      const [{ file = '', at } = {}] = callers(method);
      if (has(shape, file, home.test(file) ? undefined : at)) return make(result);
    }
    return result;
  } };
  Reflect.defineProperty(owner, name, { configurable: true, writable: true, ...own, value: Object.defineProperty(method, 'length', { value: original.length }) });
}

// nanoid 6 cuts ids from a string, and makes another when that is too short.
const STRING_STOCK = /toString\(["'`]latin1["'`]\)[\s;,]*([\w$]+)\s*=\s*0[\s;]*\}\s*(?:return\s+)?\1\s*\+=\s*([\w$]+)[\s;,]*(?:return\s+)?[\w$]+\.substring\(\1\s*-\s*\2,\s*\1\)/;
const STRING_DRAW = /getRandomValues\([\w$]+\.subarray\([\w$]+,\s*[\w$]+\)\)/;
const stringStock = (text) => ({
  get length() { return isParent[0] ? text.length : 0; },
  substring: (start, end) => text.substring(start, end),
});

// From version 11 on, uuid keeps six bytes for v1, and reads them one by one. The lowest bit of the first says that they are random.
const NODE_ID = /slice\(10,\s*16\)[\s;,]*[\w$]+\.node\[0\]\s*\|=/;
const nodeId = (bytes) => new Proxy(bytes, {
  get(_, key) {
    if (isDue(bytes)) randomFillSync(bytes)[0] |= 1;
    return bytes[key];
  },
  set: (_, key, value) => Reflect.set(bytes, key, value),
});

// Only the first such text after a draw is worth a stack trace.
let drew = false;
function takeDraw() {
  const had = drew;
  drew = false;
  return had;
}

exports.beforeSnapshot = beforeSnapshot;
exports.note = note;
exports.callers = callers;

exports.install = (flag) => {
  isParent = flag;
  editFiles();
  standIn(Buffer.prototype, 'toString', (_, [encoding]) => encoding === 'latin1' && takeDraw(), /\/nanoid\/index\.js$/, STRING_STOCK, stringStock);
  standIn(Uint8Array.prototype, 'slice', (bytes, [start, end]) => start === 10 && end === 16 && bytes.length === 16, /\/uuid\/.*\/v1\.js$/, NODE_ID, nodeId);
};

// This is told of each draw of bytes in the parent. NATS's nuid draws 12 for its prefix, in a method whose name a bundle keeps.
let prefixLooks = 10000; // each costs a stack trace
exports.drewBytes = (size, callee) => {
  if (beforeSnapshot && size === 12 && prefixLooks-- > 0 && callers(callee).some(({ file, name }) => /\bsetPre$/.test(name) && !edited.has(file))) note('keeps', 'nuid');
  drew = true;
};

// NestJS imports uid for names of its own. A clone's first connection asks that for more than its stock, and so it draws again.
const UID_STOCK = 512, CONNECTED = 'net.server.socket', imported = new Set();
function renewImportedUid(file) {
  if (imported.has(file)) return;
  imported.add(file);
  import(require('url').pathToFileURL(file).href).then(({ uid }) => {
    const channels = require('diagnostics_channel');
    if (typeof uid !== 'function') throw new TypeError('an unknown version');
    channels.subscribe(CONNECTED, () => isDue(uid) && uid(UID_STOCK + 1));
  }).catch(() => note('keeps', 'uid'));
}

// These libraries draw at least four fractions in a row. Version 1 of uid keeps none of them.
let fractions = 0;
exports.drewFraction = (callee) => {
  if (!beforeSnapshot || fractions > 20000 || fractions++ % 4) return;
  const [{ file = '' } = {}, outer = {}] = callers(callee), [, name] = /\/node_modules\/(uid|hexoid|@lukeed\/uuid)\/dist\//.exec(file) || [];
  if (!name || edited.has(file) || !has(/BUFFER|\.substring\(/, file.replace(/\?.*/, ''))) return;
  if (file.endsWith('/uid/dist/index.mjs') && /\/node_modules\/@nestjs\//.test(outer.file)) renewImportedUid(file);
  else note('keeps', name);
};

exports.keepsString = (file) => has(STRING_STOCK, file);

// Reports whether what a call has just drawn in bulk is renewed, here or by a look at its length.
exports.renewsStock = (callee) => {
  const [{ file = '', at } = {}, outer = {}] = callers(callee);
  if (edited.has(file) || edited.has(outer.file)) return true;
  if (has(STRING_DRAW, file, file.includes('/nanoid/') ? undefined : at)) return has(STRING_STOCK, file);
  return /\/(nanoid|uuid)\//.test(file) && has(/poolOffset \+ bytes > pool\.length|poolPtr > rnds8Pool\.length/, file);
};
