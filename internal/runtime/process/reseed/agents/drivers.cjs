// Loaded by a parent. MongoDB and Kafka take a write for a retry, and drop it, if they have seen
// its sender's id with its number. This gives each clone ids of its own, and tells a deploy where it cannot. See senders.go.
'use strict';
const Module = require('module');
const { Socket } = require('net');
const { randomFillSync } = require('crypto');
const { callers, note } = require('./makers.cjs');

// What a clone renews: the ids of sessions, and the folders of copies of kafkajs.
const sessionIds = new Set(), kafkaFolders = new Set();
const MAX_SESSIONS = 100000, SESSION = '\x03lsid\0\x1e\0\0\0\x05id\0', SESSION_ID_AT = SESSION.length + 5;
const hex = (bytes, at) => Buffer.from(bytes.subarray(at, at + 16)).toString('hex');

// A session of the parent's gets another id when that is first read in a clone. Its numbers may go on.
function watchSessions({ exports: { ServerSessionPool: Pool } }, isParent) {
  const acquire = Pool && Pool.prototype.acquire;
  if (!acquire) return;
  const watched = new WeakSet();
  Pool.prototype.acquire = function (...args) {
    const session = acquire.apply(this, args);
    const id = isParent[0] && !watched.has(session) && session.id;
    if (!id || !id.id || !ArrayBuffer.isView(id.id.buffer)) return session;
    watched.add(session);
    if (sessionIds.size < MAX_SESSIONS) sessionIds.add(hex(id.id.buffer, 0));
    note('renews', 'mongodb');
    const get = () => {
      if (isParent[0]) return id;
      const uuid = randomFillSync(id.id.buffer, 0, 16);
      uuid[6] = uuid[6] & 0x0f | 0x40;
      uuid[8] = uuid[8] & 0x3f | 0x80;
      return Object.defineProperty(session, 'id', { value: id, writable: true }).id;
    };
    return Object.defineProperty(session, 'id', { get });
  };
}

// kafkajs keeps a producer's id and numbers in a manager. A clone makes a new one, and asks for an id before its first send.
function watchProducers(module, folder, isParent) {
  const make = module.exports;
  if (typeof make !== 'function') return;
  module.exports = (options) => {
    let manager = make(options), inherited = true, needsId = false, asking;
    if (!isParent[0] || !manager.acquireBrokerLock) return manager;
    kafkaFolders.add(folder);
    const current = () => {
      if (inherited && !isParent[0]) {
        inherited = false;
        needsId = manager.isInitialized() && !manager.isTransactional(); // a transaction asks by itself
        manager = make(options);
      }
      return manager;
    };
    const facade = {};
    for (const name of Object.keys(manager)) facade[name] = (...args) => current()[name](...args);
    facade.initProducerId = () => asking || (asking = current().initProducerId().finally(() => { asking = null; }));
    facade.acquireBrokerLock = async (broker) => {
      if (!current().isInitialized() && needsId) await facade.initProducerId();
      return manager.acquireBrokerLock(broker);
    };
    return facade;
  };
}

// Where the program has frozen Error, no caller is known, and any copy that is renewed is taken for the sender.
function isRenewedProducer(callee) {
  const frames = callers(callee, 10);
  return [...kafkaFolders].some((folder) => !frames.length || frames.some(({ file }) => file.startsWith(folder)));
}

module.exports = (isParent) => {
  const { load } = Module.prototype;
  Module.prototype.load = function (file, ...rest) {
    const result = load.call(this, file, ...rest);
    if (/\/mongodb\/lib\/(core\/)?sessions\.js$/.test(file)) watchSessions(this, isParent);
    if (/\/kafkajs\/src\/producer\/eosManager\/index\.js$/.test(file)) watchProducers(this, file.slice(0, file.lastIndexOf('producer/')), isParent);
    return result;
  };

  // A copy in a bundle is known only by what it sends: an OP_MSG with a session, or InitProducerId.
  const { write } = Socket.prototype;
  Socket.prototype.write = function watchedWrite(...args) {
    const [data] = args;
    if (isParent[0] && Buffer.isBuffer(data) && data.length >= 16) {
      const at = data.indexOf(SESSION);
      if (at >= 0 && !sessionIds.has(hex(data, at + SESSION_ID_AT))) note('sends', 'mongodb');
      if (data.readInt32BE(0) === data.length - 4 && data.readInt16BE(4) === 22 && data.readUInt16BE(6) < 16 && !isRenewedProducer(watchedWrite)) note('sends', 'kafka');
    }
    return write.apply(this, args);
  };
};
