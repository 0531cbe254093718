// forktree gives Node.js its default heap by --max-old-space-size, and V8 lets that flag win over a worker's resourceLimits.
// So the flag is withdrawn for the first worker that has a limit of its own. Other workers get the default as theirs.
'use strict';
const { syncBuiltinESMExports } = require('module'); // since Node.js 12
require('./uploads.cjs'); // no other agent is in every clone and replica

// forktree's comes first. If the program gives the flag too, that wins, as it does elsewhere.
const flags = `${process.env.NODE_OPTIONS} ${process.execArgv.join(' ')}`.match(/--max[-_]old[-_]space[-_]size\S*/g);
const megabytes = Number(process.env.FORKTREE_NODE_HEAP_MB);

if (String(flags) === `--max-old-space-size=${megabytes}` && syncBuiltinESMExports && !process.versions.bun && !process.versions.deno) {
  const threads = require('worker_threads');
  threads.Worker = new Proxy(threads.Worker, {
    construct(Worker, [file, options = {}], target) {
      const limits = options.resourceLimits;
      if (limits && limits.maxOldGenerationSizeMb > 0) {
        require('v8').setFlagsFromString('--max-old-space-size=0');
      }
      const maxOldGenerationSizeMb = Math.min((limits && limits.maxOldGenerationSizeMb) || megabytes, megabytes);
      return Reflect.construct(Worker, [file, { __proto__: options, resourceLimits: { ...limits, maxOldGenerationSizeMb } }], target);
    },
  });
  syncBuiltinESMExports();
}

// What a server starts may not be allowed to read this file. A launcher such as npm takes no connection, and passes it on.
if (parseInt(process.versions.node, 10) >= 20 && !process.versions.bun && !process.versions.deno) {
  const channels = require('diagnostics_channel');
  channels.subscribe('net.server.socket', function leaveChildrenAlone() {
    process.nextTick(channels.unsubscribe, 'net.server.socket', leaveChildrenAlone);
    if (process.env.NODE_OPTIONS) {
      process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(`--require ${__filename}`, '');
    }
  });
}
