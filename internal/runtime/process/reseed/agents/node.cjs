// Loaded first by every process and worker thread of Node.js, and by whatever else obeys NODE_OPTIONS.
// A failure leaves the program running, and a deploy finds that no agent is at work in it.
'use strict';
if (!process.versions.bun && !process.versions.deno) {
  try {
    require('./echo.cjs');
  } catch {
    // Before Node.js 16, each request gets a connection of its own.
  }
  require('./heaps.cjs');
  try {
    require('./generators.cjs');
  } catch (error) {
    console.error(`forktree: the random generators of Node.js cannot be renewed in clones: ${error}`);
  }
}
