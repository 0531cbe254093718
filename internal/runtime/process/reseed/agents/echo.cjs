// Has Node.js's HTTP server return each request's id with its answer, so that forktree may keep the connection.
// It works below every framework, and alone in a replica.
'use strict';
const { ServerResponse } = require('http');

const forktree = '169.254.7.1';
const direct = Symbol('forktree'); // a socket's first response, or false if its peer is not forktree
const { _storeHeader: storeHeader, _writeRaw: writeRaw, _flushOutput: flushOutput, assignSocket } = ServerResponse.prototype;

// Behind a proxy the id would vouch for the proxy's connection, which has answers of its own too.
function isDirect(socket, response) {
  if (socket[direct] === undefined) {
    socket[direct] = String(socket.remoteAddress).endsWith(forktree) && response;
    if (socket[direct]) {
      Object.assign(socket, { setTimeout: setTimeoutUnlessIdle, write: guardedWrite, end: guardedEnd });
      leaveChildrenAlone();
    }
  }
  return Boolean(socket[direct]);
}

// Bytes that a program writes to the socket itself may be meant for an earlier request, so after
// the first they end the connection. An empty answer with no id has forktree keep no other.
let responseWrites = false;
const ownRejection = /^HTTP\/1\.1 4\d\d [\w ]+\r\nConnection: close\r\n\r\n$/;
const guarded = (name) => function (data, encoding, callback) {
  const plain = Object.getPrototypeOf(this), current = this._httpMessage;
  if (responseWrites || current === this[direct] || !data || typeof data === 'function' || ownRejection.test(data)) {
    return plain[name].call(this, data, encoding, callback);
  }
  if (this.writable && !(current && current.headersSent)) plain.write.call(this, 'HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n');
  this.destroy();
  return plain[name].call(this, data, encoding, callback); // which fails as on any closed socket
};
const guardedWrite = guarded('write'), guardedEnd = guarded('end');

const byResponse = (write) => function (data, encoding, callback, size) {
  const nested = responseWrites;
  responseWrites = true;
  try {
    return write.call(this, data, encoding, callback, size);
  } finally {
    responseWrites = nested;
  }
};

// Frameworks end a request's socket when its handler fails after answering. By then it may be the next request's.
const latest = Symbol('forktree');
const withheld = new Set(['destroy', 'destroySoon', 'resetAndDestroy', 'end', 'write']);
function ignored() { return this; }
const spent = {
  get(socket, name) {
    const value = socket[name];
    if (typeof value !== 'function' || name === 'constructor') return value;
    return withheld.has(name) ? ignored : value.bind(socket);
  },
};
function takeFromEarlierRequest(socket, request) {
  const earlier = socket[latest];
  socket[latest] = request;
  if (earlier && socket[direct]) earlier.socket = new Proxy(socket, spent);
}

// What a server starts may not be allowed to read this file.
let inherited = true;
function leaveChildrenAlone() {
  if (inherited && process.env.NODE_OPTIONS) {
    process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(`--require ${__filename}`, '');
  }
  inherited = false;
}

// Forktree closes idle connections itself. After a long computation, the server's timer would close one that has a request waiting.
function setTimeoutUnlessIdle(millis, callback) {
  const idle = !this._httpMessage && this.server && millis !== this.server.timeout;
  return Object.getPrototypeOf(this).setTimeout.call(this, idle ? 0 : millis, callback);
}

if (storeHeader && writeRaw && flushOutput && !process.versions.bun && !process.versions.deno) {
  Object.assign(ServerResponse.prototype, { _writeRaw: byResponse(writeRaw), _flushOutput: byResponse(flushOutput) });
  ServerResponse.prototype.assignSocket = function (socket) {
    takeFromEarlierRequest(socket, this.req);
    return assignSocket.call(this, socket);
  };
  ServerResponse.prototype._storeHeader = function (firstLine, headers) {
    const fields = this.req && this.req.rawHeaders;
    const socket = Array.isArray(fields) && (this.socket || this.req.socket);
    const at = socket ? fields.lastIndexOf('Forktree-Exchange') : -1;
    if (at < 0 || !/^\w+$/.test(fields[at + 1]) || !isDirect(socket, this)) return storeHeader.call(this, firstLine, headers);
    return storeHeader.call(this, `${firstLine}Forktree-Answers: ${fields[at + 1]}\r\n`, headers);
  };
}
