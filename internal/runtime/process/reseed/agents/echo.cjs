// Has Node.js's HTTP server return each request's id with its answer, so that forktree may keep the connection.
// It works below every framework, and alone in a replica.
'use strict';
const { ServerResponse } = require('http');

const forktree = '169.254.7.1';
const direct = Symbol('forktree');
const storeHeader = ServerResponse.prototype._storeHeader;

// Behind a proxy the id would vouch for the proxy's connection, which has answers of its own too.
function isDirect(socket) {
  if (socket[direct] === undefined) {
    socket[direct] = String(socket.remoteAddress).endsWith(forktree);
    if (socket[direct]) leaveChildrenAlone();
  }
  return socket[direct];
}

// What a server starts may not be allowed to read this file.
let inherited = true;
function leaveChildrenAlone() {
  if (inherited && process.env.NODE_OPTIONS) process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(`--require ${__filename}`, '');
  inherited = false;
}

// Forktree closes idle connections itself. After a long computation, the server's timer would close one that has a request waiting.
function stopIdleTimer() {
  const { socket } = this.req;
  if (socket && socket.timeout) socket.setTimeout(0);
}

if (storeHeader && !process.versions.bun && !process.versions.deno) {
  ServerResponse.prototype._storeHeader = function (firstLine, headers) {
    const fields = this.req && this.req.rawHeaders;
    const socket = Array.isArray(fields) && (this.socket || this.req.socket);
    const at = socket ? fields.lastIndexOf('Forktree-Exchange') : -1;
    if (at < 0 || !/^\w+$/.test(fields[at + 1]) || !isDirect(socket)) return storeHeader.call(this, firstLine, headers);
    this.on('finish', stopIdleTimer);
    return storeHeader.call(this, `${firstLine}Forktree-Answers: ${fields[at + 1]}\r\n`, headers);
  };
}
